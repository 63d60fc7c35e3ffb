#pragma once

#include <map>
#include <string>

#include "meta/epoch/service_context.h"

namespace tidepool {

// Remembers which versions reference only blobs of their own attempt, as a checkpoint does. That is
// a property of an immutable manifest, which it reads once and identifies by its hash, so no
// rollback or restore can outdate an answer. Not thread-safe.
class SelfContainedVersions {
 public:
  explicit SelfContainedVersions(ServiceContext& context) : context_(context) {}

  // Returns false unless the whole manifest has been read.
  Task<bool> IsSelfContained(const std::string& dataset, const VersionRecord& version);
  // Drops the answers for the dataset's versions that `state` lacks or shows as collected.
  void ForgetCollectedVersions(const DatasetState& state);

 private:
  struct Answer {
    std::string attempt;
    std::string content_id;
    bool is_self_contained = false;
  };

  ServiceContext& context_;
  std::map<std::string, std::map<uint64_t, Answer>> answers_;  // By dataset and version.
};

}  // namespace tidepool
