#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "stalls/cause_finder.h"
#include "stalls/stall_protocol.h"

namespace tidepool {

// One metadata node's record of each job's stalls, in bounded memory. The ranks of a job stop at a
// barrier, so the overlapping waits of all its hosts are one stall. Not thread-safe.
class StallHistory {
 public:
  static constexpr size_t kMaxJobCount = 256;
  // Beyond it, a job's shortest stalls count only in its hourly totals.
  static constexpr size_t kMaxStallCount = 1024;
  static constexpr Duration kRetention = std::chrono::days(7);
  // A stall is final once every report about it must have arrived.
  static constexpr Duration kSettlingDelay = 15s;

  explicit StallHistory(Clock& clock);

  // `server` must be destroyed before this object.
  void RegisterMethods(RpcServer& server);

  void AddReport(wire::DelayReportT report);
  [[nodiscard]] wire::StallListT ListStalls(const wire::StallQueryT& query) const;
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  using LostTime = std::array<Duration, kStallCauseNames.size()>;

  struct OpenStall {
    TimePoint start;
    TimePoint end;
    TimedDelay longest_wait;
  };

  struct Job {
    std::map<TimePoint, OpenStall> open_stalls;  // Disjoint, by their end.
    std::vector<wire::StallT> stalls;            // Final, oldest first.
    std::map<WallTime, LostTime> hourly_totals;  // Of those that `stalls` has dropped.
    LostTime total{};                            // Of all final ones.
    TimePoint settled_time = TimePoint::min();   // The end of the last final one.
    TimePoint last_report_time;
  };

  void AddWait(TimedDelay wait);
  [[nodiscard]] wire::StallT DescribeStall(const OpenStall& stall) const;
  void AddFinalStall(Job& job, const OpenStall& stall);
  void SettleStalls(Job& job);
  Task<> SettlePeriodically();

  Clock& clock_;
  WallTime start_time_;
  CauseFinder causes_;
  std::map<std::string, Job> jobs_;
  TaskGroup tasks_;
};

}  // namespace tidepool
