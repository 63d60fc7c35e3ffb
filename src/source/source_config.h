#pragma once

#include <algorithm>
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
  std::string endpoint;         // "http[s]://HOST[:PORT]". Empty for AWS.
  bool virtual_hosted = false;  // Addresses a bucket at `endpoint` as BUCKET.HOST.
  std::string region;           // Defaults to us-east-1.
  std::string ca_file;          // Defaults to the system's trust store.
  // If these are empty, credentials come from the default AWS provider chain and are refreshed.
  std::string access_key_id;
  std::string secret_access_key;
  // In a versioned bucket, a deletion only adds a delete marker, as old versions may be a backup.
  // False erases them, which frees their space. Set that if they are not, and never expire.
  bool keep_deleted_versions = true;  // See journal/bugs/gc-erases-noncurrent-versions.md.
  // The values of HTTPS_PROXY and NO_PROXY.
  std::string proxy_url;
  std::string proxy_excluded_hosts;
};

// What a process expects of the cluster's source. See source_identity.h.
struct SourceIdentity {
  std::string cluster_id;  // Empty if the identity is unknown.
  size_t endpoint_count = 0;
  std::string stamp;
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

  SourceIdentity identity;  // Not a setting: a serialized location carries it.

  [[nodiscard]] size_t CountEndpoints() const { return std::max<size_t>(endpoints.size(), 1); }
  [[nodiscard]] bool has_location() const {
    return !endpoints.empty() || !url.empty() || !directory.empty();
  }
};

// `table` is the [source] table itself. It may be empty.
SourceConfig ParseSourceConfig(ConfigTable& table);

// Returns the location for display, such as "s3://bucket/prefix".
std::string DescribeSource(const SourceConfig& config);

// Returns what a read plan carries: the location, import roots and `identity`, but no credentials.
std::string SerializeSourceLocation(SourceConfig config, SourceIdentity identity = {});

std::string SerializeSourceIdentity(const SourceIdentity& identity);
Result<SourceIdentity> ParseSourceIdentity(std::string_view text);

// Returns `local` with the settings that it lacks taken from a serialized `location`.
Result<SourceConfig> ApplySourceLocation(SourceConfig local, std::string_view location);

}  // namespace tidepool
