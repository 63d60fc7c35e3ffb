// An epoch frees only the blobs that it has written, or that an operator has made it adopt.
//
// Nothing in a source shows that a restore is finished, or that no other cluster uses one of its
// endpoints. A recovered catalog therefore does not prove that an inherited blob is garbage.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "meta/catalog/catalog.h"
#include "meta/records/records.h"

namespace tidepool {

inline constexpr size_t kAttemptSuffixLength = 6;

// An attempt id is this prefix, random digits and EpochRecord::attempt_suffix. Ids therefore sort
// in the order in which a dataset's attempts began, and a collector can tell which ones are newer
// than its snapshot.
std::string FormatAttemptPrefix(uint64_t epoch_number, uint64_t attempt_number);

// Returns whether `attempt` began in `epoch`.
bool IsOwnAttempt(const EpochRecord& epoch, std::string_view attempt);
// Returns whether another epoch has published `version`. It then references no blob of `epoch`.
bool IsInherited(const EpochRecord& epoch, const VersionRecord& version);

// What `epoch` may free, according to one read of the catalog.
class Ownership {
 public:
  Ownership(EpochRecord epoch, const AdoptionRecord& adoption);

  [[nodiscard]] bool NeedsAdoption() const { return epoch_.IsRecovered() && !has_adopted_; }
  [[nodiscard]] bool OwnsVersion(const VersionRecord& version) const;
  [[nodiscard]] bool OwnsAttempt(std::string_view attempt) const;
  // Returns whether an adoption would include the blobs of `attempt`. The first epoch inherits
  // nothing, and no epoch inherits from a later one.
  [[nodiscard]] bool CanAdopt(std::string_view attempt) const;

 private:
  EpochRecord epoch_;
  bool has_adopted_;
  std::vector<std::string> adopted_suffixes_;  // Sorted.
};

Task<Result<Ownership>> ReadOwnership(Catalog& catalog, EpochRecord epoch);

}  // namespace tidepool
