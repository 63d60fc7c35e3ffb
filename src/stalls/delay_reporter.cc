#include "stalls/delay_reporter.h"

#include <utility>

namespace tidepool {
namespace {

constexpr Duration kNodeTimeout = 100ms;
constexpr Duration kServiceTimeout = 200ms;
// A pause is noticed if it lasts for twice as long.
constexpr Duration kPauseCheckInterval = 250ms;

}  // namespace

DelayReporter::Wait::Wait(DelayReporter& reporter, wire::DelayKind kind, std::string_view dataset,
                          std::string detail)
    : reporter_(reporter),
      kind_(kind),
      dataset_(dataset),
      detail_(std::move(detail)),
      start_(reporter.clock_.Now()) {
  reporter_.waits_.push_back(*this);
}

DelayReporter::Wait::~Wait() {
  reporter_.waits_.erase(reporter_.waits_.iterator_to(*this));
  Record();
}

void DelayReporter::Wait::Record() const {
  TimePoint end = reporter_.clock_.Now();
  // Every restart is listed, however short.
  if (kind_ == wire::DelayKind::Restore) end = std::max(end, start_ + kMinRecordedDelay);
  if (end - start_ < kMinRecordedDelay) return;
  const std::string& job = reporter_.options_.job;
  reporter_.buffer_.AddDelay({{.kind = kind_,
                               .job = job.empty() ? std::string(dataset_) : job,
                               .dataset = std::string(dataset_),
                               .detail = detail_},
                              start_,
                              end});
}

DelayReporter::DelayReporter(Clock& clock, RpcClient& rpc, DelayBuffer& buffer, Options options)
    : clock_(clock), rpc_(rpc), buffer_(buffer), options_(std::move(options)) {
  tasks_.Spawn(ReportPeriodically());
}

void DelayReporter::ServeClients(RpcServer& server) {
  RegisterControlMethod(
      server, kReportDelays,
      [this](wire::DelayReportT report, const PeerIdentity&) -> Task<Result<wire::EmptyT>> {
        for (TimedDelay& delay : DecodeDelays(std::move(report), clock_.Now())) {
          delay.event.host.clear();  // A container's host name is not that of its node.
          buffer_.AddDelay(std::move(delay));
        }
        co_return wire::EmptyT{};
      });
  tasks_.Spawn(RecordOwnPauses());
}

Task<> DelayReporter::SendReport() {
  for (const Wait& wait : waits_) wait.Record();
  const TimePoint start = clock_.Now();
  wire::DelayReportT report = buffer_.TakeReport(start, options_.host);
  if (report.events.empty()) co_return;
  const Method method = kReportDelays.GetId();
  if (rpc_.GetProgress(options_.node).is_connected) {
    if (co_await rpc_.CallUnary(options_.node, method, {Serialize(report)}, kNodeTimeout))
      co_return;
    for (wire::DelayEventT& event : report.events) event.age_ns += (clock_.Now() - start).count();
  }
  const Buffer request = Serialize(report);
  std::vector<Task<Result<Message>>> calls;
  calls.reserve(options_.metadata.size());
  for (const Address& address : options_.metadata)
    calls.push_back(rpc_.CallUnary(address, method, {request}, kServiceTimeout));
  co_await WhenAll(std::move(calls));
}

Task<> DelayReporter::ReportPeriodically() {
  while (true) {
    co_await clock_.Sleep(kDelayReportInterval);
    co_await SendReport();
  }
}

Task<> DelayReporter::RecordOwnPauses() {
  while (true) {
    const TimePoint expected_time = clock_.Now() + kPauseCheckInterval;
    co_await clock_.SleepUntil(expected_time);
    if (clock_.Now() < expected_time + kPauseCheckInterval) continue;
    buffer_.AddDelay({{.kind = wire::DelayKind::Silence, .server = options_.host},
                      expected_time - kPauseCheckInterval,
                      clock_.Now()});
  }
}

}  // namespace tidepool
