// The changes that recoveries on an old disk have discarded, as docs/source.md permits.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/sim_file_system.h"

namespace tidepool::simulation {

// The values of DiskHistory::swap_count() at the start and the end of a call.
struct SwapInterval {
  size_t first_count = 0;
  size_t last_count = 0;
};

// Follows one dataset on the disks of the source's first endpoint. Swaps alternate between
// attaching a replacement and attaching the original. A swap discards the records that only the
// detached disk has, and only if a recovery creates an epoch on the replacement: the original then
// lacks that epoch, and is old too. Version numbers ascend with the epochs, because no simulation
// replaces both a disk and the catalog.
class DiskHistory {
 public:
  explicit DiskHistory(std::string dataset) : dataset_(std::move(dataset)) {}

  // The arguments are the root directories of the two disks.
  void RecordSwap(const SimInode& detached, const SimInode& attached);
  // Reads the epochs of the disk that is attached at the end. Precedes the queries.
  void Finish(const SimInode& attached);

  // Whether `version` belongs to an epoch that has discarded the commit of version `number`.
  [[nodiscard]] bool LacksCommit(uint64_t version, uint64_t number) const;
  // The same for a deletion that was requested after `swap_count` swaps.
  [[nodiscard]] bool LacksDeletion(uint64_t version, uint64_t number, size_t swap_count) const;
  // Returns the draft names, by version number, of the commits that are discarded during
  // `interval`.
  [[nodiscard]] std::map<uint64_t, std::string> GetDiscardedCommits(SwapInterval interval) const;

  [[nodiscard]] size_t swap_count() const { return swaps_.size(); }

 private:
  struct Swap {
    std::map<uint64_t, std::string> missing_commits;  // With their draft names.
    std::set<uint64_t> missing_deletions;
    uint64_t epoch_number = 0;  // The highest one of the attached disk.
    // The version numbers of the epochs that descend from the attached disk.
    uint64_t first_version = UINT64_MAX;
    uint64_t end_version = UINT64_MAX;

    [[nodiscard]] bool Affects(uint64_t version) const {
      return first_version <= version && version < end_version;
    }
  };

  std::string dataset_;
  std::vector<Swap> swaps_;
};

}  // namespace tidepool::simulation
