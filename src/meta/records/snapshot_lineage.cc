#include "meta/records/snapshot_lineage.h"

#include <array>
#include <charconv>
#include <utility>

#include "base/serialization.h"

namespace tidepool {
namespace {

constexpr std::string_view kTokenPrefix = "snapshot";

}  // namespace

std::string FormatUploadToken(const wire::SnapshotId& id) {
  return std::format("{}-{}-{}-{}", kTokenPrefix, id.attempt().number(), id.attempt().nonce(),
                     id.step());
}

std::optional<wire::SnapshotId> ParseUploadToken(std::string_view token) {
  if (!token.starts_with(kTokenPrefix)) return std::nullopt;
  std::array<uint64_t, 3> numbers{};
  const char* position = token.data() + kTokenPrefix.size();
  for (uint64_t& number : numbers) {
    if (position == token.end()) return std::nullopt;
    position = std::from_chars(position + 1, token.end(), number).ptr;
  }
  const wire::SnapshotId id({numbers[0], numbers[1]}, numbers[2]);
  if (numbers[0] >= kMaxSnapshotCounter || FormatUploadToken(id) != token) return std::nullopt;
  return id;
}

bool IsSavedBefore(const wire::SnapshotId& left, const wire::SnapshotId& right) {
  return std::pair(left.attempt().number(), left.step()) <
         std::pair(right.attempt().number(), right.step());
}

bool IsNewerThanSnapshot(const VersionRecord& version, const wire::SavedStateT& snapshot) {
  const std::optional<wire::SnapshotId> id = ParseUploadToken(version.token);
  return id ? IsSavedBefore(snapshot.id, *id) : version.number > snapshot.last_version;
}

uint64_t GetLatestNumber(const DatasetState& state) {
  const auto* latest = state.FindLastRecord<VersionRecord>(
      [](const VersionRecord& version) { return version.state <= VersionState::kDeleting; });
  return latest == nullptr ? 0 : latest->number;
}

bool IsUndoneByDeletion(const DatasetState& state, const wire::SavedStateT& snapshot) {
  const uint64_t highest_number = state.head.last_version;
  return GetLatestNumber(state) <
         (highest_number > snapshot.last_version ? highest_number : snapshot.latest_version);
}

const VersionRecord* FindNewestForeignVersion(const DatasetState& state, bool needs_checkpoint) {
  return state.FindLastRecord<VersionRecord>([=](const VersionRecord& version) {
    return version.state <= VersionState::kDeleting && !version.is_partial &&
           (version.is_checkpoint || !needs_checkpoint) && !ParseUploadToken(version.token);
  });
}

Status CheckUploadIsCurrent(const DatasetState& state, const DraftRecord& draft) {
  if (!ParseUploadToken(draft.token)) return {};
  if (GetLatestNumber(state) < draft.expected_version) {
    return MakeError(ErrorCode::kConflict, "the latest version, {}, was deleted during the upload",
                     draft.expected_version);
  }
  const VersionRecord* foreign = FindNewestForeignVersion(state);
  if (foreign == nullptr || foreign->number <= draft.expected_version) return {};
  return MakeError(ErrorCode::kConflict, "another writer published version {} during the upload",
                   foreign->number);
}

wire::AttemptId FindNewestPublisher(const DatasetState& state) {
  wire::AttemptId newest;
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    const std::optional<wire::SnapshotId> id = ParseUploadToken(version.token);
    if (id && id->attempt().number() > newest.number()) newest = id->attempt();
  }
  return newest;
}

uint64_t FindUnpublishedAttempt(const DatasetState& state, const std::string& job_record) {
  const auto record = Deserialize<wire::SnapshotJobRecordT>(AsBytes(job_record));
  if (!record || !record->job || record->job->rank_count == 0) return 0;
  const VersionRecord* foreign = FindNewestForeignVersion(state, /*needs_checkpoint=*/true);
  if (foreign != nullptr && foreign->number > record->known_version) return 0;
  const auto* own = state.FindLastRecord<VersionRecord>([&](const VersionRecord& version) {
    const std::optional<wire::SnapshotId> id = ParseUploadToken(version.token);
    return version.IsVisible() && id && IsSameAttempt(id->attempt(), record->job->attempt);
  });
  return own == nullptr ? record->job->attempt.number() : 0;
}

}  // namespace tidepool
