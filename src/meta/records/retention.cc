#include "meta/records/retention.h"

#include <algorithm>
#include <array>
#include <functional>
#include <ranges>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/checksum.h"

namespace tidepool {
namespace {

// Bounds the size of a status reply and the number of time series.
constexpr size_t kMaxListedDatasetCount = 20;

constexpr uint64_t kRemovalHash = 1;

// Every release's fsspec client names a draft outside a transaction "OPERATION-ID", so stored
// versions need no migration. Returns "" for any other name.
std::string_view ParseOperation(std::string_view draft_name) {
  constexpr size_t kIdLength = 16;
  const size_t separator = draft_name.find('-');
  if (separator == std::string_view::npos) return {};
  const std::string_view id = draft_name.substr(separator + 1, kIdLength);
  if (id.size() != kIdLength || id.find_first_not_of("0123456789abcdef") != std::string_view::npos)
    return {};
  return draft_name.substr(0, separator);
}

bool IsFileOperation(std::string_view operation) {
  constexpr auto kOperations =
      std::to_array<std::string_view>({"write", "append", "pipe", "put", "cp", "rm", "save"});
  return std::ranges::contains(kOperations, operation);
}

bool IsFileByFile(const VersionRecord& version) {
  return version.is_partial && IsFileOperation(ParseOperation(version.draft));
}

// Returns whether `key` belongs to a checkpoint of Lightning or torch.distributed.checkpoint.
bool IsCheckpointKey(std::string_view key) {
  constexpr auto kSuffixes = std::to_array<std::string_view>(
      {".ckpt", ".distcp", ".metadata", ".metadata.tmp", ".tidepool-save"});
  return key.contains(".ckpt/") || std::ranges::any_of(kSuffixes, [&](std::string_view suffix) {
           return key.ends_with(suffix);
         });
}

// Calls `visit` with each record that protects its parent, in any state, and the parent's number.
// For a record of an earlier release, that is the preceding version that is not deleted.
void ForEachChange(const DatasetState& state, const auto& visit) {
  uint64_t previous_number = 0;
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    if (version.overwrite_hash != 0 || IsFileByFile(version))
      visit(version, version.parent_version != 0 ? version.parent_version : previous_number);
    if (version.state < VersionState::kDeleting) previous_number = version.number;
  }
}

// Returns the first and the last overwrite of each file since the newest whole version. A recovery
// can lose a pending commit, so that supersedes no other one.
std::vector<const VersionRecord*> FindUnconfirmedOverwrites(const DatasetState& state) {
  std::vector<const VersionRecord*> overwrites;
  std::unordered_map<uint64_t, const VersionRecord*> first_overwrites;
  for (const VersionRecord& version : state.GetRecords<VersionRecord>() | std::views::reverse) {
    if (version.is_whole && (version.state == VersionState::kLive || version.is_expired)) break;
    if (version.overwrite_hash == 0) continue;
    if (version.state == VersionState::kCommitting ||
        first_overwrites.insert_or_assign(version.overwrite_hash, &version).second)
      overwrites.push_back(&version);
  }
  overwrites.append_range(first_overwrites | std::views::values);
  return overwrites;
}

// Any version between the complete ones around an overwrite may be the last whole copy. Together
// they reference about one checkpoint.
std::map<uint64_t, uint64_t> FindOverwriteRanges(const DatasetState& state) {
  std::vector<uint64_t> boundaries = {0};
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    if (!version.is_partial) boundaries.push_back(version.number);
  }
  boundaries.push_back(UINT64_MAX);
  std::map<uint64_t, uint64_t> ranges;
  for (const VersionRecord* version : FindUnconfirmedOverwrites(state)) {
    uint64_t& end =
        ranges[*std::prev(std::ranges::upper_bound(boundaries, version->parent_version))];
    end = std::max(end, *std::ranges::upper_bound(boundaries, version->number));
  }
  // Ranges overlap if a complete version was deleted before an overwrite.
  uint64_t max_end = 0;
  for (uint64_t& end : ranges | std::views::values) end = max_end = std::max(max_end, end);
  return ranges;
}

