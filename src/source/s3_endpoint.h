#pragma once

#include <string>

#include "base/result.h"
#include "http/http_client.h"
#include "io/address.h"
#include "source/source_config.h"

namespace tidepool {

// Where the requests for one bucket go.
struct S3Endpoint {
  Address address;
  std::string host;         // The Host header.
  std::string bucket_path;  // "/BUCKET", or empty if `host` names the bucket.
  std::string region;
  bool uses_tls = false;
};

Result<S3Endpoint> ResolveS3Endpoint(const S3Config& config, const std::string& bucket);

// Loads the trusted certificates and selects the proxy.
Result<HttpClientOptions> MakeS3ClientOptions(const S3Config& config, const S3Endpoint& endpoint);

}  // namespace tidepool
