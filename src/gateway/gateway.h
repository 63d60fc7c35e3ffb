#pragma once

#include <cstddef>
#include <filesystem>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "io/address.h"
#include "s3/signature.h"

namespace tidepool {

struct GatewayConfig {
  std::filesystem::path client_config_path;  // See FindClientConfig.
  Address listen = "127.0.0.1:7480";
  Address metrics_listen;
  size_t thread_count = 0;  // 0: one per core, up to 8.
  // If set, every request must be signed with them. Unless `insecure` is set, they are required
  // beyond loopback and for a cluster with credentials.
  S3Credentials credentials;
  bool insecure = false;
  // If set, the gateway serves HTTPS.
  std::string certificate_file;
  std::string key_file;
  // How long a version stays pinned when idle.
  Duration pin_timeout = 10min;
};

// Serves datasets as read-only S3 buckets until SIGINT or SIGTERM.
Status RunGateway(const GatewayConfig& config);

}  // namespace tidepool
