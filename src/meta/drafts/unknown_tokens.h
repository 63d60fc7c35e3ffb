// Release e71df29 and earlier ones stored no attempt token in a version. A new attempt with a
// chosen token may repeat the command of such a version, and must then not publish it again.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/sync.h"
#include "format/commit_validation.h"
#include "meta/epoch/service_context.h"

namespace tidepool {

// Finds those versions in the source, which keeps the records of collected ones. They precede every
// version that has a token or `has_random_token`, so each dataset's are read only once.
class UnknownTokenIndex {
 public:
  explicit UnknownTokenIndex(ServiceContext& context) : context_(context) {}

  // Fails with kConflict if such a version has the name `draft_name`, and is collected or already
  // has the changes of `commit`. That is null before the writers have finished.
  Task<Status> CheckAttemptIsNew(const DatasetState& state, const std::string& draft_name,
                                 const CommitInputs* commit);

 private:
  struct DatasetIndex {
    Semaphore mutex{1};
    std::map<std::string, std::set<uint64_t>> numbers;  // By draft name.
    std::string last_key;  // A cancelled or failed scan continues after it.
    bool is_complete = false;
  };

  Task<Status> CompleteIndex(const std::string& dataset, DatasetIndex& index);
  // `keys` are of consecutive version records that follow `index.last_key`.
  Task<Status> AddRecords(std::vector<std::string> keys, DatasetIndex& index);

  ServiceContext& context_;
  std::map<std::string, DatasetIndex> indexes_;  // By dataset.
};

}  // namespace tidepool
