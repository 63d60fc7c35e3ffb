#include "stalls/stall_history.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "format/label.h"

namespace tidepool {
namespace {

constexpr Duration kSettlingInterval = 5s;
// A longer stall is recorded in parts, so that the metrics show it while it lasts.
constexpr Duration kMaxStallDuration = 60s;
constexpr Duration kRecentStallAge = 60s;
constexpr uint32_t kMaxRowCount = 1000;

WallTime GetStartTime(const wire::StallT& stall) { return WallTime(Duration(stall.start_time_ns)); }
WallTime GetEndTime(const wire::StallT& stall) {
  return GetStartTime(stall) + Duration(stall.duration_ns);
}
bool IsRestore(const wire::StallT& stall) {
  return StallCause{stall.cause} == StallCause::kRestore;
}

// A restore contains its own reads, whichever rank's lasts longest.
auto GetRank(const TimedDelay& wait) {
  return std::tuple(wait.event.kind == wire::DelayKind::Restore, wait.GetDuration());
}

}  // namespace

StallHistory::StallHistory(Clock& clock) : clock_(clock), start_time_(clock.GetWallTime()) {
  tasks_.Spawn(SettlePeriodically());
}

void StallHistory::RegisterMethods(RpcServer& server) {
  RegisterControlMethod(
      server, kReportDelays,
      [this](wire::DelayReportT report, const PeerIdentity&) -> Task<Result<wire::EmptyT>> {
        AddReport(std::move(report));
        co_return wire::EmptyT{};
      });
  RegisterControlMethod(
      server, kListStalls,
      [this](wire::StallQueryT query, const PeerIdentity&) -> Task<Result<wire::StallListT>> {
        co_return ListStalls(query);
      });
}

void StallHistory::AddReport(wire::DelayReportT report) {
  for (TimedDelay& delay : DecodeDelays(std::move(report), clock_.Now())) {
    // These become metric labels, and Prometheus rejects a whole scrape for one that is not UTF-8.
    for (std::string* name : {&delay.event.job, &delay.event.host, &delay.event.server})
      *name = ReplaceInvalidUtf8(*name);
    if (IsJobWait(delay.event.kind)) {
      AddWait(std::move(delay));
    } else {
      causes_.AddDelay(std::move(delay));
    }
  }
}

void StallHistory::AddWait(TimedDelay wait) {
  if (wait.GetDuration() < kMinRecordedDelay) return;
  if (jobs_.size() >= kMaxJobCount && !jobs_.contains(wait.event.job)) {
    jobs_.erase(std::ranges::min_element(
        jobs_, {}, [](const auto& entry) { return entry.second.last_report_time; }));
  }
  Job& job = jobs_[wait.event.job];
  job.last_report_time = clock_.Now();
  if (wait.end <= job.settled_time) return;
  OpenStall stall{std::max(wait.start, job.settled_time), wait.end, std::move(wait)};
  for (auto entry = job.open_stalls.lower_bound(stall.start);
       entry != job.open_stalls.end() && entry->second.start <= stall.end;
       entry = job.open_stalls.erase(entry)) {
    OpenStall& other = entry->second;
    stall.start = std::min(stall.start, other.start);
    stall.end = std::max(stall.end, other.end);
    if (GetRank(other.longest_wait) > GetRank(stall.longest_wait))
      stall.longest_wait = std::move(other.longest_wait);
  }
  job.open_stalls.emplace(stall.end, stall);
}

wire::StallT StallHistory::DescribeStall(const OpenStall& stall) const {
  const Explanation explanation = causes_.ExplainWait(stall.longest_wait);
  const wire::DelayEventT& event = stall.longest_wait.event;
  const WallTime start_time = clock_.GetWallTime() - (clock_.Now() - stall.start);
  return {.start_time_ns = Duration(start_time.time_since_epoch()).count(),
          .duration_ns = (stall.end - stall.start).count(),
          .cause = std::to_underlying(explanation.cause),
          .host = event.host,
          .dataset = event.dataset,
          .server = explanation.server,
          .detail = event.detail};
}

void StallHistory::AddFinalStall(Job& job, const OpenStall& stall) {
  const bool is_continuation = stall.start == job.settled_time && !job.stalls.empty();
  job.settled_time = stall.end;
  wire::StallT added = DescribeStall(stall);
  job.total.at(added.cause) += Duration(added.duration_ns);
  if (is_continuation && job.stalls.back().cause == added.cause) {
    job.stalls.back().duration_ns += added.duration_ns;
    job.stalls.back().detail = added.detail;
    return;
  }
  if (job.stalls.size() == kMaxStallCount) {
    const auto dropped = std::ranges::min_element(job.stalls, {}, [](const wire::StallT& other) {
      return std::pair(IsRestore(other), other.duration_ns);
    });
    const WallTime hour = std::chrono::floor<std::chrono::hours>(GetStartTime(*dropped));
    job.hourly_totals[hour].at(dropped->cause) += Duration(dropped->duration_ns);
    job.stalls.erase(dropped);
  }
  job.stalls.push_back(std::move(added));
}

void StallHistory::SettleStalls(Job& job) {
  const TimePoint horizon = clock_.Now() - kSettlingDelay;
  while (!job.open_stalls.empty()) {
    OpenStall& stall = job.open_stalls.begin()->second;
    if (stall.end > horizon) {
      if (stall.start > horizon - kMaxStallDuration) break;
      AddFinalStall(job, {stall.start, horizon, stall.longest_wait});
      // The next part is described by its own longest wait.
      stall.start = horizon;
      stall.longest_wait.start = std::min(horizon, stall.longest_wait.end);
      break;
    }
    AddFinalStall(job, stall);
    job.open_stalls.erase(job.open_stalls.begin());
  }
  const WallTime expiry = clock_.GetWallTime() - kRetention;
  std::erase_if(job.stalls, [&](const wire::StallT& stall) { return GetEndTime(stall) < expiry; });
  job.hourly_totals.erase(job.hourly_totals.begin(), job.hourly_totals.lower_bound(expiry));
}

Task<> StallHistory::SettlePeriodically() {
  while (true) {
    co_await clock_.Sleep(kSettlingInterval);
    for (Job& job : jobs_ | std::views::values) SettleStalls(job);
    const TimePoint now = clock_.Now();
    std::erase_if(jobs_,
                  [&](const auto& job) { return job.second.last_report_time < now - kRetention; });
    causes_.RemoveDelaysBefore(now - kSettlingDelay - kMaxStallDuration);
  }
}

wire::StallListT StallHistory::ListStalls(const wire::StallQueryT& query) const {
  const WallTime now = clock_.GetWallTime();
  const auto get_time = [&](int64_t age_ns) -> WallTime {
    return now - std::clamp<Duration>(Duration(age_ns), 0s, kRetention);
  };
  const WallTime begin = get_time(query.max_age_ns);
  const WallTime end = get_time(query.min_age_ns);
  const size_t row_limit = std::min(query.row_limit, kMaxRowCount);
  const WallTime history_start = std::max<WallTime>(start_time_, now - kRetention);
  wire::StallListT list{.history_start_ns = Duration(history_start.time_since_epoch()).count()};
  const std::string selected_job = ReplaceInvalidUtf8(query.job.substr(0, kMaxDelayNameSize));
  for (const auto& [name, job] : jobs_) {
    if (!selected_job.empty() && name != selected_job) continue;
    wire::JobStallsT result{.job = name};
    result.lost_time_ns.resize(kStallCauseNames.size());
    const auto add_stall = [&](const wire::StallT& stall) {
      const Duration overlap =
          std::min(end, GetEndTime(stall)) - std::max(begin, GetStartTime(stall));
      if (overlap <= 0s) return;
      result.lost_time_ns.at(stall.cause) += overlap.count();
      (IsRestore(stall) ? result.restarts : result.worst_stalls).push_back(stall);
    };
    std::ranges::for_each(job.stalls, add_stall);
    for (const OpenStall& stall : job.open_stalls | std::views::values)
      add_stall(DescribeStall(stall));
    for (const auto& [hour, total] : job.hourly_totals) {
      const WallTime hour_end = std::min<WallTime>(hour + 1h, now);
      const Duration overlap = std::min(end, hour_end) - std::max(begin, hour);
      if (overlap <= 0s) continue;
      const double share = ToSeconds(overlap) / ToSeconds(hour_end - hour);
      for (auto [sum_ns, time] : std::views::zip(result.lost_time_ns, total))
        sum_ns += FromSeconds(share * ToSeconds(time)).count();
    }
    if (std::ranges::max(result.lost_time_ns) == 0) continue;
    std::ranges::stable_sort(result.worst_stalls, std::greater(), &wire::StallT::duration_ns);
    std::ranges::reverse(result.restarts);
    for (std::vector<wire::StallT>* stalls : {&result.worst_stalls, &result.restarts})
      stalls->resize(std::min(stalls->size(), row_limit));
    list.jobs.push_back(std::move(result));
  }
  return list;
}

void StallHistory::WriteMetrics(MetricsWriter& writer) const {
  for (const auto& [name, job] : jobs_) {
    for (const auto [cause, time] : std::views::zip(kStallCauseNames, job.total)) {
      writer.AddCounter("tidepool_meta_lost_seconds_total",
                        "Time in which some process of a job waited for Tidepool.", ToSeconds(time),
                        {{"training_job", name}, {"cause", std::string(cause)}});
    }
  }
  const WallTime recent_time = clock_.GetWallTime() - kSettlingDelay - kRecentStallAge;
  for (const auto& [name, job] : jobs_) {
    auto recent = job.stalls | std::views::reverse | std::views::take_while([&](const auto& stall) {
                    return GetEndTime(stall) > recent_time;
                  });
    const auto worst = std::ranges::max_element(recent, {}, &wire::StallT::duration_ns);
    if (worst == recent.end()) continue;
    writer.AddGauge("tidepool_meta_worst_stall_seconds",
                    "A job's longest stall of a recent minute.",
                    ToSeconds(Duration(worst->duration_ns)),
                    {{"training_job", name},
                     {"cause", std::string(kStallCauseNames.at(worst->cause))},
                     {"host", worst->host},
                     {"server", worst->server}});
  }
}

}  // namespace tidepool
