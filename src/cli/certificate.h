#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "io/security.h"

namespace tidepool {

// The paths of a PEM certificate and its private key.
struct CertificateFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;
};

struct CertificateRequest {
  std::string common_name;
  std::vector<Role> roles;
  // DNS names and IP addresses. A certificate with any of them may also authenticate a server.
  std::vector<std::string> server_names;
  std::chrono::days lifetime{};
};

// Both generate a P-256 key, which only its owner can read, and write the certificate last.
Status CreateAuthority(const CertificateRequest& request, const CertificateFiles& output);
Status IssueCertificate(const CertificateRequest& request, const CertificateFiles& authority,
                        const CertificateFiles& output);

}  // namespace tidepool
