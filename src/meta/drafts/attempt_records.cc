#include "meta/drafts/attempt_records.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "meta/drafts/draft_service.h"
#include "meta/records/source_records.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

std::string GetAttemptPath(std::string_view dataset, std::string_view attempt,
                           std::string_view writers_digest) {
  return std::format("{}attempts/{}/{}-{}", kControlPrefix, dataset, attempt, writers_digest);
}

// Returns nothing for the request of an earlier release, which does not identify its originals.
std::optional<uint64_t> ComputeWriterHash(const wire::WriterRequestT& request) {
  const Result<ManifestTotals> totals = GetFragmentTotals(request.fragment);
  if (!totals || !request.in_place_hash) return std::nullopt;
  std::string text = std::format("{} {} {} {} {} {}:{}", totals->object_count, totals->byte_count,
                                 totals->removal_count, totals->content_hash,
                                 *request.in_place_hash, request.writer.size(), request.writer);
  for (const std::string& pattern : request.unchanged_patterns)
    text += std::format("{}:{}", pattern.size(), pattern);
  return ComputeHash64(AsBytes(text));
}

}  // namespace

Task<Status> SaveAttempt(SourceStore& source, const std::string& dataset, DraftRecord draft,
                         const std::string& writers_digest,
                         const std::map<std::string, wire::WriterRequestT>& writers) {
  if (draft.has_random_token) co_return {};
  AttemptRecord record{.draft = std::move(draft)};
  record.draft.state = DraftState::kCommitted;
  for (const wire::WriterRequestT& writer : writers | std::views::values) {
    if (const auto hash = ComputeWriterHash(writer)) record.writer_hashes.push_back(*hash);
  }
  co_return co_await WriteSourceRecord(
      source, GetAttemptPath(dataset, record.draft.attempt, writers_digest), record,
      {.needs_identity = true});
}

Task<Result<std::optional<AttemptRecord>>> ReadErasedAttempt(ServiceContext& context,
                                                             DatasetStatePtr state,
                                                             const VersionRecord* version) {
  if (version == nullptr || version->token.empty() ||
      state->FindRecord<DraftRecord>(version->attempt) != nullptr)
    co_return std::nullopt;
  Result<AttemptRecord> record = co_await ReadSourceRecord<AttemptRecord>(
      context.source, GetAttemptPath(state->name, version->attempt, version->writers_digest));
  if (record) co_return *std::move(record);
  if (record.error().code != ErrorCode::kNotFound &&
      record.error().code != ErrorCode::kMalformedData)
    co_return std::unexpected(record.error());
  const Status checked = co_await context.watermarks.CheckControlEndpoint();
  if (!checked) co_return std::unexpected(checked.error());
  co_return std::nullopt;
}

bool HasEqualWriter(const AttemptRecord& record, const wire::WriterRequestT& request) {
  const std::optional<uint64_t> hash = ComputeWriterHash(request);
  return hash && std::ranges::contains(record.writer_hashes, *hash);
}

}  // namespace tidepool
