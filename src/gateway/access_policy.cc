#include "gateway/access_policy.h"

#include <utility>

#include "base/config.h"
#include "client/runtime/client_config.h"
#include "io/loopback.h"
#include "tidepool/client.h"

namespace tidepool {
namespace {

// The port of a Host header is optional.
bool IsLoopbackAuthority(std::string_view authority) {
  const bool has_port = authority.contains(':') && !authority.ends_with(']');
  const auto address = ParseHostPort(std::string(authority) + (has_port ? "" : ":80"));
  return address && IsLoopbackHost(address->host);
}

Result<ClientConfig> ReadClientConfig(const GatewayConfig& config) {
  return ParseConfig(FindClientConfig(config.client_config_path).and_then(ConfigTable::LoadFile),
                     ParseClientConfig);
}

Status CheckExposure(const GatewayConfig& config, bool is_loopback) {
  const auto client_config = ReadClientConfig(config);
  if (!client_config) return std::unexpected(client_config.error());
  const bool is_cluster_secure = !client_config->security.certificate_file.empty();
  // Server-side TLS authenticates no client, so it does not replace the key.
  if (config.credentials.access_key_id.empty() && (is_cluster_secure || !is_loopback)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "{}: set TIDEPOOL_GATEWAY_ACCESS_KEY_ID and "
                     "TIDEPOOL_GATEWAY_SECRET_ACCESS_KEY, or pass --insecure",
                     is_loopback ? "the cluster requires credentials, so its gateway needs a key"
                                 : config.listen + " is not a loopback address");
  }
  if (is_cluster_secure && !is_loopback && config.certificate_file.empty()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the cluster encrypts its traffic and {} is not a loopback address: pass "
                     "--tls-certificate and --tls-key, or --insecure",
                     config.listen);
  }
  return {};
}

}  // namespace

Result<AccessPolicy> AccessPolicy::Create(const GatewayConfig& config) {
  const bool has_credentials = !config.credentials.access_key_id.empty();
  if (has_credentials == config.credentials.secret_access_key.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the access key id and the secret access key must be set together");
  }
  const auto address = ParseHostPort(config.listen);
  if (!address) return std::unexpected(address.error());
  const bool is_loopback = IsLoopbackHost(address->host);
  if (!config.insecure) {
    if (Status status = CheckExposure(config, is_loopback); !status) {
      return std::unexpected(status.error());
    }
  }
  auto security = config.certificate_file.empty()
                      ? Security{.insecure = has_credentials || config.insecure}
                      : LoadServerTls(config.certificate_file, config.key_file);
  if (!security) return std::unexpected(security.error());
  AccessPolicy policy;
  policy.credentials_ = config.credentials;
  // With TLS, a browser checks the host name against the certificate.
  policy.requires_loopback_host_ = is_loopback && !security->tls;
  policy.listener_security_ = *std::move(security);
  return policy;
}

Result<Security> AccessPolicy::LoadMetricsSecurity(const GatewayConfig& config) const {
  return ReadClientConfig(config).and_then([&](const ClientConfig& client) -> Result<Security> {
    const bool needs_certificate =
        !client.security.ca_file.empty() && !config.metrics_listen.empty();
    if (needs_certificate && listener_security_.tls)
      return LoadSecurity({client.security.ca_file, config.certificate_file, config.key_file});
    if (needs_certificate && !config.insecure) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "the cluster authenticates its metrics ports: with --metrics-listen, pass "
                       "--tls-certificate and --tls-key, or --insecure");
    }
    return Security{.tls = listener_security_.tls, .insecure = config.insecure};
  });
}

S3Status AccessPolicy::AuthorizeRequest(const HttpRequest& request, const HttpTarget& target,
                                        WallTime now) const {
  if (request.method != "GET" && request.method != "HEAD") {
    return MakeS3Error(405, "MethodNotAllowed",
                       "the gateway is read-only; publish with `tidepool publish` or the API");
  }
  if (!credentials_.access_key_id.empty()) {
    return VerifySignature(request, target, credentials_, now);
  }
  const auto host = request.headers.Find("host");
  if (requires_loopback_host_ && host && !IsLoopbackAuthority(*host)) {
    return MakeS3Error(403, "AccessDenied",
                       "Host {:?} is not localhost or a loopback address, which a gateway without "
                       "an access key requires",
                       *host);
  }
  return {};
}

}  // namespace tidepool
