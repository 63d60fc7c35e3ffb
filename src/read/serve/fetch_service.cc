#include "read/serve/fetch_service.h"

#include <functional>
#include <utility>

#include "base/serialization.h"
#include "cache/chunk_cache.h"
#include "read/activity.h"
#include "read/fetch/source_reader.h"
#include "read/serve/replies.h"
#include "source/source_rpc.h"

namespace tidepool {
namespace {

// A smaller payload costs less than the message that releases shared blocks.
constexpr uint32_t kMinSharedBlockCount = 4;
// How long shared blocks stay pinned for a client that does not end its call.
constexpr Duration kSharedBlockTimeout = 500ms;

}  // namespace

FetchService::FetchService(Clock& clock, ChunkCache& cache, Fetcher& fetcher, SourceReader& source,
                           LocalReader& local_reader, PeerServer& peer_server, ReadStats& stats,
                           ActivityRecorder* activity)
    : clock_(clock),
      cache_(cache),
      fetcher_(fetcher),
      source_(source),
      local_reader_(local_reader),
      peer_server_(peer_server),
      stats_(stats),
      activity_(activity),
      local_status_(clock) {}

void FetchService::RegisterMethods(RpcServer& server) {
  server.RegisterStream(kFetchMethod, kAllRoles, std::bind_front(&FetchService::HandleFetch, this));
  server.RegisterUnary(kFillMethod, {Role::kPublisher, Role::kAdmin},
                       std::bind_front(&FetchService::HandleFill, this));
  server.RegisterUnary(kReportLocalHitsMethod, kAllRoles,
                       std::bind_front(&FetchService::HandleLocalHits, this));
  server.RegisterUnary(kRepairMethod, kAllRoles,
                       std::bind_front(&FetchService::HandleRepair, this));
  server.RegisterUnary(kGetResidencyMethod, kAllRoles,
                       std::bind_front(&FetchService::HandleResidencyQuery, this));
  server.RegisterUnary(kProbeMethod, kAllRoles,
                       [](ServerCall&) static -> Task<Result<Message>> { co_return Message(); });
}

Task<Status> FetchService::HandleFetch(ServerCall& call) {
  const auto request = ParseFetchRequest(call.request().header.span(), clock_.Now());
  if (!request) co_return std::unexpected(request.error());
  const wire::FetchRequestT& fields = request->fields;
  if (fields.mode == wire::FetchMode::Prefetch) {
    co_return co_await ServePrefetch(call, *request);
  }

  Subscription subscription = fetcher_.Subscribe(request->chunk, fields.blocks, fields.level,
                                                 request->urgency, request->chunk->sectors);
  call.SetUpdateHandler(
      [&](ByteView header) { subscription.RaiseToDemand(ParseDeadline(header, clock_.Now())); });
  if (fields.level == kHostNodeLevel) {
    co_return co_await ServeLocalClient(call, subscription, fields.mode);
  }
  co_return co_await peer_server_.Serve(call, *request, subscription);
}

Task<Status> FetchService::ServePrefetch(ServerCall& call, const FetchRequest& request) {
  const Result<Tier> tier = co_await local_reader_.Prefetch(
      request.chunk, request.fields.blocks, request.urgency, request.fields.is_early);
  if (!tier) co_return std::unexpected(tier.error());
  wire::FetchReplyT reply = MakeReply(wire::ReplyKind::Prefetched);
  reply.tier = std::to_underlying(*tier);
  reply.is_uncached = fetcher_.HasUncachedBlocks(request.chunk);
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
    co_await clock_.Sleep(kSharedBlockTimeout);
    co_return Status{};
  }
  while (unsent != 0) {
    BlockRun run = subscription.PopRun(unsent, kMaxReplyBlocks);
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
  const Status status = co_await source_.RepairCachedBlocks(cache_.Open(*chunk));
  co_return status.transform([] { return Message(); });
}

Task<Result<Message>> FetchService::HandleLocalHits(ServerCall& call) {
  const auto report = ParseHitReport(call.request().header.span());
  if (!report) co_return std::unexpected(report.error());
  stats_.delivered_bytes(Tier::kMemory).Add(report->byte_count);
  if (activity_ != nullptr) {
    activity_->RecordLocalHits(clock_.Now(), report->byte_count);
  }
  for (const auto& [key, blocks] : report->hits) {
    cache_.RecordSharedMemoryHit(key, blocks);
    local_reader_.RecordRead(key, blocks);
  }
  co_return Message();
}

}  // namespace tidepool
