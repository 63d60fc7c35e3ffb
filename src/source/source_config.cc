#include "source/source_config.h"

#include <cstdlib>
#include <format>
#include <initializer_list>
#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "base/config.h"
#include "source/s3_endpoint.h"
#include "source/store_url.h"

namespace tidepool {

// The serialized location. Credentials and local tuning are deliberately absent.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceIdentity, cluster_id, endpoint_count, stamp)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(S3Config, endpoint, virtual_hosted, region)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceConfig, endpoints, url, directory,
                                                import_roots, s3, identity)

namespace {

// Returns the value of the first of `names` that is set.
std::string GetEnvironmentVariable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name)) return value;
  }
  return "";
}

template <typename T>
void RejectOnError(ConfigTable& table, std::string_view key, const Result<T>& result) {
  if (!result) table.Reject(key, result.error().message);
}

template <typename T>
void AssignIfEmpty(T& value, const T& default_value) {
  if (value.empty()) value = default_value;
}

std::string SerializeJson(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

template <typename T>
Result<T> ParseJson(std::string_view text, std::string_view description) try {
  return nlohmann::json::parse(text).get<T>();
} catch (const nlohmann::json::exception& error) {
  return MakeError(ErrorCode::kMalformedData, "malformed {}: {}", description, error.what());
}

S3Config ParseS3Config(ConfigTable& table) {
  S3Config config{
      .endpoint = table.GetString(
          "endpoint", GetEnvironmentVariable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"})),
      .virtual_hosted = table.GetBool("virtual_hosted"),
      .region =
          table.GetString("region", GetEnvironmentVariable({"AWS_REGION", "AWS_DEFAULT_REGION"})),
      .ca_file = table.GetPath("ca_file", GetEnvironmentVariable({"AWS_CA_BUNDLE"})),
      .access_key_id = table.GetString("access_key_id"),
      .secret_access_key = table.GetString("secret_access_key"),
      .keep_deleted_versions = table.GetBool("keep_deleted_versions", true),
      .proxy_url = GetEnvironmentVariable({"https_proxy", "HTTPS_PROXY"}),
      .proxy_excluded_hosts = GetEnvironmentVariable({"no_proxy", "NO_PROXY"})};
  RejectOnError(table, "endpoint", ResolveS3Endpoint(config, "bucket"));
  if (!config.access_key_id.empty()) table.Require("secret_access_key");
  if (!config.secret_access_key.empty()) table.Require("access_key_id");
  return config;
}

void ValidateLocation(ConfigTable& table, const SourceConfig& config) {
  for (const Address& address : config.endpoints) {
    RejectOnError(table, "endpoints", ParseHostPort(address));
  }
  for (const std::string& root : config.import_roots) {
    RejectOnError(table, "import_roots", NormalizeStoreUrl(root));
  }
  if (!config.url.empty() &&
      !(config.url.starts_with(kS3Scheme) && NormalizeStoreUrl(config.url))) {
    table.Reject("url", "must have the form s3://BUCKET[/PREFIX]");
  }
  if (!config.endpoints.empty() && !(config.url.empty() && config.directory.empty())) {
    table.Reject("endpoints", "cannot be combined with url or directory");
  } else if (!config.url.empty() && !config.directory.empty()) {
    table.Reject("url", "cannot be combined with directory");
  }
}

}  // namespace

SourceConfig ParseSourceConfig(ConfigTable& table) {
  SourceConfig config;
  config.endpoints = table.GetStrings("endpoints");
  config.url = table.GetString("url");
  config.directory = table.GetPath("directory");
  config.import_roots = table.GetStrings("import_roots");
  config.s3 = table.ParseTable("s3", ParseS3Config);
  config.max_concurrency = table.GetInteger("max_concurrency", config.max_concurrency, 1, 65536);
  config.retry_timeout = table.GetDuration("retry_timeout", config.retry_timeout);
  ValidateLocation(table, config);
  return config;
}

std::string DescribeSource(const SourceConfig& config) {
  if (config.endpoints.empty()) return config.url + config.directory;
  return "tidepool source at " +
         std::ranges::to<std::string>(std::views::join_with(config.endpoints, ','));
}

std::string SerializeSourceLocation(SourceConfig config, SourceIdentity identity) {
  config.identity = std::move(identity);
  return SerializeJson(config);
}

std::string SerializeSourceIdentity(const SourceIdentity& identity) {
  return SerializeJson(identity);
}

Result<SourceIdentity> ParseSourceIdentity(std::string_view text) {
  return ParseJson<SourceIdentity>(text, "source identity");
}

Result<SourceConfig> ApplySourceLocation(SourceConfig local, std::string_view location) {
  Result<SourceConfig> parsed = ParseJson<SourceConfig>(location, "source location");
  if (!parsed) return parsed;
  SourceConfig& shared = *parsed;
  local.identity = std::move(shared.identity);
  if (!local.has_location()) {
    local.endpoints = std::move(shared.endpoints);
    local.url = std::move(shared.url);
    local.directory = std::move(shared.directory);
    // The reader's AWS_ENDPOINT_URL and AWS_REGION may describe an unrelated store.
    std::swap(local.s3.endpoint, shared.s3.endpoint);
    std::swap(local.s3.region, shared.s3.region);
    std::swap(local.s3.virtual_hosted, shared.s3.virtual_hosted);
  }
  AssignIfEmpty(local.import_roots, shared.import_roots);
  if (local.s3.endpoint.empty()) local.s3.virtual_hosted = shared.s3.virtual_hosted;
  AssignIfEmpty(local.s3.endpoint, shared.s3.endpoint);
  AssignIfEmpty(local.s3.region, shared.s3.region);
  return local;
}

}  // namespace tidepool
