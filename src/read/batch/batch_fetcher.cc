#include "read/batch/batch_fetcher.h"

#include <algorithm>
#include <list>
#include <ranges>
#include <utility>

#include "base/serialization.h"
#include "read/batch/hit_server.h"
#include "read/stall/stall_detector.h"

namespace tidepool {
namespace {

// Fewer blocks are not worth the message that releases them. They are the newest idle blocks, and
// a client that finds them evicted uses the engine.
constexpr uint64_t kMinPinnedBytes = 8 * uint64_t{kBlockSize};

}  // namespace

struct BatchFetcher::Read {
  [[nodiscard]] BlockMask GetMissingBlocks() const {
    return ToBlockMask(request.blocks) & ~handle.GetPresentBlocks();
  }
  [[nodiscard]] bool is_prefetch() const {
    return request.scheduling.priority != Priority::kDemand;
  }

  const BatchedRead& request;
  ChunkHandle handle;
  Tier tier = Tier::kMemory;
  BlockMask initial_missing_blocks = 0;
  const std::string* server_name = nullptr;
  // Of a prefetch. It is released unless the prefetch succeeds.
  std::shared_ptr<BufferReservation> reservation;
};

// Lists blocks in `fetching_blocks_` for its lifetime, so that other reads wait for them.
struct BatchFetcher::Fetch {
  Fetch(BatchFetcher& fetcher, Read& read, BlockRange blocks)
      : fetcher(&fetcher), read(read), blocks(blocks) {
    fetcher.fetching_blocks_[read.request.chunk->key] |= ToBlockMask(blocks);
  }
  Fetch(Fetch&& other) noexcept
      : fetcher(std::exchange(other.fetcher, nullptr)), read(other.read), blocks(other.blocks) {}
  ~Fetch() {
    if (fetcher == nullptr) return;
    const auto entry = fetcher->fetching_blocks_.find(read.request.chunk->key);
    entry->second &= ~ToBlockMask(blocks);
    if (entry->second == 0) fetcher->fetching_blocks_.erase(entry);
    fetcher->fetch_ended_.NotifyAll();
  }

  BatchFetcher* fetcher;
  Read& read;
  BlockRange blocks;
};

struct BatchFetcher::OwnerCall {
  Address address;
  bool accepts_batch = false;
  std::vector<Fetch> fetches;  // Empty once the call has ended.
  TimePoint start_time;
  bool has_reply = false;
  TaskGroup task;
};

struct BatchFetcher::Batch {
  ~Batch() {
    for (const Read& read : reads) {
      if (read.reservation) read.reservation->released.Set();
    }
  }

