#include "control/snapshot_session.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <utility>

#include "base/log.h"
#include "control/meta_channel.h"

namespace tidepool {
namespace {

// The server delays its reply for one interval, and its queue grows with the cluster too.
constexpr int kPollTimeoutIntervalCount = 3;
constexpr Duration kSilenceMargin = 2s;  // Added to the interval.
constexpr Duration kMinRetryDelay = 20ms;
// The interval grows with the cluster, and so does the delay that combines urgent changes.
constexpr int kMaxUrgentRequestsPerInterval = 500;
constexpr int kSilentIntervalCountBeforeReconnect = 5;

Duration DecodeHeartbeatInterval(uint32_t interval_ms) {
  return std::clamp<Duration>(interval_ms * 1ms, kHeartbeatInterval, kMaxHeartbeatInterval);
}

}  // namespace

class SnapshotSession::Impl {
 public:
  Impl(Runtime& runtime, RpcClient& rpc, Options options)
      : runtime_(runtime),
        clock_(runtime.clock()),
        rpc_(rpc),
        options_(std::move(options)),
        session_id_(runtime.random()()) {
    tasks_.Spawn(StartPolls());
  }

  void NotifyChanged(bool is_urgent) {
    is_report_current_ = false;
    if (!is_urgent) return;
    ++urgent_change_count_;
    urgently_changed_.NotifyAll();
  }

 private:
  struct Server {
    Address address;
    uint64_t acknowledged_number = 0;
    Duration interval = kHeartbeatInterval;
  };
  // It has no value if an urgent change came before the reply.
  using PollResult = Result<std::optional<Message>>;

  Task<> StartPolls() {
    MetaChannel channel(runtime_, rpc_, options_.metadata, kMaxHeartbeatInterval);
    Duration interval = kHeartbeatInterval;
    for (Backoff backoff(kMinRetryDelay, kHeartbeatInterval); options_.cluster_id.empty();) {
      if (const auto reply = co_await channel.Call(kControlPing, {}))
        interval = DecodeHeartbeatInterval(reply->interval_ms);
      options_.cluster_id = channel.cluster_id();
      if (options_.cluster_id.empty())
        co_await clock_.Sleep(backoff.GetNextDelay(runtime_.random()));
    }
    for (const Address& address : options_.metadata)
      tasks_.Spawn(PollRepeatedly({.address = address, .interval = interval}));
  }

  Task<> PollRepeatedly(Server server) {
    for (std::optional<Backoff> backoff;;) {
      const Status status = co_await Poll(server);
      if (status) {
        backoff.reset();
        continue;
      }
      if (!backoff) {
        LogWarning("snapshot report failed",
                   {{"address", server.address}, {"error", status.error().message}});
        backoff.emplace(kMinRetryDelay, server.interval);
      }
      if (status.error().code == ErrorCode::kDeadlineExceeded &&
          clock_.Now() - rpc_.GetProgress(server.address).last_receive_time >
              kSilentIntervalCountBeforeReconnect * (server.interval + kSilenceMargin)) {
        rpc_.Disconnect(server.address);
      }
      co_await clock_.Sleep(backoff->GetNextDelay(runtime_.random()));
    }
  }

  Task<Status> Poll(Server& server) {
    RefreshReport();
    const uint64_t number = report_number_;
    wire::SnapshotPollRequestT request{.dataset = dataset_,
                                       .session_id = session_id_,
                                       .report_number = number,
                                       .known_revision = known_revision_,
                                       .interval_ms = static_cast<uint32_t>(server.interval / 1ms)};
    if (number != server.acknowledged_number) {
      request.report = report_;
      for (const wire::ReportSectionT& section : sections_ | std::views::values) {
        const bool is_acknowledged = section.change_number <= server.acknowledged_number;
        request.sections.push_back({.id = section.id,
                                    .change_number = section.change_number,
                                    .parts = is_acknowledged ? "" : section.parts});
      }
    }
    const PollResult message = co_await WhenAny(
        CallServer(server, Serialize(request)),
        WaitForUrgentChange(urgent_change_count_, server.interval / kMaxUrgentRequestsPerInterval));
    if (!message || !*message) co_return DiscardValue(message);
    const auto reply = DecodeReply<wire::SnapshotPollReplyT>(**message);
    if (!reply) co_return DiscardValue(reply);
    server.interval = DecodeHeartbeatInterval(reply->interval_ms);
    server.acknowledged_number = reply->directive ? number : 0;
    if (!reply->directive) co_return {};
    const uint64_t revision = reply->directive->job ? reply->directive->job->revision : 0;
    if (revision >= known_revision_) {
      known_revision_ = revision;
      options_.on_directive(*reply->directive);
    }
    co_return {};
  }

  Task<PollResult> CallServer(const Server& server, Buffer request) {
    const Message message{std::move(request), Buffer::Copy(AsBytes(options_.cluster_id))};
    co_return co_await rpc_.CallUnary(server.address, kPollSnapshotJob.GetId(), message,
                                      kPollTimeoutIntervalCount * server.interval);
  }

  Task<PollResult> WaitForUrgentChange(uint64_t known_count, Duration min_delay) {
    co_await clock_.Sleep(min_delay);
    while (urgent_change_count_ == known_count) co_await urgently_changed_.Wait();
    co_return std::nullopt;
  }

  void RefreshReport() {
    if (std::exchange(is_report_current_, true)) return;
    wire::SnapshotReportT report = options_.make_report();
    dataset_ = report.dataset;
    std::map<SnapshotKey, wire::SnapshotReportT> snapshots;
    for (wire::PartReportT& part : std::exchange(report.parts, {}))
      snapshots[GetSnapshotKey(part.id)].parts.push_back(std::move(part));
    bool has_changed = std::erase_if(sections_, [&](const auto& entry) {
                         return !snapshots.contains(entry.first);
                       }) > 0;
    for (const auto& [key, snapshot] : snapshots) {
      std::string parts = SerializeToString(snapshot);
      if (parts == sections_[key].parts) continue;
      sections_[key] = {.id = snapshot.parts.front().id,
                        .change_number = report_number_ + 1,
                        .parts = std::move(parts)};
      has_changed = true;
    }
    std::string serialized = SerializeToString(report);
    if (serialized == report_ && !has_changed) return;
    report_ = std::move(serialized);
    ++report_number_;
  }

  Runtime& runtime_;
  Clock& clock_;
  RpcClient& rpc_;
  Options options_;
  uint64_t session_id_;
  std::string dataset_;
  std::string report_;
  std::map<SnapshotKey, wire::ReportSectionT> sections_;
  uint64_t report_number_ = 0;
  bool is_report_current_ = false;
  uint64_t known_revision_ = 0;
  uint64_t urgent_change_count_ = 0;
  Signal urgently_changed_;
  TaskGroup tasks_;
};

SnapshotSession::SnapshotSession(Runtime& runtime, RpcClient& rpc, Options options)
    : impl_(std::make_unique<Impl>(runtime, rpc, std::move(options))) {}

SnapshotSession::~SnapshotSession() = default;

void SnapshotSession::NotifyChanged(bool is_urgent) { impl_->NotifyChanged(is_urgent); }

}  // namespace tidepool
