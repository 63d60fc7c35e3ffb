#include "snapshot/node/replicator.h"

#include <algorithm>
#include <utility>

#include "read/protocol.h"

namespace tidepool {
namespace {

// After this silence, a transfer ends if a further candidate can replace it.
constexpr Duration kReplacementTimeout = 10 * kStoreStatusInterval;
// A transfer is late after this silence, or after this delay plus a multiple of the usual duration.
constexpr Duration kHedgeDelay = 2 * kStoreStatusInterval;
constexpr double kHedgeDurationFactor = 3;
constexpr double kInitialSecondsPerByte = 1.0 / (16 << 20);
constexpr size_t kMaxTransfersPerCopy = 3;
// For this long, a node that has failed or lost to a hedge is tried last.
constexpr Duration kSuspicionTime = 10s;

Buffer MakeStoreRequest(const Replicator::Request& request, bool may_use_staging_reserve) {
  wire::StorePieceRequestT fields;
  fields.address = std::make_unique<wire::PieceAddressT>();
  fields.address->dataset = request.dataset;
  fields.address->location = std::make_unique<wire::PartLocationT>(request.location);
  fields.address->piece = request.piece;
  fields.is_durable = request.is_durable;
  fields.checksums = PackValues(std::span(request.checksums));
  fields.is_repair = request.is_repair;
  fields.may_use_staging_reserve = may_use_staging_reserve;
  return Serialize(fields);
}

}  // namespace

void Replicator::SetMembers(MemberListPtr members) {
  members_ = std::move(members);
  placement_ = nullptr;
}

std::shared_ptr<const ReplicaPlacement> Replicator::GetPlacement() {
  if (!placement_) placement_ = std::make_shared<ReplicaPlacement>(members_, own_name_);
  return placement_;
}

Task<Result<std::string>> Replicator::AddCopy(const Request& request) {
  std::vector<std::string> holders;
  for (const wire::PieceHolderT& holder : request.location.holders) holders.push_back(holder.host);
  const std::shared_ptr<const ReplicaPlacement> placement = GetPlacement();
  std::vector<const Member*> candidates = placement->RankCandidates(holders, request.rotation);

  Result<std::string> result = MakeError(ErrorCode::kUnavailable, "no other host is available");
  std::vector<const Member*> receivers;   // Of the running transfers, oldest first.
  std::vector<const Member*> full_nodes;  // They have refused the piece once.
  bool needs_transfer = true;
  Signal changed;
  TaskGroup transfers;
  const auto run_transfer = [&](const Member* member) -> Task<> {
    const auto request_transfer = [&] {
      needs_transfer |= receivers.back() == member;
      changed.NotifyAll();
    };
    const bool is_repeated = std::ranges::contains(full_nodes, member);
    const auto get_silence_timeout = [&] {
      return candidates.empty() ? kNodeSilenceTimeout : kReplacementTimeout;
    };
    const Status status =
        co_await StorePiece(*member, request, is_repeated, request_transfer, get_silence_timeout);
    request_transfer();
    const auto position = std::ranges::find(receivers, member);
    if (status) {
      for (const Member* slower : std::span(receivers.begin(), position))
        suspicion_end_times_[slower->name] = clock_.Now() + kSuspicionTime;
      result = member->name;
      transfers.CancelAll();
      co_return;
    }
    receivers.erase(position);
    result = AddContext(status.error(), member->name);
    if (status.error().code == ErrorCode::kStorageFull && !is_repeated) {
      full_nodes.push_back(member);
      candidates.push_back(member);
    }
    if (status.error().code != ErrorCode::kStorageFull &&
        status.error().code != ErrorCode::kConflict)
      suspicion_end_times_[member->name] = clock_.Now() + kSuspicionTime;
  };
  while (!result) {
    if (needs_transfer && !candidates.empty() && receivers.size() < kMaxTransfersPerCopy) {
      needs_transfer = false;
      receivers.push_back(&TakeCandidate(candidates));
      transfers.Spawn(run_transfer(receivers.back()));
    }
    if (receivers.empty()) co_return AddContext(result.error(), "no node accepts a copy");
    co_await changed.Wait();
  }
  co_return result;
}

const Member& Replicator::TakeCandidate(std::vector<const Member*>& candidates) {
  std::erase_if(suspicion_end_times_,
                [&](const auto& entry) { return entry.second < clock_.Now(); });
  const auto best = std::ranges::min_element(candidates, {}, [&](const Member* member) {
    return suspicion_end_times_.contains(member->name);
  });
  const Member& member = **best;
  candidates.erase(best);
  return member;
}

Task<Status> Replicator::StorePiece(const Member& member, const Request& request,
                                    bool may_use_staging_reserve, std::function<void()> on_late,
                                    std::function<Duration()> get_silence_timeout) {
  // The pieces of a part share the link, so a small one can take as long as the largest.
  const auto size =
      static_cast<double>(std::max({kMinPieceSize, GetPieceSize(request.location.layout, 1),
                                    GetPieceSize(request.location.layout, request.piece)}));
  const TimePoint start_time = clock_.Now();
  ClientCall call = rpc_.StartCall(member.addresses.front(), kStorePieceMethod,
                                   {MakeStoreRequest(request, may_use_staging_reserve)});
  // Counting intervals excludes the time in which this process did not run.
  for (Duration silence{}; silence < get_silence_timeout();) {
    const auto reply = co_await WithTimeout(clock_, kStoreStatusInterval, call.Receive());
    const Duration elapsed = clock_.Now() - start_time;
    if (reply && !*reply) {
      if (request.piece != kIndexPiece) seconds_per_byte_.AddSample(ToSeconds(elapsed) / size);
      co_return {};
    }
    if (!reply && reply.error().code != ErrorCode::kDeadlineExceeded)
      co_return std::unexpected(reply.error());
    silence = reply ? Duration() : silence + kStoreStatusInterval;
    const double usual_seconds = size * seconds_per_byte_.value_or(kInitialSecondsPerByte);
    if (silence > kHedgeDelay ||
        ToSeconds(elapsed - kHedgeDelay) > kHedgeDurationFactor * usual_seconds)
      on_late();
  }
  co_return MakeError(ErrorCode::kUnavailable, "the node does not answer");
}

}  // namespace tidepool