uint64_t CountWaitingVersions(const DatasetState& state) {
  const uint64_t retain_count = state.head.GetDurableRetainCount();
  if (retain_count == 0) return 0;
  RetentionCounter counter(state, retain_count);
  const VersionRecord* newest = nullptr;
  for (const VersionRecord& version : state.GetRecords<VersionRecord>() | std::views::reverse) {
    if (version.state != VersionState::kLive) continue;
    if (newest == nullptr) newest = &version;
    counter.AddVersion(version);
    // The versions between N complete ones expire with those, so they do not accumulate.
    if (counter.complete_count() == retain_count)
      return newest->is_partial ? counter.held_count() : 0;
  }
  return counter.held_count();
}

}  // namespace

RetentionCounter::RetentionCounter(const DatasetState& state, uint64_t retain_count)
    : state_(state), retain_count_(retain_count) {
  if (retain_count == 0) return;
  ForEachChange(state, [&](const VersionRecord& /*version*/, uint64_t parent_number) {
    changed_numbers_.push_back(parent_number);
  });
  std::ranges::sort(changed_numbers_);
}

bool RetentionCounter::AddVersion(const VersionRecord& version) {
  // A complete version and its mark are one save, also with appends between them.
  if (marked_number_ != 0 && version.number == marked_number_) {
    if (!version.is_partial) return true;
    if (ParseOperation(version.draft) == "append") marked_number_ = version.parent_version;
  }
  const bool is_retained = CountVersion(version);
  if (is_retained && version.is_whole) marked_number_ = version.parent_version;
  return is_retained;
}

bool RetentionCounter::CountVersion(const VersionRecord& version) {
  const bool lacks_complete_successors = complete_count_ < retain_count_;
  const bool lacks_whole_successor = !has_whole_successor_;
  ++version_count_;
  if (!version.is_partial) ++complete_count_;
  has_whole_successor_ |= version.is_whole;
  if (retain_count_ == 0 || version_count_ <= retain_count_) return true;
  if (!lacks_complete_successors) return lacks_whole_successor && IsAroundOverwrite(version);
  if (!version.is_partial) return true;
  const bool is_held = IsFileByFile(version) ||
                       std::ranges::binary_search(changed_numbers_, version.number) ||
                       version.overwrite_hash != 0;
  if (is_held) ++held_count_;
  return is_held;
}

bool RetentionCounter::IsAroundOverwrite(const VersionRecord& version) {
  if (!overwrite_ranges_) overwrite_ranges_ = FindOverwriteRanges(state_);
  const auto next_range = overwrite_ranges_->upper_bound(version.number);
  return next_range != overwrite_ranges_->begin() && version.number < std::prev(next_range)->second;
}

uint64_t AddReplacedKey(uint64_t hash, std::string_view draft_name, std::string_view key,
                        bool is_removal) {
  const std::string_view operation = ParseOperation(draft_name);
  // A rename keeps the content of its source, and an append that of its file.
  if (operation == "mv" ? is_removal : operation == "append" || !IsFileOperation(operation))
    return hash;
  if (!is_removal) return ComputeHash64(AsBytes(key), hash);
  // The next checkpoint replaces a removed one.
  return hash != 0 || IsCheckpointKey(key) ? hash : kRemovalHash;
}

std::set<std::string> FindProtectingRecords(const DatasetState& state) {
  std::set<std::string> ids;
  ForEachChange(state, [&](const VersionRecord& version, uint64_t parent_number) {
    if (version.state < VersionState::kDeleted || version.is_expired) return;
    const VersionRecord* parent = state.FindVersion(parent_number);
    if (parent != nullptr && parent->IsVisible()) ids.insert(version.GetId());
  });
  return ids;
}

RetentionBacklog FindRetentionBacklog(const std::map<std::string, DatasetStatePtr>& states) {
  std::vector<WaitingDataset> datasets;
  for (const auto& [name, state] : states) {
    if (const uint64_t count = CountWaitingVersions(*state); count != 0) {
      datasets.push_back({.name = name,
                          .retain_count = state->head.GetDurableRetainCount(),
                          .held_version_count = count});
    }
  }
  const size_t dataset_count = datasets.size();
  std::ranges::stable_sort(datasets, std::greater(), &WaitingDataset::held_version_count);
  datasets.resize(std::min(dataset_count, kMaxListedDatasetCount));
  return {.dataset_count = dataset_count, .datasets = std::move(datasets)};
}

}  // namespace tidepool
