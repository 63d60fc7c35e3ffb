#include "read/fetch_service.h"

#include <boost/scope/defer.hpp>
#include <functional>
#include <utility>

#include "base/serialization.h"
#include "cache/chunk_cache.h"
#include "read/activity.h"
#include "read/source_read.h"

namespace tidepool {
namespace {

// A smaller payload costs less than the message that releases shared blocks.
constexpr uint32_t kMinSharedBlockCount = 4;
// How long shared blocks stay pinned for a client that does not end its call.
constexpr Duration kSharedBlockTimeout = 500ms;
// Beyond this, a cold restore bypasses a regional node, which would otherwise limit its rate.
constexpr uint64_t kMaxRegionalRestoreBacklog = uint64_t{4} * kChunkSize;
// With a bandwidth limit, small replies keep every requester supplied.
constexpr uint32_t kMaxLimitedReplyBlocks = 4;

wire::FetchReplyT MakeReply(wire::ReplyKind kind) {
  wire::FetchReplyT reply;
  reply.kind = kind;
  return reply;
}

Message EncodeRun(BlockRun run) {
  wire::FetchReplyT reply =
      MakeReply(run.bytes.empty() ? wire::ReplyKind::SharedBlocks : wire::ReplyKind::Blocks);
  reply.first_block = static_cast<uint8_t>(run.blocks.begin);
  reply.block_count = static_cast<uint8_t>(run.blocks.size());
  reply.tier = std::to_underlying(run.tier);
  return {Serialize(reply), std::move(run.bytes)};
}

// Announces the available blocks of `subscription`, with one reply for each run of one tier.
void AnnounceSharedBlocks(ServerCall& call, const Subscription& subscription) {
  BlockRun announced;
  for (BlockMask blocks = subscription.blocks(); blocks != 0;) {
    const BlockRun run = subscription.PopRun(blocks);
    if (run.blocks.begin != announced.blocks.end || run.tier != announced.tier) {
      if (!announced.blocks.empty()) call.Notify(EncodeRun(announced).header);
      announced = {.blocks = run.blocks, .tier = run.tier};
    }
    announced.blocks.end = run.blocks.end;
  }
  call.Notify(EncodeRun(announced).header);
}

// The last run is sent when the handler returns.
Task<> SendRun(ServerCall& call, BlockRun run, bool is_last, const Urgency& urgency) {
  // A prefetch that is already due yields to demand reads, but does not starve.
  const TimePoint deadline = urgency.needed_at + (std::to_underlying(urgency.priority) * 100ms);
  if (is_last) {
    call.SetLastReply(EncodeRun(std::move(run)), deadline);
  } else {
    co_await call.Send(EncodeRun(std::move(run)), deadline);
  }
}

}  // namespace

FetchService::FetchService(ReadContext& context, LocalReader& local_reader)
    : context_(context),
      local_reader_(local_reader),
      redirector_(context.config.relay, context.random),
      local_status_(context.clock),
      peer_status_(context.clock),
      upload_limit_(context.config.peer_bandwidth) {}

void FetchService::RegisterMethods(RpcServer& server) {
  server.RegisterStream(kFetchMethod, kAllRoles, std::bind_front(&FetchService::HandleFetch, this));
  server.RegisterUnary(kFillMethod, {Role::kPublisher, Role::kAdmin},
                       std::bind_front(&FetchService::HandleFill, this));
  server.RegisterUnary(kReportLocalHitsMethod, kAllRoles,
                       std::bind_front(&FetchService::HandleLocalHits, this));
  server.RegisterUnary(kRepairMethod, kAllRoles,
                       std::bind_front(&FetchService::HandleRepair, this));
  server.RegisterUnary(kProbeMethod, kAllRoles,
                       [](ServerCall&) static -> Task<Result<Message>> { co_return Message(); });
}

Task<Status> FetchService::HandleFetch(ServerCall& call) {
  const auto request = ParseFetchRequest(call.request().header.span(), context_.clock.Now());
  if (!request) co_return std::unexpected(request.error());
  const wire::FetchRequestT& fields = request->fields;
  if (fields.mode == wire::FetchMode::Prefetch) {
    co_return co_await ServePrefetch(call, *request);
  }

  Subscription subscription(context_, request->chunk, fields.blocks, fields.level,
                            request->urgency);
  call.SetUpdateHandler([&](ByteView) { subscription.RaiseToDemand(); });
  if (fields.level == kHostNodeLevel) {
    co_return co_await ServeLocalClient(call, subscription, fields.mode);
  }
  if (const auto refusal = AdmitPeerRequest(*request, subscription)) {
    call.SetLastReply({Serialize(*refusal)}, kNoDeadline);
    co_return Status{};
  }
  if (fields.mode == wire::FetchMode::Warm) {
    StatusReporter::Registration registration(peer_status_, call, subscription);
    registration.ReportWaiting();
    co_return co_await subscription.WaitForBlocks();
  }
  co_return co_await StreamToPeer(call, subscription, fields);
}

Task<Status> FetchService::ServePrefetch(ServerCall& call, const FetchRequest& request) {
  const Result<Tier> tier =
      co_await local_reader_.Prefetch(request.chunk, request.fields.blocks, request.urgency);
  if (!tier) co_return std::unexpected(tier.error());
  wire::FetchReplyT reply = MakeReply(wire::ReplyKind::Prefetched);
  reply.tier = std::to_underlying(*tier);
  call.SetLastReply({Serialize(reply)}, kNoDeadline);
  co_return Status{};
}

Task<Status> FetchService::ServeLocalClient(ServerCall& call, Subscription& subscription,
                                            wire::FetchMode mode) {
  {
    StatusReporter::Registration registration(local_status_, call, subscription);
    const bool is_miss = subscription.GetMissingBlocks() != 0;
    if (is_miss) registration.ReportWaiting();
    const Status status =
        co_await local_reader_.FetchBlocks(subscription, 0, subscription.chunk().length);
    if (!status) co_return status;
    if (is_miss) registration.RecordSend();
  }
  BlockMask unsent = subscription.blocks();
  if (mode == wire::FetchMode::ReadShared && CountSetBlocks(unsent) >= kMinSharedBlockCount &&
      (unsent & ~subscription.transfer()->cache_handle()->GetPresentBlocks()) == 0) {
    AnnounceSharedBlocks(call, subscription);
    co_await context_.clock.Sleep(kSharedBlockTimeout);
    co_return Status{};
  }
  while (unsent != 0) {
    BlockRun run = subscription.PopRun(unsent, kMaxReplyBlocks);
    co_await SendRun(call, std::move(run), unsent == 0, subscription.urgency());
  }
  co_return Status{};
}

std::optional<wire::FetchReplyT> FetchService::AdmitPeerRequest(const FetchRequest& request,
                                                                const Subscription& subscription) {
  if (request.fields.mode == wire::FetchMode::Join) {
    if (subscription.IsCovered()) return std::nullopt;
    return MakeReply(wire::ReplyKind::Declined);
  }
  if (request.fields.mode == wire::FetchMode::Relay) {
    if (AdmitRelay(subscription)) return std::nullopt;
    return MakeReply(wire::ReplyKind::Declined);
  }
  if (request.fields.level == kOwnerLevel || context_.role == NodeRole::kRegional) {
    const bool is_retained = subscription.transfer()->RecordOwnerRead(subscription.blocks());
    const bool would_delay_restore =
        request.fields.is_hot && context_.upload_backlog >= kMaxRegionalRestoreBacklog;
    if (request.fields.accepts_bypass && (!is_retained || would_delay_restore) &&
        !subscription.IsCovered()) {
      return MakeReply(wire::ReplyKind::Declined);
    }
  }
  auto redirect =
      redirector_.RouteRequest(request, context_.router.host_count(), context_.clock.Now());
  if (redirect) context_.stats.redirected_requests.Add();
  return redirect;
}

bool FetchService::AdmitRelay(const Subscription& subscription) {
  const TimePoint now = context_.clock.Now();
  const RelayDecision decision =
      subscription.IsCovered() ? RelayDecision::kForward
                               : context_.herd_tracker.DecideRelay(subscription.chunk().key, now);
  if (decision == RelayDecision::kDecline) return false;
  if (decision == RelayDecision::kForwardAndHold) local_reader_.HoldRelayedBlocks(subscription);
  context_.herd_tracker.RecordHerd(subscription.chunk(), now);
  return true;
}

Task<Status> FetchService::StreamToPeer(ServerCall& call, Subscription& subscription,
                                        const wire::FetchRequestT& request) {
  StatusReporter::Registration registration(peer_status_, call, subscription);
  BlockMask unsent = subscription.blocks();
  const uint64_t requested_bytes = CountMaskBytes(unsent);
  context_.upload_backlog += requested_bytes;
  const boost::scope::defer_guard on_exit([&] { context_.upload_backlog -= requested_bytes; });

  while (unsent != 0) {
    // The first hosts of a herd get most redirects, so they hand their children over to the tree.
    if (request.mode == wire::FetchMode::Join && !request.knows_herd &&
        context_.herd_tracker.IsHerd(subscription.chunk(), context_.clock.Now())) {
      call.SetLastReply({Serialize(MakeReply(wire::ReplyKind::Herd))}, kNoDeadline);
      break;
    }
    const Result<BlockMask> missing = subscription.Poll();
    if (!missing) co_return std::unexpected(missing.error());
    BlockMask available = unsent & ~*missing;
    if (available == 0) {
      registration.ReportWaiting();
      co_await subscription.transfer()->changed().Wait();
      continue;
    }
    registration.RecordSend();
    BlockRun run = subscription.PopRun(
        available, upload_limit_.rate() > 0 ? kMaxLimitedReplyBlocks : kMaxReplyBlocks);
    const TimePoint now = context_.clock.Now();
    const TimePoint send_time = upload_limit_.Reserve(static_cast<double>(run.bytes.size()), now);
    if (send_time > now) co_await context_.clock.SleepUntil(send_time);
    context_.stats.peer_sent_bytes.Add(run.bytes.size());
    unsent &= ~ToBlockMask(run.blocks);
    co_await SendRun(call, std::move(run), unsent == 0, subscription.urgency());
  }
  co_return Status{};
}

Task<Result<Message>> FetchService::HandleFill(ServerCall& call) {
  const auto chunk = ParseChunk(call.request().header.span());
  if (!chunk) co_return std::unexpected(chunk.error());
  const BlockRange blocks = (*chunk)->all_blocks();
  const Buffer& bytes = call.request().payload;
  if (const Status status = (*chunk)->VerifyBlocks(blocks, bytes.span()); !status) {
    co_return std::unexpected(status.error());
  }
  if (const ChunkHandle handle = context_.cache->Open(*chunk); handle.RetainPublished()) {
    handle.Commit(blocks, bytes);
  }
  co_return Message();
}

Task<Result<Message>> FetchService::HandleRepair(ServerCall& call) {
  const auto chunk = ParseChunk(call.request().header.span());
  if (!chunk) co_return std::unexpected(chunk.error());
  const Status status = co_await RepairCachedBlocks(context_.source, context_.cache->Open(*chunk));
  co_return status.transform([] { return Message(); });
}

Task<Result<Message>> FetchService::HandleLocalHits(ServerCall& call) {
  const auto report = ParseHitReport(call.request().header.span());
  if (!report) co_return std::unexpected(report.error());
  context_.stats.delivered_bytes(Tier::kMemory).Add(report->byte_count);
  if (context_.activity != nullptr) {
    context_.activity->RecordLocalHits(context_.clock.Now(), report->byte_count);
  }
  for (const ChunkKey& key : report->keys) {
    context_.cache->RecordSharedMemoryHit(key);
    local_reader_.RecordRead(key, ~BlockMask{0});
  }
  co_return Message();
}

}  // namespace tidepool
