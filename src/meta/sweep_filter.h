#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "meta/mark_set.h"
#include "meta/service_context.h"

namespace tidepool {

// Finds the datasets that may have unreferenced blobs, with one listing of the source. It reads the
// manifests only of datasets whose blobs or records have changed since they were found clean. A
// wrong answer can only delay a sweep. Calls must not overlap.
class SweepFilter {
 public:
  explicit SweepFilter(ServiceContext& context) : context_(context) {}

  // `states` is sorted by name. The result includes datasets that have blobs and no state.
  Task<Result<std::set<std::string>>> FindDatasetsToSweep(
      const std::vector<DatasetStatePtr>& states);

 private:
  struct CleanDataset {
    NameSetDigest blobs;
    uint64_t history_hash = 0;

    bool operator==(const CleanDataset&) const = default;
  };

  Task<Result<std::map<std::string, NameSetDigest>>> ListBlobs();
  // Returns whether `blobs` are exactly those that the versions of `state` reference.
  Task<bool> IsClean(const DatasetState& state, NameSetDigest blobs);

  ServiceContext& context_;
  std::map<std::string, CleanDataset> clean_datasets_;
};

}  // namespace tidepool
