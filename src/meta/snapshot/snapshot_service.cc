#include "meta/snapshot/snapshot_service.h"

#include <utility>

#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kMinPause = 2s;
// A session's poll of a server that has vanished times out, and is repeated, within this many.
constexpr int kReportIntervalCount = 4;
constexpr Duration kScanInterval = 1min;

}  // namespace

SnapshotService::SnapshotService(ServiceContext& context, DraftService& drafts,
                                 const Membership& membership)
    : context_{context, drafts, membership, [this] { return HasAllReports(); }},
      clock_(context.runtime.clock()) {}

void SnapshotService::Start() {
  last_check_time_ = resume_time_ = clock_.Now();
  tasks_.Spawn(MaintainTrackers());
  tasks_.Spawn(TrackStoredJobs());
}

Task<Result<wire::SnapshotJobT>> SnapshotService::JoinJob(wire::JoinJobRequestT request,
                                                          const PeerIdentity& peer) {
  if (const Status valid = ValidateLabel("attempt token", request.token); !valid)
    co_return std::unexpected(valid.error());
  if (request.rank_count == 0 || request.rank_count > kMaxJobRankCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "rank_count is {}, and must be from 1 to {}",
                        request.rank_count, kMaxJobRankCount);
  }
  if (request.version && !request.should_restore)
    co_return MakeError(ErrorCode::kInvalidArgument, "version needs should_restore");
  SetOwner(request, peer);
  const std::shared_ptr<JobTracker> tracker = GetTracker(request.dataset);
  co_return co_await tracker->Join(std::move(request));
}

Task<Result<wire::PartLocationsT>> SnapshotService::LocateParts(wire::LocatePartsRequestT request) {
  if (request.ranks.size() > kMaxLocatedPartCount) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a request for {} parts exceeds the limit of {}", request.ranks.size(),
                        kMaxLocatedPartCount);
  }
  const std::shared_ptr<JobTracker> tracker = GetTracker(request.dataset);
  co_return co_await tracker->LocateParts(std::move(request));
}

Task<Result<wire::SnapshotPollReplyT>> SnapshotService::PollJob(wire::SnapshotPollRequestT request,
                                                                const PeerIdentity& peer) {
  if (const Status valid = ValidateDatasetName(request.dataset); !valid)
    co_return std::unexpected(valid.error());
  const std::shared_ptr<JobTracker> tracker = GetTracker(request.dataset);
  co_return co_await tracker->Poll(std::move(request), peer);
}

Task<Result<wire::SnapshotListT>> SnapshotService::ListSnapshots() {
  wire::SnapshotListT list;
  const Status status = co_await VisitStoredJobs([&](const wire::SnapshotJobT& job) {
    if (!job.snapshots.empty())
      list.snapshots.push_back(SummarizeNewestSnapshot(job, /*may_be_cached=*/false));
  });
  co_return status.transform([&] { return std::move(list); });
}

void SnapshotService::WriteMetrics(MetricsWriter& writer) {
  for (const auto& [dataset, tracker] : trackers_) {
    if (tracker->job().snapshots.empty()) continue;
    const wire::SnapshotSummaryT snapshot =
        SummarizeNewestSnapshot(tracker->job(), /*may_be_cached=*/true);
    writer.AddGauge("tidepool_meta_snapshot_age_seconds", "Age of a job's newest snapshot.",
                    ToSeconds(snapshot.age_ms * 1ms), {{"dataset", dataset}});
    writer.AddGauge("tidepool_meta_snapshot_bytes", "Size of one copy of a job's newest snapshot.",
                    snapshot.total_bytes, {{"dataset", dataset}});
    if (!snapshot.live_copy_count) continue;
    writer.AddGauge("tidepool_meta_snapshot_live_copies",
                    "Fewest copies on running nodes of any byte of a job's newest snapshot.",
                    *snapshot.live_copy_count, {{"dataset", dataset}});
  }
}

wire::SnapshotSummaryT SnapshotService::SummarizeNewestSnapshot(const wire::SnapshotJobT& job,
                                                                bool may_be_cached) {
  const wire::SavedStateT& state = job.snapshots.front();
  wire::SnapshotSummaryT summary{
      .dataset = job.dataset,
      .name = state.name,
      .rank_count = state.rank_count,
      .total_bytes = state.total_bytes,
      .age_ms =
          std::max<int64_t>(ToUnixMilliseconds(clock_.GetWallTime()) - state.completed_at_ms, 0),
      .copy_count = state.copy_count};
  const auto tracker = trackers_.find(job.dataset);
  const std::optional<uint32_t> live_count =
      tracker == trackers_.end() ? 0 : tracker->second->CountLiveCopies(job, may_be_cached);
  if (live_count >= state.copy_count || HasAllReports()) summary.live_copy_count = live_count;
  return summary;
}

std::shared_ptr<JobTracker> SnapshotService::GetTracker(const std::string& dataset) {
  std::shared_ptr<JobTracker>& tracker = trackers_[dataset];
  if (!tracker) tracker = std::make_shared<JobTracker>(context_, dataset);
  return tracker;
}

bool SnapshotService::HasAllReports() {
  const TimePoint now = clock_.Now();
  if (now - std::exchange(last_check_time_, now) > kMinPause) resume_time_ = now;
  return now - resume_time_ >= kReportIntervalCount * context_.membership.heartbeat_interval();
}

Task<> SnapshotService::MaintainTrackers() {
  while (true) {
    co_await clock_.Sleep(kCheckInterval);
    HasAllReports();
    std::erase_if(trackers_, [](const auto& entry) {
      return entry.second.use_count() == 1 && entry.second->IsIdle();
    });
  }
}

Task<> SnapshotService::TrackStoredJobs() {
  while (true) {
    co_await clock_.Sleep(kScanInterval);
    std::ignore = co_await VisitStoredJobs([this](const wire::SnapshotJobT& job) {
      if (!job.snapshots.empty() || job.upload) GetTracker(job.dataset);
    });
  }
}

Task<Status> SnapshotService::VisitStoredJobs(
    std::function<void(const wire::SnapshotJobT&)> visit) {
  co_return co_await context_.service.catalog.ScanPrefix(GetSnapshotJobKey(),
                                                         [&](CatalogEntry& entry) {
                                                           visit(*DecodeJobRecord(entry.value).job);
                                                           return Status();
                                                         });
}

}  // namespace tidepool
