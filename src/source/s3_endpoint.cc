#include "source/s3_endpoint.h"

#include <cstdlib>
#include <filesystem>
#include <format>

namespace tidepool {
namespace {

// The default of a bundled OpenSSL is a path of the machine that built it. Returns an empty string
// for that default, which SSL_CERT_FILE and SSL_CERT_DIR override.
std::string FindSystemCaFile() {
  if (std::getenv("SSL_CERT_FILE") != nullptr || std::getenv("SSL_CERT_DIR") != nullptr) return "";
  // Debian, Red Hat, SUSE and Alpine.
  for (const char* path : {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt",
                           "/etc/ssl/ca-bundle.pem", "/etc/ssl/cert.pem"}) {
    if (std::error_code error; std::filesystem::exists(path, error)) return path;
  }
  return "";
}

}  // namespace

Result<S3Endpoint> ResolveS3Endpoint(const S3Config& config, const std::string& bucket) {
  S3Endpoint endpoint{.bucket_path = "/" + bucket,
                      .region = config.region.empty() ? "us-east-1" : config.region};
  std::string url = config.endpoint;
  if (url.empty() && bucket.contains('.')) {
    // The wildcard certificate of AWS does not cover a bucket name with dots.
    url = std::format("https://s3.{}.amazonaws.com", endpoint.region);
  } else if (url.empty()) {
    url = std::format("https://{}.s3.{}.amazonaws.com", bucket, endpoint.region);
    endpoint.bucket_path.clear();
  }
  while (url.ends_with('/')) url.pop_back();

  endpoint.uses_tls = url.starts_with("https://");
  if (endpoint.uses_tls || url.starts_with("http://"))
    endpoint.host = url.substr(url.find("//") + 2);
  const bool has_port = endpoint.host.contains(':') && !endpoint.host.ends_with(']');
  endpoint.address = endpoint.host;
  if (!has_port) endpoint.address += endpoint.uses_tls ? ":443" : ":80";
  if (endpoint.host.empty() || endpoint.host.contains('/') || !ParseHostPort(endpoint.address)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "S3 endpoint {:?} does not have the form http[s]://HOST[:PORT]", url);
  }
  if (config.virtual_hosted && !config.endpoint.empty()) {
    endpoint.host.insert(0, bucket + ".");
    endpoint.address.insert(0, bucket + ".");
    endpoint.bucket_path.clear();
  }
  return endpoint;
}

Result<HttpClientOptions> MakeS3ClientOptions(const S3Config& config, const S3Endpoint& endpoint) {
  HttpClientOptions options{.address = endpoint.address, .host = endpoint.host};
  if (!endpoint.uses_tls) return options;
  auto proxy = SelectProxy(config.proxy_url, config.proxy_excluded_hosts, endpoint.address);
  if (!proxy) return std::unexpected(proxy.error());
  options.proxy = std::move(*proxy);
  return LoadPublicTls(config.ca_file.empty() ? FindSystemCaFile() : config.ca_file)
      .transform([&](Security security) {
        options.security = std::move(security);
        return std::move(options);
      });
}

}  // namespace tidepool
