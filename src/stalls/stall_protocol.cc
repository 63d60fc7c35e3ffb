#include "stalls/stall_protocol.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "control/meta_channel.h"

namespace tidepool {
namespace {

constexpr Duration kQueryTimeout = 3s;

std::vector<StallInfo> DecodeStalls(const std::vector<wire::StallT>& stalls) {
  std::vector<StallInfo> decoded;
  for (const wire::StallT& stall : stalls) {
    if (stall.cause >= kStallCauseNames.size()) continue;
    decoded.push_back({Timestamp(Duration(stall.start_time_ns)), Duration(stall.duration_ns),
                       StallCause{stall.cause}, stall.host, stall.dataset, stall.server,
                       stall.detail});
  }
  return decoded;
}

JobStalls DecodeJob(const wire::JobStallsT& job) {
  JobStalls decoded{job.job, {}, DecodeStalls(job.worst_stalls), DecodeStalls(job.restarts)};
  for (auto [time, time_ns] : std::views::zip(decoded.lost_time, job.lost_time_ns))
    time = Duration(time_ns);
  return decoded;
}

}  // namespace

Duration JobStalls::GetTotalLostTime() const {
  return std::ranges::fold_left(lost_time, Duration(), std::plus());
}

Task<Result<StallReport>> FetchStalls(RpcClient& rpc, std::vector<Address> metadata,
                                      StallQuery query) {
  const Buffer request = Serialize(wire::StallQueryT{.job = query.job,
                                                     .min_age_ns = query.min_age.count(),
                                                     .max_age_ns = query.max_age.count(),
                                                     .row_limit = query.row_limit});
  std::vector<Task<Result<Message>>> calls;
  calls.reserve(metadata.size());
  for (const Address& address : metadata)
    calls.push_back(rpc.CallUnary(address, kListStalls.GetId(), {request}, kQueryTimeout));
  Status status = MakeError(ErrorCode::kUnavailable, "no address is configured");
  StallReport report{.history_start = Timestamp::max()};
  std::map<std::string, JobStalls> jobs;
  const auto replies = co_await WhenAll(std::move(calls));
  for (const auto [address, reply] : std::views::zip(metadata, replies)) {
    const Result<wire::StallListT> list = reply.and_then([](const Message& message) {
      return Deserialize<wire::StallListT>(message.header.span());
    });
    if (!list) {
      if (!status) status = std::unexpected(AddUpgradeRemedy(list.error(), address));
      continue;
    }
    status = {};
    report.history_start =
        std::min(report.history_start, Timestamp(Duration(list->history_start_ns)));
    for (JobStalls job : list->jobs | std::views::transform(DecodeJob)) {
      JobStalls& known = jobs[job.job];
      if (job.GetTotalLostTime() >= known.GetTotalLostTime()) known = std::move(job);
    }
  }
  if (!status) co_return AddContext(status.error(), "no metadata node has listed its stalls");
  report.jobs.assign_range(jobs | std::views::values | std::views::as_rvalue);
  std::ranges::stable_sort(report.jobs, std::greater(), &JobStalls::GetTotalLostTime);
  co_return report;
}

}  // namespace tidepool
