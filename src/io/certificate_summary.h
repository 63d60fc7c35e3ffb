#pragma once

#include <functional>
#include <string>

#include "base/time.h"
#include "io/security.h"

namespace tidepool {

struct CertificateSummary {
  std::string subject;
  WallTime expiration_time;  // The earliest of the certificate and its authorities.
};

// Verifies the certificate of `security`, which has TLS, against its authorities at the current
// time.
Result<CertificateSummary> VerifyOwnCertificate(const Security& security);
// Returns the expiration time of that summary. For a certificate of an authority that `security`
// does not list, such as a gateway's public one, it is the certificate's own. It is 0 if invalid.
WallTime GetOwnExpirationTime(const Security& security);

using CertificateObserver = std::function<void(CertificateSummary)>;

// Calls `observer` with the certificate of each peer that a later handshake with `security`
// accepts. No other thread may use `security`, and `observer` must outlive its handshakes.
void ObservePeerCertificates(const Security& security, CertificateObserver& observer);

}  // namespace tidepool
