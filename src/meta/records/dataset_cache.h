#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "control/batcher.h"
#include "meta/records/dataset_state.h"

namespace tidepool {

// One metadata node's copy of the datasets in the catalog. It reads only what has changed, also
// after a restart of etcd. Its states have not been compared with the source. Not thread-safe.
class DatasetCache {
 public:
  explicit DatasetCache(Catalog& catalog);

  // Returns the last state that was read or written, which may be outdated or empty.
  [[nodiscard]] DatasetStatePtr GetState(const std::string& dataset) const;
  [[nodiscard]] const std::map<std::string, DatasetStatePtr>& states() const { return states_; }
  void PutState(DatasetStatePtr state);

  // Returns the state whose `head` was read in `generation`, or a later one. Callers share one
  // load of the dataset, which continues when they are cancelled.
  Task<Result<DatasetStatePtr>> RefreshState(std::string dataset, CatalogEntry head,
                                             Generation generation);
  // Returns the current state of every dataset, in the order of the names.
  Task<Result<std::vector<DatasetStatePtr>>> ReadAllStates();

 private:
  struct LoadRequest {
    CatalogEntry head;
    Generation generation = 0;
  };
  using Loads = Batcher<LoadRequest, DatasetStatePtr>;

  // Returns the cached state if it is current for `head`, and otherwise null.
  DatasetStatePtr Revalidate(const std::string& dataset, const CatalogEntry& head,
                             Generation generation);
  Task<Status> RunLoads(const std::string& dataset, const Loads::Batch& batch);
  Task<Result<DatasetStatePtr>> LoadChanges(std::string dataset, Generation generation);
  // Returns `base` with the records that were written since. Returns null if that does not show
  // every change.
  Task<Result<DatasetStatePtr>> ReadChanges(DatasetStatePtr base);
  Task<Status> LoadDatasets(std::span<const std::string> datasets);
  Task<Status> RefreshAllStates();

  Catalog& catalog_;
  std::map<std::string, DatasetStatePtr> states_;
  // `states_` has every change up to this revision of this generation.
  Generation scanned_generation_ = 0;
  Revision scanned_revision_ = 0;
  Loads loads_;
  Batcher<std::monostate, void> scans_;
};

}  // namespace tidepool
