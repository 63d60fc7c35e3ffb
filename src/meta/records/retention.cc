#include "meta/records/retention.h"

#include <algorithm>
#include <array>
#include <functional>
#include <ranges>
#include <string_view>
#include <utility>
#include <vector>

namespace tidepool {
namespace {

// Bounds the size of a status reply and the number of time series.
constexpr size_t kMaxListedDatasetCount = 20;

// Every release's fsspec client names a draft outside a transaction "OPERATION-ID", so stored
// versions need no migration.
bool IsFileByFile(const VersionRecord& version) {
  constexpr auto kOperations =
      std::to_array<std::string_view>({"write", "pipe", "put", "cp", "rm", "save"});
  constexpr size_t kIdLength = 16;
  const std::string_view name = version.draft;
  const size_t separator = name.find('-');
  if (!version.is_partial || separator == std::string_view::npos) return false;
  const std::string_view id = name.substr(separator + 1, kIdLength);
  return std::ranges::contains(kOperations, name.substr(0, separator)) && id.size() == kIdLength &&
         id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

uint64_t CountWaitingVersions(const DatasetState& state) {
  const uint64_t retain_count = state.head.retention.retain_count;
  if (retain_count == 0) return 0;
  RetentionCounter counter(retain_count);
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

bool RetentionCounter::AddVersion(const VersionRecord& version) {
  const bool is_file_by_file = IsFileByFile(version);
  const bool was_changed = std::exchange(is_successor_file_by_file_, is_file_by_file);
  const bool lacks_complete_successors = complete_count_ < retain_count_;
  ++version_count_;
  if (!version.is_partial) ++complete_count_;
  if (retain_count_ == 0 || version_count_ <= retain_count_) return true;
  if (!version.is_partial) return lacks_complete_successors;
  const bool is_held = lacks_complete_successors && (is_file_by_file || was_changed);
  if (is_held) ++held_count_;
  return is_held;
}

RetentionBacklog FindRetentionBacklog(const std::map<std::string, DatasetStatePtr>& states) {
  std::vector<WaitingDataset> datasets;
  for (const auto& [name, state] : states) {
    if (const uint64_t count = CountWaitingVersions(*state); count != 0) {
      datasets.push_back({.name = name,
                          .retain_count = state->head.retention.retain_count,
                          .held_version_count = count});
    }
  }
  const size_t dataset_count = datasets.size();
  std::ranges::stable_sort(datasets, std::greater(), &WaitingDataset::held_version_count);
  datasets.resize(std::min(dataset_count, kMaxListedDatasetCount));
  return {.dataset_count = dataset_count, .datasets = std::move(datasets)};
}

}  // namespace tidepool
