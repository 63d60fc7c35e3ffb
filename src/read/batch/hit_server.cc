#include "read/batch/hit_server.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "base/serialization.h"

namespace tidepool {
namespace {

// The blocks of a reply are gathered, encrypted and verified within the processor's L2 cache, and
// their buffer stays below malloc's mmap threshold.
constexpr size_t kMaxReplySize = 7 * size_t{kBlockSize};
// Beyond this rate, requesters of a block take the path that redirects them to each other.
constexpr uint32_t kMaxSendCount = 16;
constexpr Duration kSendCountInterval = 250ms;
constexpr size_t kSendCountSlotCount = 4096;
// If flash takes longer, the requester gets a reply that shows that this node is running.
constexpr Duration kFirstReplyDelay = 2ms;
// A requester that has not read its replies by then is paused or cut off.
constexpr Duration kSendTimeout = 10 * kMaxBatchTime;

}  // namespace

// The admitted reads of a batch.
struct HitServer::ReplyQueue {
  struct Hit {
    size_t index = 0;
    ChunkHandle handle;
    BlockRange blocks;
    Tier tier = Tier::kMemory;
  };

  [[nodiscard]] bool empty() const { return sent_count == hits.size(); }

  // Returns a reply with the next hits, if there are any.
  Message PopReply() {
    wire::BatchReplyT reply;
    boost::container::small_vector<Buffer, 8> pieces;
    size_t size = 0;
    for (; !empty(); ++sent_count) {
      const Hit& hit = hits[sent_count];
      size += hit.handle.chunk()->GetByteCount(hit.blocks);
      if (size > kMaxReplySize && !pieces.empty()) break;
      AppendRead(reply, hit.index, hit.tier);
      for (BlockRange rest = hit.blocks; !rest.empty();) {
        rest.begin += CountBlocks(pieces.emplace_back(hit.handle.GetBytes(rest)).size());
      }
    }
    if (pieces.size() == 1) return {Serialize(reply), std::move(pieces.front())};
    Buffer payload = Buffer::Allocate(GetTotalSize({pieces.data(), pieces.size()}));
    for (std::byte* output = payload.data(); const Buffer& piece : pieces) {
      output = std::ranges::copy(piece.span(), output).out;
    }
    return {Serialize(reply), std::move(payload)};
  }

  TimePoint start_time;
  TimePoint deadline = kNoDeadline;
  uint64_t byte_count = 0;
  std::vector<Hit> hits;  // Those that are in memory.
  size_t sent_count = 0;
  Event flash_loaded;
  TaskGroup flash_loads;
};

Task<bool> LoadFlashHit(const ChunkHandle& handle, BlockRange blocks) {
  const auto get_missing_blocks = [&] { return ToBlockMask(blocks) & ~handle.GetPresentBlocks(); };
  for (BlockMask missing = get_missing_blocks(); missing != 0;) {
    if (!co_await handle.LoadFromFlash(PopFirstRun(missing))) break;
  }
  co_return get_missing_blocks() == 0;
}

bool HitServer::CountSend(const BatchedRead& read, TimePoint now) {
  send_counts_.resize(kSendCountSlotCount);
  const uint64_t block_id = read.chunk->key.low + read.blocks.begin;
  SendCount& slot = send_counts_[block_id % kSendCountSlotCount];
  if (slot.block_id != block_id || now >= slot.expiry_time) {
    slot = {block_id, now + kSendCountInterval};
  }
  return ++slot.count <= kMaxSendCount;
}

Task<Status> HitServer::Serve(ServerCall& call) {
  const auto reads = ParseBatchRequest(call.request().header.span(), dependencies_.clock.Now());
  if (!reads) co_return std::unexpected(reads.error());
  co_return co_await WithTimeout(dependencies_.clock, kSendTimeout, SendHits(call, *reads));
}

void HitServer::AdmitRead(ReplyQueue& replies, uint64_t client_id, size_t index,
                          const BatchedRead& read) {
  const BlockMask blocks = ToBlockMask(read.blocks);
  ReplyQueue::Hit hit{index, dependencies_.cache->Open(read.chunk), read.blocks};
  FairQueue::Permit permit;
  if (const BlockMask missing = blocks & ~hit.handle.GetPresentBlocks(); missing != 0) {
    if ((missing & ~hit.handle.GetFlashBlocks()) != 0) return;
    permit = dependencies_.flow.peer_flash_hits.TryAcquire(read.scheduling, CountMaskBytes(blocks));
    if (!permit) return;
    hit.tier = Tier::kFlash;
  }
  if (!CountSend(read, replies.start_time) ||
      !peer_server_.TryStartUpload(client_id, read.chunk->GetByteCount(read.blocks))) {
    return;
  }
  replies.byte_count += CountMaskBytes(blocks);
  replies.deadline = std::min(replies.deadline, read.scheduling.needed_at);
  hit.handle.RecordRead(read.blocks);
  hit.tier = std::max(hit.tier, dependencies_.transfers.TakeOrigin(read.chunk->key, blocks).tier);
  if (!permit) {
    replies.hits.push_back(std::move(hit));
    return;
  }
  replies.flash_loads.Spawn(
      [&replies, hit = std::move(hit), permit = std::move(permit)]() mutable -> Task<> {
        if (co_await LoadFlashHit(hit.handle, hit.blocks)) replies.hits.push_back(std::move(hit));
        if (replies.flash_loads.size() == 1) replies.flash_loaded.Set();
      });
}

Task<Status> HitServer::SendHits(ServerCall& call, std::span<const BatchedRead> reads) {
  ReplyQueue replies{dependencies_.clock.Now()};
  replies.hits.reserve(reads.size());
  for (size_t index = 0; index < reads.size(); ++index) {
    if (unsent_bytes_ + replies.byte_count >= dependencies_.flow.buffer_limit / 4) break;
    AdmitRead(replies, call.GetClientId(), index, reads[index]);
  }
  const ScopedCount unsent(unsent_bytes_, replies.byte_count);
  if (replies.empty() && !replies.flash_loads.empty()) {
    co_await WaitUntil(dependencies_.clock, replies.start_time + kFirstReplyDelay,
                       replies.flash_loaded);
  }
  while (true) {
    Message reply = replies.PopReply();
    dependencies_.stats.peer_sent_bytes.Add(reply.payload.size());
    if (replies.empty() && replies.flash_loads.empty()) {
      co_await call.SendLast(std::move(reply), replies.deadline);
      co_return Status{};
    }
    co_await call.Send(std::move(reply), replies.deadline);
    if (replies.empty()) co_await replies.flash_loads.Join();
  }
}

}  // namespace tidepool
