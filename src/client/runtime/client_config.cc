#include "client/runtime/client_config.h"

#include <algorithm>
#include <cstdlib>

#include "base/config.h"
#include "base/resource_limits.h"
#include "format/chunk.h"
#include "io/address_config.h"
#include "read/delay_buffer.h"
#include "tidepool/client.h"

namespace tidepool {
namespace {

std::filesystem::path GetEnvironmentPath(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// A host may run 64 loader processes, which then use at most an eighth of its memory.
uint64_t ComputeManifestCacheSize() {
  return std::clamp(ReadResourceLimits().memory_size / 512, uint64_t{32} << 20, uint64_t{1} << 30);
}

}  // namespace

ClientConfig ParseClientConfig(ConfigTable& table) {
  ClientConfig config;
  config.metadata = GetRequiredAddresses(table, "metadata");
  config.node_socket = table.GetPath("node_socket");
  config.node_name = table.GetString("node_name");
  config.metadata_timeout = table.GetDuration("metadata_timeout", config.metadata_timeout);
  config.manifest_cache = table.GetSize("manifest_cache", ComputeManifestCacheSize());
  config.upload_buffer = table.GetSize("upload_buffer", config.upload_buffer);
  if (config.upload_buffer < kChunkSize) table.Reject("upload_buffer", "must be at least 1 MiB");
  config.upload_threads =
      table.GetInteger("upload_threads", std::min(ReadResourceLimits().core_count, 32U), 1, 1024);
  config.read_ahead = table.GetSize("read_ahead", config.read_ahead);
  config.security = table.ParseTable("security", ParseSecurityConfig);
  config.source = table.ParseTable("source", ParseSourceConfig);
  config.read = table.ParseTable("read", ParseReadEngineConfig);
  if (const char* job = std::getenv("TIDEPOOL_JOB"))
    config.job = std::string_view(job).substr(0, kMaxDelayNameSize);
  return config;
}

std::filesystem::path GetDefaultDataDirectory() {
  const std::filesystem::path state_directory = GetEnvironmentPath("XDG_STATE_HOME");
  if (!state_directory.empty()) return state_directory / "tidepool";
  return GetEnvironmentPath("HOME") / ".local/state/tidepool";
}

Result<std::filesystem::path> FindClientConfig(const std::filesystem::path& explicit_path) {
  std::filesystem::path path = explicit_path;
  if (const char* value = std::getenv("TIDEPOOL_CONFIG"); path.empty() && value != nullptr) {
    path = value;
    if (path.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "TIDEPOOL_CONFIG is empty: set it to the path of a client.toml, or unset it "
                       "to use the cluster of `tidepool up`");
    }
  }
  if (path.empty()) path = GetDefaultDataDirectory() / "client.toml";
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) path /= "client.toml";
  if (std::filesystem::exists(path, error)) return std::filesystem::absolute(path, error);
  if (error) return MakeSystemError(error.value(), path.string());
  return MakeError(ErrorCode::kNotFound,
                   "client configuration {:?} does not exist: start a cluster with `tidepool up`, "
                   "or set TIDEPOOL_CONFIG to the path of a client.toml",
                   path.string());
}

}  // namespace tidepool
