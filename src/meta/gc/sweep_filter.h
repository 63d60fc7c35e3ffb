#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "meta/epoch/service_context.h"
#include "meta/gc/mark_set.h"

namespace tidepool {

// Finds the datasets that may have unreferenced blobs, with one listing of the source. It reads the
// manifests only of datasets whose blobs or records have changed since they were found clean. It
// selects a large dataset without listing all of it, because the sweep lists that concurrently. A
// wrong answer can only delay a sweep.
class SweepFilter {
 public:
  SweepFilter(ServiceContext& context, MarkMemory& memory) : context_(context), memory_(memory) {}

  // `states` is sorted by name. The result includes datasets that have blobs and no state.
  Task<Result<std::set<std::string>>> FindDatasetsToSweep(
      const std::vector<DatasetStatePtr>& states);

 private:
  struct CleanDataset {
    NameSetDigest blobs;
    uint64_t history_hash = 0;

    bool operator==(const CleanDataset&) const = default;
  };

  // A large dataset has no digest.
  using Digests = std::map<std::string, std::optional<NameSetDigest>>;

  Task<Result<Digests>> ListBlobs();
  // Lists the datasets whose names start with `name_prefix`. At a large one it stops, and adds the
  // prefixes of the later names to `remaining_prefixes`.
  Task<Status> ListNamePrefix(std::string name_prefix, Digests& digests,
                              std::vector<std::string>& remaining_prefixes);
  // Returns whether `blobs` are exactly those that the versions of `state` reference.
  Task<bool> IsClean(const DatasetState& state, NameSetDigest blobs);

  ServiceContext& context_;
  MarkMemory& memory_;
  std::map<std::string, CleanDataset> clean_datasets_;
};

}  // namespace tidepool
