#include "read/batch/read_batcher.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "read/batch/batch_timer.h"
#include "read/routing/routing.h"
#include "read/stall/stall_detector.h"

namespace tidepool {
namespace {

// The window of a shard, in blocks, keeps the latency of a batch well below kMaxBatchTime.
constexpr uint64_t kMinWindowSize = 16;
constexpr uint64_t kInitialWindowSize = 64;
constexpr uint64_t kMaxWindowSize = 512;
constexpr Duration kGrowthLatency = kMaxBatchTime / 4;
constexpr Duration kShrinkLatency = kMaxBatchTime / 2;
static_assert(kMaxWindowSize <= kMaxBatchReadCount);

constexpr Duration kSilenceTimeout = 4 * kBatchStatusInterval;

// A miss costs one more exchange with the owner, which is about a quarter of what a hit saves.
constexpr float kMinHitRatio = 0.25F;
constexpr float kHitRatioGain = 1.0F / 32;
// Below that ratio, one in so many reads still measures it.
constexpr uint32_t kProbeInterval = 16;
// Among mostly large reads, batches save little. Those reads' queues would also shrink the window,
// so the small pieces of a due step would arrive after the large ones of later steps.
constexpr float kMinSmallShare = 0.5F;
constexpr size_t kMaxHitRatioCount = 1024;

}  // namespace

ReadBatcher::HitRatio& ReadBatcher::GetHitRatio(const Chunk& chunk) {
  if (hit_ratios_.size() > kMaxHitRatioCount) hit_ratios_.clear();
  return hit_ratios_[chunk.dataset_id + (uint64_t{std::to_underlying(chunk.kind)} << 63)];
}

bool ReadBatcher::ShouldBatch(const Chunk& chunk, BlockRange blocks) {
  const bool is_small = !blocks.empty() && blocks.size() <= kMaxBatchedBlockCount;
  HitRatio& ratio = GetHitRatio(chunk);
  ratio.small_share += kHitRatioGain * ((is_small ? 1.0F : 0.0F) - ratio.small_share);
  if (!is_small || ratio.small_share < kMinSmallShare) return false;
  return ratio.value >= kMinHitRatio || ++ratio.skip_count % kProbeInterval == 0;
}

Task<std::optional<ReadBatcher::Hit>> ReadBatcher::FetchBlocks(const BatchedRead& read) {
  const Address* address = dependencies_.routing.router().FindHostNodeAddress(*read.chunk);
  if (address == nullptr || !dependencies_.stalls.AcceptsBatch(*address)) co_return std::nullopt;
  const auto [entry, is_new] = queues_.try_emplace(*address);
  ShardQueue& queue = entry->second;
  if (is_new) {
    queue.address = *address;
    queue.window_size = kInitialWindowSize;
  }
  WaitingRead waiting(read);
  waiting.queued_size.emplace(queue.queued_size, read.blocks.size());
  // Other reads wait for metadata. It keeps its order, so the first step's does not go last.
  const auto is_data = [](const WaitingRead& other) {
    return other.read.chunk->kind != ChunkKind::kMetadata;
  };
  queue.reads.insert(
      is_data(waiting) ? queue.reads.end() : std::ranges::find_if(queue.reads, is_data), waiting);
  ScheduleSend(queue);
  co_await waiting.waiter;
  co_return std::move(waiting.hit);
}

// A batch is at least half as large as those in progress, so batches grow with the rate of reads,
// and a single read waits for none.
void ReadBatcher::ScheduleSend(ShardQueue& queue) {
  const uint64_t size = std::min(queue.queued_size, queue.window_size / 2);
  if (queue.is_send_scheduled || size == 0 || 2 * size < queue.sent_size ||
      queue.sent_size + size > queue.window_size) {
    return;
  }
  queue.is_send_scheduled = true;
  batches_.Spawn(SendBatch(queue));
}

Task<> ReadBatcher::SendBatch(ShardQueue& queue) {
  queue.is_send_scheduled = false;
  const TimePoint start_time = dependencies_.clock.Now();
  IntrusiveList<WaitingRead> reads;
  size_t read_count = 0;
  uint64_t size = 0;
  const uint64_t max_size = std::min(queue.queued_size, queue.window_size / 2);
  BatchRequestBuilder request(max_size);
  while (!queue.reads.empty() && size + queue.reads.front().read.blocks.size() <= max_size) {
    reads.splice(reads.end(), queue.reads, queue.reads.begin());
    const auto& [chunk, blocks, scheduling, is_early] = reads.back().read;
    reads.back().queued_size.reset();
    reads.back().index = read_count++;
    size += blocks.size();
    request.AddRead(*chunk, blocks, scheduling, start_time, is_early);
  }
  if (read_count == 0) co_return;
  queue.sent_size += size;
  ScheduleSend(queue);
  const auto call = std::make_shared<ClientCall>(
      dependencies_.rpc.StartCall(queue.address, kFetchBatchMethod, {request.Finish()}));
  const auto reply = co_await ReceiveResult(queue.address, *call, read_count);
  queue.sent_size -= size;

  const Duration latency = dependencies_.clock.Now() - start_time;
  if (latency < kGrowthLatency) {
    queue.window_size = std::min(queue.window_size + size, kMaxWindowSize);
  } else if (latency > kShrinkLatency) {
    queue.window_size -= std::min(size, queue.window_size - kMinWindowSize);
  }
  std::vector<std::optional<Tier>> tiers(read_count);
  if (reply) {
    for (const auto [index, tier] : std::views::zip(reply->indexes, reply->tiers)) {
      tiers[index] = static_cast<Tier>(tier);
    }
    for (WaitingRead& waiting : reads) {
      if (const std::optional<Tier> tier = tiers[waiting.index]) waiting.hit = {*tier, call};
      if (!waiting.hit && reply->lacks_space) continue;
      HitRatio& ratio = GetHitRatio(*waiting.read.chunk);
      ratio.value += kHitRatioGain * ((waiting.hit ? 1.0F : 0.0F) - ratio.value);
    }
    dependencies_.stalls.EarnHedgeBudget(size * kBlockSize);
  } else {
    reads.splice(reads.end(), queue.reads);
  }
  for (WaitingRead& waiting : reads) {
    waiting.queued_size.reset();
    waiting.waiter.Wake();
  }
  ScheduleSend(queue);
}

Task<std::optional<wire::BatchReplyT>> ReadBatcher::ReceiveResult(const Address& address,
                                                                  ClientCall& call,
                                                                  size_t read_count) {
  Clock& clock = dependencies_.clock;
  StallDetector& stalls = dependencies_.stalls;
  const TimePoint start_time = clock.Now();
  std::optional<wire::BatchReplyT> result;
  Event done;
  TaskGroup receiver;
  receiver.Spawn([&]() -> Task<> {
    for (bool is_first = true; !result; is_first = false) {
      const std::optional<Message> message = (co_await call.Receive()).value_or(std::nullopt);
      if (!message) break;
      Result<wire::BatchReplyT> reply = ParseBatchReply(message->header.span(), read_count);
      if (!reply) break;
      if (is_first) stalls.RecordFirstReply(LatencyClass::kHostNode, start_time);
      if (!reply->is_status) result = *std::move(reply);
    }
    done.Set();
  });
  for (BatchTimer timer(clock); !co_await timer.WaitForInterval(done);) {
    const TimePoint silence_start_time =
        timer.GetSilenceStartTime(dependencies_.rpc.GetProgress(address));
    const Duration timeout = std::clamp(stalls.GetNormalLatency(LatencyClass::kHostNode),
                                        kSilenceTimeout, kMaxBatchTime);
    const bool is_silent = clock.Now() - silence_start_time >= timeout;
    if (!is_silent && timer.GetElapsedTime() < 2 * kMaxBatchTime) continue;
    stalls.batch_failures().RecordFailure(address, is_silent ? silence_start_time : kNever);
    co_return std::nullopt;
  }
  if (result) {
    stalls.batch_failures().RecordSuccess(address);
  } else {
    stalls.batch_failures().RecordFailure(address);
  }
  co_return result;
}

}  // namespace tidepool
