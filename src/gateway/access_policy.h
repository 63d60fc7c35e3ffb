// Who may read through a gateway.
#pragma once

#include "gateway/gateway.h"
#include "io/security.h"
#include "s3/s3_server.h"

namespace tidepool {

class AccessPolicy {
 public:
  // Fails if the gateway would serve clients that the cluster itself refuses, unless
  // `config.insecure` is set.
  static Result<AccessPolicy> Create(const GatewayConfig& config);

  [[nodiscard]] S3Status AuthorizeRequest(const HttpRequest& request, const HttpTarget& target,
                                          WallTime now) const;

  [[nodiscard]] const Security& listener_security() const { return listener_security_; }
  // The listener's TLS, which in a cluster with credentials also requires one of its certificates.
  [[nodiscard]] Result<Security> LoadMetricsSecurity(const GatewayConfig& config) const;

 private:
  S3Credentials credentials_;  // Empty if requests need no signature.
  // A web page can reach a loopback port under its own host name by DNS rebinding.
  bool requires_loopback_host_ = false;
  Security listener_security_;
};

}  // namespace tidepool
