#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "io/address.h"

namespace tidepool {

class ConfigTable;

// The [source.s3] table: how to reach the buckets of `url` and `import_roots`.
struct S3Config {
  std::string endpoint;  // "http[s]://HOST[:PORT]", addressed in path style. Empty for AWS.
  std::string region;    // Defaults to us-east-1.
  std::string ca_file;   // Defaults to the system's trust store.
  // If these are empty, credentials come from the default AWS provider chain and are refreshed.
  std::string access_key_id;
  std::string secret_access_key;
};

// The [source] table. At most one of `endpoints`, `url` and `directory` is set.
struct SourceConfig {
  // `tidepool source` servers. Keys are hashed over the indexes, so the order must never change.
  std::vector<Address> endpoints;
  std::string url;        // "s3://BUCKET[/PREFIX]".
  std::string directory;  // An absolute path that every host mounts.

  // "s3://BUCKET[/PREFIX]" or absolute directories. Nothing else outside the source is ever read.
  std::vector<std::string> import_roots;
  S3Config s3;

  size_t max_concurrency = 128;  // Requests in flight per endpoint and thread.
  Duration retry_timeout = 30s;  // How long operations other than Read retry after a failure.

  [[nodiscard]] bool has_location() const {
    return !endpoints.empty() || !url.empty() || !directory.empty();
  }
};

// `table` is the [source] table itself. It may be empty.
SourceConfig ParseSourceConfig(ConfigTable& table);

// Returns the location for display, such as "s3://bucket/prefix".
std::string DescribeSource(const SourceConfig& config);

// Returns what a read plan carries: the location and import roots, without credentials.
std::string SerializeSourceLocation(const SourceConfig& config);

// Returns `local` with the settings that it lacks taken from a serialized `location`.
Result<SourceConfig> ApplySourceLocation(SourceConfig local, std::string_view location);

}  // namespace tidepool
