#include "source/s3_endpoint.h"

#include <format>

namespace tidepool {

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
  return endpoint;
}

}  // namespace tidepool
