#pragma once

#include <cstdint>
#include <vector>

#include "reader/job_spec.h"

namespace tidepool::bench {

struct ScheduledRead {
  size_t stream_index = 0;
  ObjectRange range;

  auto operator<=>(const ScheduledRead&) const = default;
};

// Yields the reads of one host, step by step, as a pure function of the job and the rank.
//
// Each stream is an endless sequence of items (objects or ranges, depending on its order), epoch
// after epoch, that is assigned to the hosts round-robin. A restart with the same host count
// continues exactly. With another host count it skips as many items as were completely read.
class ReadSchedule {
 public:
  // Starts at `first_step`, from the data position that the job's earlier incarnations had then.
  // `job` must outlive the schedule.
  ReadSchedule(const JobSpec& job, uint64_t rank, uint64_t first_step);

  std::vector<ScheduledRead> GenerateNextStep();

 private:
  struct StreamCursor {
    uint64_t item_count = 0;   // The items that this host has completed.
    uint64_t range_index = 0;  // The next range, if the current item is an object.
  };
  struct HostCursor {
    uint64_t rank = 0;
    uint64_t host_count = 1;
    uint64_t step = 0;
    std::vector<StreamCursor> streams;
  };
  struct StreamLayout {
    std::vector<uint64_t> objects;       // The objects that contain at least one range.
    std::vector<uint64_t> first_ranges;  // Prefix sums of their range counts, and the total.
    uint64_t first_item = 0;             // The items completed under other host counts.
  };

  [[nodiscard]] HostCursor ReplayHost(uint64_t rank, Incarnation incarnation,
                                      uint64_t end_step) const;
  std::vector<ScheduledRead> GenerateStep(HostCursor& host) const;
  [[nodiscard]] size_t DrawStream(const HostCursor& host, uint64_t read_index) const;
  ObjectRange AdvanceStream(HostCursor& host, size_t stream_index) const;
  [[nodiscard]] ObjectRange LocateRange(size_t stream_index, uint64_t range_index) const;

  const JobSpec& job_;
  std::vector<StreamLayout> layouts_;
  HostCursor cursor_;
};

}  // namespace tidepool::bench
