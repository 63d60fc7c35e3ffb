#include "meta/drafts/unknown_tokens.h"

#include <format>
#include <ranges>
#include <utility>

#include "base/log.h"
#include "meta/drafts/draft_service.h"
#include "meta/records/source_records.h"

namespace tidepool {

Task<Status> UnknownTokenIndex::CheckAttemptIsNew(const DatasetState& state,
                                                  const std::string& draft_name,
                                                  const CommitInputs* commit) {
  if (state.head.last_version == 0) co_return {};
  DatasetIndex& index = indexes_[state.name];
  if (Status status = co_await CompleteIndex(state.name, index); !status) co_return status;
  const auto numbers = index.numbers.find(draft_name);
  if (numbers == index.numbers.end()) co_return {};
  for (const uint64_t number : numbers->second) {
    if (const VersionRecord* version = state.FindVersion(number); !IsCollected(version)) {
      if (commit == nullptr) continue;
      const Result<bool> has_changes = co_await HasChangesOfCommit(
          context_.MakeBoundedPageLoader(), GetManifestRoot(version), *commit);
      if (!has_changes) co_return DiscardValue(has_changes);
      if (!*has_changes) continue;
    }
    co_return MakeError(ErrorCode::kConflict,
                        "draft {:?} may repeat {}@{}, whose attempt token an earlier release did "
                        "not store: use another draft name to publish a new version",
                        draft_name, state.name, number);
  }
  co_return {};
}

Task<Status> UnknownTokenIndex::CompleteIndex(const std::string& dataset, DatasetIndex& index) {
  const Permit permit = co_await index.mutex.Acquire();
  SourceListing listing{
      .prefix = std::format("{}{}/", GetDatasetRecordsPrefix(context_.epoch(), dataset),
                            VersionRecord::kKind),
      .start_after = index.last_key};
  while (!index.is_complete) {
    const Result<std::vector<SourceObject>> page = co_await context_.source.List(listing);
    if (!page) co_return DiscardValue(page);
    // An empty or old disk lacks records.
    Status status = co_await context_.watermarks.CheckControlEndpoint();
    const auto keys = *page | std::views::transform(&SourceObject::key);
    for (const auto& batch : keys | std::views::chunk(kSourceRecordConcurrency)) {
      if (status && !index.is_complete)
        status = co_await AddRecords(std::ranges::to<std::vector>(batch), index);
    }
    if (!status) co_return status;
    index.is_complete |= listing.is_finished;
  }
  co_return {};
}

Task<Status> UnknownTokenIndex::AddRecords(std::vector<std::string> keys, DatasetIndex& index) {
  std::vector<VersionRecord> versions(keys.size());
  const auto read_record = [&](size_t key_index) -> Task<Status> {
    auto version = co_await ReadSourceRecord<VersionRecord>(context_.source, keys[key_index]);
    if (version) versions[key_index] = *version;
    if (GetErrorCode(version) != ErrorCode::kMalformedData) co_return DiscardValue(version);
    LogWarning("ignoring a damaged version record", {{"error", version.error().message}});
    co_return {};
  };
  const Status status = co_await ForEachConcurrently(keys.size(), keys.size(), read_record);
  if (!status) co_return status;
  for (const VersionRecord& version : versions) {
    index.is_complete = version.has_random_token || !version.token.empty();
    if (index.is_complete) break;
    index.numbers[version.draft].insert(version.number);
  }
  index.last_key = keys.back();
  co_return {};
}

}  // namespace tidepool
