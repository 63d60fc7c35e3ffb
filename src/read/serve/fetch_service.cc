#include "read/serve/fetch_service.h"

#include <functional>
#include <utility>

#include "read/fetch/source_reader.h"
#include "read/serve/replies.h"
#include "source/source_rpc.h"

namespace tidepool {
namespace {

// A smaller payload costs less than the message that releases shared blocks.
constexpr uint32_t kMinSharedBlockCount = 4;
// How long shared blocks stay pinned for a client that does not end its call.
constexpr Duration kSharedBlockTimeout = 500ms;

// Tells a local client that the blocks are in shared memory, with one reply for each run of a tier.
void AnnounceSharedBlocks(ServerCall& call, const Subscription& subscription) {
  BlockRun announced;
  for (BlockMask blocks = subscription.blocks(); blocks != 0;) {
    const BlockRun run = subscription.PopRun(blocks);
    if (run.blocks.begin != announced.blocks.end || run.tier != announced.tier) {
      if (!announced.blocks.empty()) call.Notify(EncodeRun(announced).header);
      announced = {.blocks = run.blocks, .tier = run.tier, .is_uncached = run.is_uncached};
    }
    announced.blocks.end = run.blocks.end;
  }
  call.Notify(EncodeRun(announced).header);
}

}  // namespace

void FetchService::RegisterMethods(RpcServer& server) {
  server.RegisterStream(kFetchMethod, kAllRoles, std::bind_front(&FetchService::HandleFetch, this));
  server.RegisterUnary(kFillMethod, {Role::kPublisher, Role::kAdmin, Role::kNode},
                       std::bind_front(&FetchService::HandleFill, this));
  server.RegisterUnary(kRepairMethod, kAllRoles,
                       std::bind_front(&FetchService::HandleRepair, this));
  server.RegisterUnary(kGetResidencyMethod, kAllRoles,
                       std::bind_front(&FetchService::HandleResidencyQuery, this));
  RegisterHint(server, kReportLocalHitsMethod, *this, &FetchService::RecordLocalHits);
  RegisterHint(server, kDeclareReaderGroupMethod, dependencies_.routing, &Routing::JoinGroup);
  server.RegisterUnary(kProbeMethod, kAllRoles,
                       [](ServerCall&) static -> Task<Result<Message>> { co_return Message(); });
}

Task<Status> FetchService::HandleFetch(ServerCall& call) {
  const auto request = ParseFetchRequest(call.request().header.span(), clock_.Now());
  if (!request) co_return std::unexpected(request.error());
  const wire::FetchRequestT& fields = request->fields;
  if (fields.mode == wire::FetchMode::Prefetch) co_return co_await ServePrefetch(call, *request);

  // Warming has no deadline, so it waits for flash where a read would displace unwritten blocks.
  while (fields.mode == wire::FetchMode::Warm && cache_.IsFlashBacklogged()) {
    call.Notify(Serialize(MakeReply(wire::ReplyKind::Waiting)));
    co_await clock_.Sleep(kStatusInterval);
  }

  Subscription subscription(dependencies_, request->chunk, fields.blocks, fields.level,
                            request->scheduling, request->chunk->sectors);
  call.SetUpdateHandler([&](ByteView header) {
    subscription.RaiseToDemand(ParseDeadline(header, clock_.Now()));
    if (AsString(header) == kTimeoutNotice) subscription.ShortenTimeouts();
  });
  if (fields.level == kHostNodeLevel) {
    co_return co_await ServeLocalClient(call, subscription, fields.mode);
  }
  co_return co_await peer_server_.Serve(call, *request, subscription);
}

Task<Status> FetchService::ServePrefetch(ServerCall& call, const FetchRequest& request) {
  const Result<Tier> tier = co_await local_reader_.Prefetch(
      request.chunk, request.fields.blocks, request.scheduling, request.fields.is_early);
  if (!tier) co_return std::unexpected(tier.error());
  wire::FetchReplyT reply = MakeReply(wire::ReplyKind::Prefetched);
  reply.tier = std::to_underlying(*tier);
  reply.is_uncached = dependencies_.transfers.OpenTransfer(request.chunk, 0)->HasUncachedBlocks();
  co_return EndCall(call, reply);
}

Task<Status> FetchService::ServeLocalClient(ServerCall& call, Subscription& subscription,
                                            wire::FetchMode mode) {
  std::optional<StatusReporter::Registration> registration(std::in_place, local_status_, call,
                                                           subscription);
  const bool is_miss = subscription.GetMissingBlocks() != 0;
  if (is_miss) registration->ReportWaiting();
  Result<ReadWindow::Slot> slot =
      co_await local_reader_.FetchBlocks(subscription, 0, subscription.chunk().length);
  if (!slot) co_return std::unexpected(slot.error());
  registration->HoldSlot(std::move(*slot));
  registration->RecordSend(is_miss);
  BlockMask unsent = subscription.blocks();
  if (mode == wire::FetchMode::ReadShared && CountSetBlocks(unsent) >= kMinSharedBlockCount &&
      (unsent & ~subscription.transfer()->cache_handle()->GetPresentBlocks()) == 0) {
    registration.reset();
    AnnounceSharedBlocks(call, subscription);
    co_await clock_.Sleep(kSharedBlockTimeout);
    co_return Status{};
  }
  while (unsent != 0) {
    BlockRun run = subscription.PopRun(unsent, kMaxReplyBlocks);
    co_await SendRun(call, std::move(run), unsent == 0, subscription.scheduling());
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
  if (const ChunkHandle handle = cache_.Open(*chunk); handle.RetainPublished()) {
    handle.Commit(blocks, bytes);
  }
  co_return Message();
}

Task<Result<Message>> FetchService::HandleResidencyQuery(ServerCall& call) {
  co_return ParseChunk(call.request().header.span()).transform([&](const ChunkPtr& chunk) {
    return Message{
        Serialize(wire::ResidencyReplyT{.blocks = cache_.Open(chunk).GetResidentBlocks()})};
  });
}

Task<Result<Message>> FetchService::HandleRepair(ServerCall& call) {
  const auto chunk = ParseChunk(call.request().header.span());
  if (!chunk) co_return std::unexpected(chunk.error());
  const Status status = co_await dependencies_.source.RepairCachedBlocks(cache_.Open(*chunk));
  co_return status.transform([] { return Message(); });
}

void FetchService::RecordLocalHits(const wire::LocalHitReportT& report) {
  dependencies_.stats.delivered_bytes(Tier::kMemory).Add(report.byte_count);
  if (dependencies_.activity != nullptr) {
    dependencies_.activity->RecordLocalHits(clock_.Now(), report.byte_count);
  }
  for (const auto& [key, blocks] : UnpackValues<LocalHit>(report.hits)) {
    cache_.RecordSharedMemoryHit(key, blocks);
    local_reader_.RecordOrigin(key, blocks);
    local_reader_.RecordRead(key, blocks);
  }
}

}  // namespace tidepool
