// The directory of certificates and keys that `tidepool init` writes.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "io/security.h"

namespace tidepool {

struct CredentialOptions {
  std::filesystem::path directory;
  // DNS names and IP addresses for server certificates, besides "tidepool" and localhost.
  std::vector<std::string> server_names;
  std::chrono::days lifetime{730};
};

struct Credential {
  std::string profile;
  SecurityConfig files;
  bool is_new = false;
};

// Returns the kinds of certificate: "reader", "publisher", "node", "etcd" and so on.
std::vector<std::string> GetCredentialProfiles();

// Returns the files in `directory` of the identity `name`, which defaults to `profile`.
SecurityConfig GetCredentialFiles(const std::filesystem::path& directory, std::string_view profile,
                                  std::string_view name = {});

// Creates the missing certificate authorities, and a missing identity named after each profile.
Result<std::vector<Credential>> InitializeCredentials(const CredentialOptions& options);

// Issues a further identity from existing authorities. Fails if `name` exists.
Result<Credential> IssueCredential(const CredentialOptions& options, const std::string& profile,
                                   const std::string& name);

}  // namespace tidepool
