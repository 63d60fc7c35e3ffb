#include "control/activity_reports.h"

#include <utility>

namespace tidepool {
namespace {

constexpr Duration kNodeTimeout = 100ms;
constexpr Duration kServiceTimeout = 200ms;
constexpr Duration kReportLifetime = 60s;
constexpr size_t kMaxForwardedReportCount = 256;
// A full table must leave room for the nodes in one reply.
constexpr size_t kMaxReportSize = 1536;

}  // namespace

Task<> ActivitySender::SendReport(Address node, wire::ClientActivityT report) {
  const Buffer request = Serialize(report);
  if (rpc_.GetProgress(node).is_connected) {
    if (co_await rpc_.CallUnary(node, kReportActivity.GetId(), {request}, kNodeTimeout)) co_return;
  }
  co_await BroadcastReport(request);
}

void ActivitySender::RegisterMethods(RpcServer& server) {
  RegisterControlMethod(
      server, kReportActivity,
      [this](wire::ClientActivityT report, const PeerIdentity&) -> Task<Result<wire::EmptyT>> {
        if (forwarded_reports_.size() < kMaxForwardedReportCount &&
            report.host.size() + report.activity.size() <= kMaxReportSize) {
          forwarded_reports_.Spawn(BroadcastReport(Serialize(report)));
        }
        co_return wire::EmptyT{};
      });
}

Task<> ActivitySender::BroadcastReport(Buffer report) {
  std::vector<Task<Result<Message>>> calls;
  calls.reserve(metadata_.size());
  for (const Address& address : metadata_) {
    calls.push_back(rpc_.CallUnary(address, kReportActivity.GetId(), {report}, kServiceTimeout));
  }
  co_await WhenAll(std::move(calls));
}

void ActivityTable::RegisterMethods(RpcServer& server) {
  RegisterControlMethod(
      server, kReportActivity,
      [this](wire::ClientActivityT report, const PeerIdentity&) -> Task<Result<wire::EmptyT>> {
        co_return AddReport(std::move(report)).transform([] { return wire::EmptyT{}; });
      });
}

Status ActivityTable::AddReport(wire::ClientActivityT report) {
  if (report.host.size() + report.activity.size() > kMaxReportSize) {
    return MakeError(ErrorCode::kInvalidArgument, "an activity report exceeds {} bytes",
                     kMaxReportSize);
  }
  const auto [indexed, is_new] = entries_by_id_.try_emplace(report.id);
  if (!is_new) entries_.erase(indexed->second);
  indexed->second = entries_.emplace(entries_.begin(), std::move(report), clock_.Now());
  if (entries_.size() > kMaxClientCount) {
    entries_by_id_.erase(entries_.back().report.id);
    entries_.pop_back();
  }
  return {};
}

std::vector<wire::ClientActivityT> ActivityTable::GetReports() const {
  std::vector<wire::ClientActivityT> reports;
  for (const Entry& entry : entries_) {
    const Duration age = clock_.Now() - entry.receive_time;
    if (age > kReportLifetime) break;
    reports.emplace_back(entry.report).age_ms = age / 1ms;
  }
  return reports;
}

}  // namespace tidepool