  PlacementPtr placement;  // Owns the members.
  std::vector<BatchedRead> requests;
  uint64_t byte_count = 0;  // Of the demand reads.
  bool lacks_space = false;
  std::vector<Read> reads;
  boost::unordered_flat_map<std::pair<const Member*, size_t>, OwnerCall*> calls_by_shard;
  std::list<OwnerCall> calls;
  TaskGroup flash_loads;
  Event done;
};

Task<Status> BatchFetcher::Serve(ServerCall& call) {
  const TimePoint start_time = clock_.Now();
  Result<std::vector<BatchedRead>> requests =
      ParseBatchRequest(call.request().header.span(), start_time);
  if (!requests) co_return std::unexpected(requests.error());
  Batch batch{dependencies_.routing.router().placement(), *std::move(requests)};
  TaskGroup fetch;
  fetch.Spawn(FetchBlocks(batch));
  for (BatchTimer timer(clock_); !co_await timer.WaitForInterval(batch.done);) {
    CancelLateCalls(batch, timer);
    if (timer.GetElapsedTime() >= kMaxBatchTime) break;
    call.NotifyStatus(Serialize(wire::BatchReplyT{.is_status = true}));
  }
  fetch.CancelAll();
  batch.flash_loads.CancelAll();
  for (const OwnerCall& owner : batch.calls) {
    if (!owner.fetches.empty()) dependencies_.stalls.batch_failures().RecordFailure(owner.address);
  }
  batch.calls.clear();

  wire::BatchReplyT reply{.lacks_space = batch.lacks_space};
  const Duration latency = clock_.Now() - start_time;
  for (const auto& [index, read] : std::views::enumerate(batch.reads)) {
    if (read.GetMissingBlocks() != 0 || (read.is_prefetch() && !read.reservation)) continue;
    RecordHit(read, latency);
    AppendRead(reply, index, read.tier);
  }
  if (reply.indexes.empty() || batch.byte_count < kMinPinnedBytes) {
    call.SetLastReply({Serialize(reply)}, kNoDeadline);
    co_return Status{};
  }
  call.Notify(Serialize(reply));
  co_await clock_.Sleep(kMaxBatchTime);
  co_return Status{};
}

Task<> BatchFetcher::FetchBlocks(Batch& batch) {
  for (const BatchedRead& request : batch.requests) {
    const bool is_demand = request.scheduling.priority == Priority::kDemand;
    if (is_demand) batch.byte_count += uint64_t{request.blocks.size()} * kBlockSize;
  }
  Permit permit;
  if (batch.byte_count > 0) {
    buffer_bytes_.SetCapacity(
        dependencies_.cache->GetBufferAllowance(*batch.requests.front().chunk));
    permit = co_await buffer_bytes_.Acquire(batch.byte_count);
  }
  const ScopedCount demand = local_reader_.TrackDemand(batch.byte_count);
  const ScopedCount running_fetch = dependencies_.routing.TrackLocalFetch();
  batch.reads.reserve(batch.requests.size());
  for (const BatchedRead& request : batch.requests) {
    PlanRead(batch, batch.reads.emplace_back(request, dependencies_.cache->Open(request.chunk)));
  }
  for (OwnerCall& owner : batch.calls) {
    if (owner.fetches.empty()) continue;
    owner.start_time = clock_.Now();
    owner.task.Spawn(CallOwner(owner));
  }
  for (const Read& read : batch.reads) {
    while (read.GetMissingBlocks() != 0 &&
           (read.GetMissingBlocks() & GetFetchingBlocks(read.request.chunk->key)) != 0) {
      co_await fetch_ended_.Wait();
    }
  }
  // A call that is still running has only blocks that arrived in another way.
  for (OwnerCall& owner : batch.calls) {
    owner.task.CancelAll();
    owner.fetches.clear();
  }
  batch.done.Set();
}

void BatchFetcher::PlanRead(Batch& batch, Read& read) {
  const Chunk& chunk = *read.request.chunk;
  const BlockMask blocks = ToBlockMask(read.request.blocks);
  const BlockMask missing = read.initial_missing_blocks = read.GetMissingBlocks();
  if (missing != 0 && dependencies_.transfers.HasRequest(chunk.key, missing)) return;
  const bool is_on_flash = missing != 0 && (missing & ~read.handle.GetFlashBlocks()) == 0;
  OwnerCall* call = nullptr;
  if (missing != 0 && !is_on_flash) {
    const Member* owner = dependencies_.routing.FindFirstHopOwner(chunk);
    if (owner == nullptr) return;
    const size_t shard_index = GetShardIndex(chunk, *owner);
    OwnerCall*& entry = batch.calls_by_shard[{owner, shard_index}];
    if (entry == nullptr) {
      entry = &batch.calls.emplace_back(owner->addresses[shard_index]);
      entry->accepts_batch = dependencies_.stalls.AcceptsBatch(entry->address) &&
                             dependencies_.rpc.GetProgress(entry->address).is_connected;
    }
    if (!entry->accepts_batch) return;
    call = entry;
    read.server_name = &owner->name;
  }
  if (read.is_prefetch()) {
    read.reservation = local_reader_.TryReserveBlocks(chunk, blocks, read.request.scheduling,
                                                      read.request.is_early);
    batch.lacks_space |= !read.reservation;
    if (!read.reservation) return;
  }
  if (missing == 0) return;
  read.tier = is_on_flash ? Tier::kFlash : Tier::kPeer;
  for (BlockMask rest = missing & ~GetFetchingBlocks(chunk.key); rest != 0;) {
    Fetch fetch(*this, read, PopFirstRun(rest));
    if (call != nullptr) {
      call->fetches.push_back(std::move(fetch));
      continue;
    }
    batch.flash_loads.Spawn([fetch = std::move(fetch)]() -> Task<> {
      std::ignore = co_await LoadFlashHit(fetch.read.handle, fetch.blocks);
    });
  }
}

BlockMask BatchFetcher::GetFetchingBlocks(const ChunkKey& key) const {
  const auto entry = fetching_blocks_.find(key);
  return entry == fetching_blocks_.end() ? 0 : entry->second;
}

Task<> BatchFetcher::CallOwner(OwnerCall& owner) {
  const Status status = co_await ReceiveBlocks(owner);
  if (status) {
    dependencies_.stalls.batch_failures().RecordSuccess(owner.address);
  } else {
    dependencies_.stalls.batch_failures().RecordFailure(owner.address);
  }
  owner.fetches.clear();
}

Task<Status> BatchFetcher::ReceiveBlocks(OwnerCall& owner) {
  const TimePoint start_time = owner.start_time;
  BatchRequestBuilder request(owner.fetches.size());
  for (const Fetch& fetch : owner.fetches) {
    request.AddRead(*fetch.read.request.chunk, fetch.blocks, fetch.read.request.scheduling,
                    start_time);
  }
  ClientCall call = dependencies_.rpc.StartCall(owner.address, kReadHitsMethod, {request.Finish()});
  while (true) {
    const Result<std::optional<Message>> received = co_await call.Receive();
    if (!received) co_return std::unexpected(received.error());
    const std::optional<Message>& message = *received;
    if (!message) co_return Status{};
    const auto reply = ParseBatchReply(message->header.span(), owner.fetches.size());
    if (!reply) co_return std::unexpected(reply.error());
    if (!std::exchange(owner.has_reply, true)) {
      dependencies_.stalls.RecordFirstReply(LatencyClass::kPeer, start_time);
    }
    dependencies_.stats.peer_received_bytes.Add(message->payload.size());
    dependencies_.stalls.EarnHedgeBudget(message->payload.size());
    Buffer rest = message->payload;
    for (const auto [index, tier] : std::views::zip(reply->indexes, reply->tiers)) {
      const Fetch& fetch = owner.fetches[index];
      const Chunk& chunk = *fetch.read.request.chunk;
      const Buffer bytes =
          rest.Slice(0, std::min<size_t>(chunk.GetByteCount(fetch.blocks), rest.size()));
      rest = rest.Slice(bytes.size());
      // The engine repeats the read, and has the owner repair its copy.
      if (Status status = chunk.VerifyBlocks(fetch.blocks, bytes.span()); !status) co_return status;
      fetch.read.handle.Commit(fetch.blocks, bytes);
      fetch.read.tier = std::max(fetch.read.tier, static_cast<Tier>(tier));
    }
  }
}

void BatchFetcher::CancelLateCalls(Batch& batch, const BatchTimer& timer) {
  const Duration timeout = std::clamp(dependencies_.stalls.GetNormalLatency(LatencyClass::kPeer),
                                      kBatchStatusInterval, kMaxBatchTime);
  for (OwnerCall& owner : batch.calls) {
    if (owner.fetches.empty() || owner.has_reply) continue;
    const TimePoint silence_start_time = std::max(
        owner.start_time, timer.GetSilenceStartTime(dependencies_.rpc.GetProgress(owner.address)));
    if (clock_.Now() - silence_start_time < timeout) continue;
    dependencies_.stalls.batch_failures().RecordFailure(owner.address, silence_start_time);
    owner.task.CancelAll();
    owner.fetches.clear();
  }
}

void BatchFetcher::RecordHit(Read& read, Duration latency) {
  const Chunk& chunk = *read.request.chunk;
  const BlockMask blocks = ToBlockMask(read.request.blocks);
  dependencies_.stats.batched_reads.Add();
  if (read.server_name == nullptr && dependencies_.routing.router().IsOwner(chunk)) {
    read.handle.RecordRead(read.request.blocks);
  }
  if (read.is_prefetch()) {
    std::exchange(read.reservation, nullptr)->pin = read.handle.PinBlocks(blocks);
    dependencies_.transfers.TrackOrigin(chunk.key, read.initial_missing_blocks, read.tier);
    return;
  }
  local_reader_.RecordOrigin(chunk.key, blocks);
  local_reader_.RecordRead(chunk.key, blocks);
  const bool is_data = chunk.kind == ChunkKind::kData;
  if (is_data) {
    dependencies_.stats.delivered_bytes(read.tier).Add(chunk.GetByteCount(read.request.blocks));
    dependencies_.stats.demand_latency.Record(latency);
  }
  if (dependencies_.activity != nullptr) {
    dependencies_.activity->RecordRead(
        clock_.Now(), read.tier,
        read.server_name != nullptr ? *read.server_name : std::string_view(),
        is_data ? CountMaskBytes(blocks) : 0, latency);
  }
}

}  // namespace tidepool
