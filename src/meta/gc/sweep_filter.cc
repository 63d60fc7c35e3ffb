#include "meta/gc/sweep_filter.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

#include "base/base64.h"
#include "format/blob_name.h"
#include "format/manifest_walk.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

constexpr size_t kDatasetConcurrency = 16;
// Skipping the rest of a dataset takes about as long as listing this many of its blobs.
constexpr uint64_t kMaxDigestBlobCount = 32'000;

// Returns disjoint prefixes of all dataset directories that start with the first `common_length`
// characters of `directory` and follow it. A listing that starts after the directory would need one
// request, but MinIO can end that one early: see S3Backend::List.
std::vector<std::string> GetLaterPrefixes(std::string_view directory, size_t common_length) {
  std::vector<std::string> prefixes;
  for (size_t length = common_length; length < directory.size(); ++length) {
    const std::string_view start = directory.substr(0, length);
    for (char next = '~'; next > directory[length]; --next) {
      std::string prefix = std::format("{}{}", start, next);
      if (ValidateDatasetName(next == '/' ? start : prefix)) prefixes.push_back(std::move(prefix));
    }
  }
  return prefixes;
}

}  // namespace

Task<Result<std::set<std::string>>> SweepFilter::FindDatasetsToSweep(
    const std::vector<DatasetStatePtr>& states) {
  const auto listed = co_await ListBlobs();
  if (!listed) co_return std::unexpected(listed.error());
  std::set<std::string> datasets(std::from_range, *listed | std::views::keys);
  const auto check_dataset = [&](size_t index) -> Task<Status> {
    const DatasetState& state = *states[index];
    const auto blobs = listed->find(state.name);
    if (blobs == listed->end() || !blobs->second) co_return {};
    if (co_await IsClean(state, *blobs->second)) datasets.erase(state.name);
    co_return {};
  };
  const Status status =
      co_await ForEachConcurrently(states.size(), kDatasetConcurrency, check_dataset);
  co_return status.transform([&] { return std::move(datasets); });
}

Task<Result<SweepFilter::Digests>> SweepFilter::ListBlobs() {
  Digests digests;
  for (std::vector<std::string> remaining_prefixes = {""}; !remaining_prefixes.empty();) {
    const std::vector<std::string> prefixes = std::exchange(remaining_prefixes, {});
    const Status status = co_await ForEachConcurrently(
        prefixes.size(), kDatasetConcurrency,
        [&](size_t index) { return ListNamePrefix(prefixes[index], digests, remaining_prefixes); });
    if (!status) co_return std::unexpected(status.error());
  }
  co_return digests;
}

Task<Status> SweepFilter::ListNamePrefix(std::string name_prefix, Digests& digests,
                                         std::vector<std::string>& remaining_prefixes) {
  SourceListing listing{.prefix = std::format("{}{}", kDatasetsPrefix, name_prefix)};
  while (!listing.is_finished) {
    const Result<std::vector<SourceObject>> page = co_await context_.source.List(listing);
    if (!page) co_return std::unexpected(page.error());
    for (const SourceObject& blob : *page) {
      const std::string_view path = std::string_view(blob.key).substr(kDatasetsPrefix.size());
      const std::string dataset(path.substr(0, path.find('/')));
      if (!ValidateDatasetName(dataset)) continue;
      std::optional<NameSetDigest>& digest =
          digests.try_emplace(dataset, NameSetDigest()).first->second;
      if (!digest) continue;
      digest->AddName(blob.key);
      if (digest->name_count <= kMaxDigestBlobCount) continue;
      digest.reset();
      remaining_prefixes.append_range(GetLaterPrefixes(dataset + '/', name_prefix.size()));
      co_return {};
    }
  }
  co_return {};
}

Task<bool> SweepFilter::IsClean(const DatasetState& state, NameSetDigest blobs) {
  const CleanDataset current{blobs, state.head.history_hash};
  const auto known = clean_datasets_.find(state.name);
  if (known != clean_datasets_.end() && known->second == current) co_return true;
  // Its collection usually marks the dataset anyway.
  if (std::ranges::contains(state.GetRecords<VersionRecord>(), VersionState::kDeleted,
                            &VersionRecord::state))
    co_return false;

  MarkSet marks = co_await memory_.CreateSet();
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
