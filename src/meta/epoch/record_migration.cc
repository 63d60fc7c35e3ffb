#include "meta/epoch/record_migration.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/log.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/epoch/source_watermarks.h"
#include "meta/records/source_records.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

constexpr const char* kLayoutKey = "control/layout";

Task<Result<bool>> IsComplete(const RecordMigration& migration) {
  if (migration.config.CountEndpoints() == 1) co_return true;
  const Result<SourceObject> layout = co_await migration.source.Stat({.key = kLayoutKey});
  if (GetErrorCode(layout) == ErrorCode::kNotFound) co_return false;
  co_return layout.transform([](const SourceObject&) { return true; });
}

Task<Status> CreateRecord(SourceStore& source, std::string key, Buffer content) {
  const Status status =
      co_await source.Put(std::move(key), std::vector(1, content),
                          {.if_absent = true, .scheduling = {.priority = Priority::kDemand}});
  co_return GetErrorCode(status) == ErrorCode::kAlreadyExists ? Status() : status;
}

// A store with one endpoint shows all keys of that endpoint.
Result<std::unique_ptr<SourceStore>> OpenEndpoint(const RecordMigration& migration, size_t index) {
  SourceConfig config = migration.config;
  config.endpoints = {migration.config.endpoints[index]};
  return OpenSourceStore(migration.runtime, std::move(config), migration.security);
}

// Copies the records that the control endpoint lacks.
Task<Status> CopyRecords(const RecordMigration& migration) {
  std::vector<std::string> existing_keys;
  static_assert(kControlEndpointIndex == 0, "the control endpoint is listed first");
  for (size_t index = 0; index < migration.config.CountEndpoints(); ++index) {
    const auto endpoint = OpenEndpoint(migration, index);
    if (!endpoint) co_return std::unexpected(endpoint.error());
    auto keys = co_await ListSourceKeys(**endpoint, std::string(kControlPrefix));
    if (!keys) co_return std::unexpected(keys.error());
    if (index == kControlEndpointIndex) existing_keys = *keys;
    std::erase_if(*keys, [&](const std::string& key) {
      return key.starts_with(kEndpointsPrefix) || std::ranges::binary_search(existing_keys, key);
    });
    if (keys->empty()) continue;
    LogInfo("copying control records to the first source endpoint",
            {{"endpoint", migration.config.endpoints[index]}, {"record_count", keys->size()}});
    const Status status = co_await ForEachConcurrently(
        keys->size(), kSourceRecordConcurrency, [&](size_t key_index) -> Task<Status> {
          const std::string& key = (*keys)[key_index];
          Result<Buffer> content = co_await (*endpoint)->Get(key);
          if (!content) co_return std::unexpected(content.error());
          co_return co_await CreateRecord(migration.source, key, *std::move(content));
        });
    if (!status) co_return status;
  }
  co_return {};
}

}  // namespace

Task<Status> MigrateCatalog(Catalog& catalog, CatalogEntry stored) {
  const Result<ClusterRecord> cluster = DecodeRecord<ClusterRecord>(stored.value);
  if (!cluster || stored.revision == 0 || EncodeRecord(*cluster) == stored.value)
    co_return DiscardValue(cluster);
  const CatalogTransaction transaction{.conditions = {{kClusterKey, stored.revision}},
                                       .puts = {{kClusterKey, EncodeRecord(*cluster)}}};
  const Result<CatalogReply> reply = co_await catalog.Execute(transaction);
  if (!reply || reply->succeeded) co_return DiscardValue(reply);
  co_return MakeError(ErrorCode::kUnavailable, "the catalog changed during the migration");
}

Task<Status> RecordMigration::Run() const {
  const Result<bool> is_complete = co_await IsComplete(*this);
  if (is_complete.value_or(true)) co_return DiscardValue(is_complete);
  const CatalogTransaction transaction{
      .reads = {{.begin = kClusterKey}, {.begin = kSourceIdentityKey}}};
  const Result<CatalogReply> reply = co_await catalog.Execute(transaction);
  if (!reply) co_return std::unexpected(reply.error());
  Status status;
  if (reply->GetEntry(1).revision == 0) {
    // An empty catalog and an unmounted control endpoint must not become a new cluster.
    if (reply->GetEntry(0).revision == 0) status = co_await CheckSourceIsComplete(source, config);
    if (status) status = co_await CopyRecords(*this);
    co_return MakeMismatchRetryable(status);
  }
  const Result<SourceIdentity> identity = ParseSourceIdentity(reply->GetEntry(1).value);
  if (!identity) co_return std::unexpected(identity.error());
  status = co_await CheckSourceIdentity(source, config, *identity);
  // Afterwards, no metadata node that spreads its records can acknowledge a change.
  if (status) status = co_await MigrateCatalog(catalog, reply->GetEntry(0));
  if (status) status = co_await CopyRecords(*this);
  if (status) status = co_await CheckSourceIdentity(source, config, *identity);
  if (status) status = co_await CreateRecord(source, kLayoutKey, {});
  co_return MakeMismatchRetryable(status);
}

Task<Status> RecordMigration::RunForRecovery() const {
  const Result<bool> is_complete = co_await IsComplete(*this);
  if (is_complete.value_or(true)) co_return DiscardValue(is_complete);
  if (Status status = co_await CopyRecords(*this); !status) co_return status;
  // A source without records may be a wrong one, which the recovery refuses.
  const Result<std::optional<EpochRecord>> epoch = co_await ReadCurrentEpoch(source);
  if (!epoch || !*epoch) co_return DiscardValue(epoch);
  co_return co_await CreateRecord(source, kLayoutKey, {});
}

}  // namespace tidepool
