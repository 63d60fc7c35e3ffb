#include "meta/recovery/content_audit.h"

#include <ranges>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/base64.h"
#include "format/blob_name.h"
#include "format/damage.h"
#include "format/manifest_comparison.h"
#include "meta/records/ownership.h"

namespace tidepool {
namespace {

constexpr size_t kSegmentBatchSize = 256;
constexpr size_t kSegmentConcurrency = 16;
constexpr size_t kChunkConcurrency = 4;
// About 150 MB, for 16 TiB of full segments. Beyond that, a block may be read again.
constexpr size_t kMaxRememberedSegmentCount = size_t{1} << 18;

bool IsImported(const Segment& segment) { return !segment.blob.store.empty(); }

// Reads the blocks that extents reference, and compares them with their checksums. Not thread-safe.
class BlockVerifier {
 public:
  BlockVerifier(ServiceContext& context, VerifiedBlocks& verified_blocks)
      : context_(context), verified_blocks_(verified_blocks) {}

  // Fails if it completes a batch that has a damaged block.
  Task<Status> AddExtent(Extent extent) {
    const Segment& segment = *extent.segment;
    // A restore has changed neither imported objects nor the blobs of this epoch, but the checksum
    // table of an imported object is in a blob.
    if (IsImported(segment) && !segment.checksum_table) co_return {};
    const std::string& blob = IsImported(segment) ? segment.checksum_table->blob : segment.blob.key;
    if (IsOwnAttempt(context_.epoch(), GetBlobAttempt(blob))) co_return {};
    const Hash128 id = GetSegmentStorageId(segment);
    const auto verified = verified_blocks_.find(id);
    const uint64_t end = CountBlocks(extent.segment_offset + extent.length);
    for (uint64_t block = extent.segment_offset / kBlockSize; block < end; ++block) {
      if (verified != verified_blocks_.end() && verified->second[block]) continue;
      if (!batch_.contains(id)) batch_.emplace(id, PendingSegment{segment});
      batch_.at(id).blocks.set(block);
    }
    if (batch_.size() < kSegmentBatchSize) co_return {};
    co_return co_await VerifyBatch();
  }

  Task<Status> VerifyBatch() {
    const auto batch = std::exchange(batch_, {});
    std::vector<const PendingSegment*> segments;
    segments.reserve(batch.size());
    for (const PendingSegment& pending : batch | std::views::values) segments.push_back(&pending);
    const Status status =
        co_await ForEachConcurrently(segments.size(), kSegmentConcurrency, [&](size_t index) {
          return VerifySegment(segments[index]->segment, segments[index]->blocks);
        });
    if (!status) co_return status;
    if (verified_blocks_.size() >= kMaxRememberedSegmentCount) verified_blocks_.clear();
    for (const auto& [id, pending] : batch) verified_blocks_[id] |= pending.blocks;
    co_return {};
  }

 private:
  struct PendingSegment {
    Segment segment;
    SegmentBlocks blocks;
  };

  Task<Status> VerifySegment(const Segment& segment, const SegmentBlocks& blocks) {
    Result<Buffer> table = Buffer();
    if (const std::optional<PageReference>& reference = segment.checksum_table) {
      table =
          co_await ReadVerifiedBytes({.key = reference->blob}, reference->offset, reference->length,
                                     std::bind_front(&PageReference::VerifyBytes, *reference));
    }
    if (!table || IsImported(segment)) co_return DiscardValue(table);
    // Each run of blocks within a chunk, with the position of that chunk.
    std::vector<std::pair<uint32_t, BlockRange>> runs;
    for (uint32_t block = 0; block < CountBlocks(segment.length); ++block) {
      if (!blocks[block]) continue;
      const uint32_t index = block % kBlocksPerChunk;
      if (index == 0 || !blocks[block - 1])
        runs.emplace_back((block - index) * kBlockSize, BlockRange{index, index});
      ++runs.back().second.end;
    }
    const auto verify_run = [&](size_t index) -> Task<Status> {
      const auto [position, run] = runs[index];
      const size_t table_offset = size_t{position / kBytesPerTableBlock} * kBlockSize;
      const ChunkPtr chunk = segment.MakeChunkAt(
          position, segment.checksum_table ? table->span().subspan(table_offset) : ByteView(), {});
      auto verify_blocks = [chunk, run](ByteView bytes) { return chunk->VerifyBlocks(run, bytes); };
      co_return DiscardValue(co_await ReadVerifiedBytes(
          chunk->blob, chunk->offset + run.byte_offset(), chunk->GetByteCount(run), verify_blocks));
    };
    co_return co_await ForEachConcurrently(runs.size(), kChunkConcurrency, verify_run);
  }

  // A mismatch is read again, because the bytes may have been corrupted in transit.
  Task<Result<Buffer>> ReadVerifiedBytes(BlobLocation blob, uint64_t offset, size_t length,
                                         std::function<Status(ByteView)> verify_bytes) {
    const Buffer bytes = Buffer::Allocate(length);
    Status status;
    for (int attempt = 0; attempt < 2; ++attempt) {
      status = co_await context_.source.Read(blob, offset, bytes,
                                             {.scheduling = {.priority = Priority::kPrefetch}});
      if (!status) break;
      auto verify = [bytes, verify_bytes] { return verify_bytes(bytes.span()); };
      status = co_await context_.runtime.RunBlocking(std::move(verify));
      if (status) co_return bytes;
    }
    co_return AddContext(status.error(), std::format("blob {:?}", blob.key));
  }

  ServiceContext& context_;
  VerifiedBlocks& verified_blocks_;
  std::unordered_map<Hash128, PendingSegment> batch_;
};

// Verifies the extents of `version` that any of `others` lacks.
Task<Status> VerifyVersion(ServiceContext& context, BlockVerifier& verifier,
                           const VersionRecord& version,
                           std::span<const VersionRecord* const> others) {
  for (const VersionRecord* other : others) {
    const Status status = co_await VisitUnsharedExtents(
        MakePageLoader(context.source, &context.runtime),
        DecodeBase64(version.manifest_root_base64), DecodeBase64(other->manifest_root_base64),
        std::bind_front(&BlockVerifier::AddExtent, &verifier));
    if (!status) co_return status;
  }
  co_return co_await verifier.VerifyBatch();
}

Task<Status> WaitForSourceOutage(ServiceContext& context) {
  // Short audits send no probes.
  co_await context.runtime.clock().Sleep(context.config.source.retry_timeout);
  co_return std::unexpected(co_await context.source_probe.WaitForOutage());
}

}  // namespace

Task<Result<UnreadableVersions>> FindCorruptVersion(ServiceContext& context, std::string dataset,
                                                    std::span<const VersionRecord* const> used,
                                                    std::span<const VersionRecord* const> deleted,
                                                    VerifiedBlocks& verified_blocks) {
  BlockVerifier verifier(context, verified_blocks);
  // The newest are first, because a collection may free this epoch's versions during a long audit.
  for (size_t index = used.size(); index-- > 0;) {
    const uint64_t number = used[index]->number;
    // Source reads retry until they are cancelled.
    const Status status =
        co_await WhenAny(VerifyVersion(context, verifier, *used[index],
                                       index == 0 ? deleted : used.subspan(index - 1, 1)),
                         WaitForSourceOutage(context));
    if (status) continue;
    if (!IsDamage(status.error())) co_return std::unexpected(status.error());
    co_return co_await ConfirmUnreadableVersions(context, std::move(dataset),
                                                 {{number, status.error().message}});
  }
  co_return UnreadableVersions();
}

}  // namespace tidepool
