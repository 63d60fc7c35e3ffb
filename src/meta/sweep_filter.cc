#include "meta/sweep_filter.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/base64.h"
#include "format/blob_name.h"
#include "format/manifest_walk.h"
#include "meta/source_records.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

constexpr size_t kDatasetConcurrency = 16;
constexpr size_t kMinMarkCapacity = 4;

}  // namespace

Task<Result<std::set<std::string>>> SweepFilter::FindDatasetsToSweep(
    const std::vector<DatasetStatePtr>& states) {
  const auto listed = co_await ListBlobs();
  if (!listed) co_return std::unexpected(listed.error());
  std::set<std::string> datasets(std::from_range, *listed | std::views::keys);
  const auto check_dataset = [&](size_t index) -> Task<Status> {
    const DatasetState& state = *states[index];
    const auto blobs = listed->find(state.name);
    if (blobs == listed->end()) co_return {};
    if (co_await IsClean(state, blobs->second)) datasets.erase(state.name);
    co_return {};
  };
  const Status status =
      co_await ForEachConcurrently(states.size(), kDatasetConcurrency, check_dataset);
  co_return status.transform([&] { return std::move(datasets); });
}

Task<Result<std::map<std::string, NameSetDigest>>> SweepFilter::ListBlobs() {
  std::map<std::string, NameSetDigest> digests;
  const auto add_page = [&](std::vector<SourceObject> page) -> Task<Status> {
    for (const SourceObject& blob : page) {
      const std::string_view path = std::string_view(blob.key).substr(kDatasetsPrefix.size());
      const std::string dataset(path.substr(0, path.find('/')));
      if (ValidateDatasetName(dataset)) digests[dataset].AddName(blob.key);
    }
    co_return {};
  };
  const Status status =
      co_await ForEachSourcePage(context_.source, std::string(kDatasetsPrefix), add_page);
  co_return status.transform([&] { return std::move(digests); });
}

Task<bool> SweepFilter::IsClean(const DatasetState& state, NameSetDigest blobs) {
  const CleanDataset current{blobs, state.head.history_hash};
  const auto known = clean_datasets_.find(state.name);
  if (known != clean_datasets_.end() && known->second == current) co_return true;
  // Its collection usually marks the dataset anyway.
  if (std::ranges::contains(state.GetRecords<VersionRecord>(), VersionState::kDeleted,
                            &VersionRecord::state))
    co_return false;

  MarkSet marks(std::max<size_t>(
      kMinMarkCapacity, context_.config.gc_memory / sizeof(uint64_t) / kDatasetConcurrency));
  ManifestWalker walker(context_.MakeBoundedPageLoader(),
                        [&](const std::string& name, uint64_t) { marks.Mark(name); });
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    if (version.state >= VersionState::kCollecting) continue;
    // The sweep reports the error.
    if (!co_await walker.Walk(DecodeBase64(version.manifest_root_base64))) co_return false;
  }
  marks.FinishMarking();
  if (marks.GetDigest() != blobs) co_return false;
  clean_datasets_[state.name] = current;
  co_return true;
}

}  // namespace tidepool
