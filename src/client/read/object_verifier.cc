#include "client/read/object_verifier.h"

#include <algorithm>
#include <bit>
#include <map>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "base/buffer_pool.h"
#include "base/log.h"
#include "base/sync.h"
#include "cache/block_mask.h"
#include "client/read/shard_range.h"

namespace tidepool {
namespace {

// One forbidden object must not hide the damage of others. But wrong credentials refuse all of
// them, and each refusal waits for their reload, so the verification ends after this many objects.
constexpr size_t kMaxRefusedObjectCount = 4;
// A smaller read costs less than its thread switches.
constexpr size_t kMinBulkReadSize = 256 << 10;

bool MayContainListedKeys(const PageSummary& page, const ListOptions& options) {
  return page.last_key > options.start_after && page.last_key >= options.prefix &&
         page.first_key.substr(0, options.prefix.size()) <= options.prefix;
}

void AppendLeafObjects(const ManifestPage& page, const ListOptions& options, ListPage& listing) {
  for (size_t index = 0; index < page.extent_count(); ++index) {
    const std::string_view key = page.GetKey(index);
    const Extent extent = page.GetExtent(index);
    if (extent.object_offset == 0 && key > options.start_after && key.starts_with(options.prefix))
      listing.objects.push_back({.key = std::string(key), .size = extent.object_size});
  }
}

class ObjectVerifier {
 public:
  ObjectVerifier(const ClientContext& context, SchedulingParameters scheduling,
                 DamageReport& report)
      : context_(context), scheduling_(scheduling), report_(report) {}

  Task<Status> VerifySlices(const std::vector<ObjectSlice>& slices) {
    if (slices.size() == 1 && refused_keys_.contains(slices.front().key)) co_return {};
    if (Status status = co_await VerifySectorChecksums(slices); !status) co_return status;
    const ChunkPtr& chunk = slices.front().chunk;
    if (slices.front().length == chunk->length) {
      const Status status = co_await ReadBlocks(chunk, chunk->all_blocks());
      co_return status ? status : RecordDamage(slices.front().key, status.error());
    }
    PackedChunk& packed = packed_chunks_[chunk->key];
    const Permit permit = co_await packed.mutex.Acquire();
    BlockMask blocks = 0;
    for (const ObjectSlice& slice : slices) blocks |= ToBlockMask(slice.blocks());
    blocks &= ~packed.intact_blocks;
    if (blocks == 0) co_return {};
    // One request includes the gaps, which later pages of the listing probably need.
    const BlockRange range{GetFirstRun(blocks).begin,
                           static_cast<uint32_t>(std::bit_width(blocks))};
    if (!co_await ReadBlocks(chunk, range)) co_return co_await FindDamagedSlices(slices);
    packed.intact_blocks |= ToBlockMask(range);
    co_return {};
  }

  Status RecordDamage(const std::string& key, const Error& error) {
    if (error.IsRetryable() || error.code == ErrorCode::kCancelled) return std::unexpected(error);
    if (!IsDamage(error)) {
      if (first_refusal_)
        first_refusal_ = AddContext(error, std::format("cannot verify {:?}", key));
      refused_keys_.insert(key);
      if (!HasReachedRefusalLimit()) return {};
      return AddContext(first_refusal_.error(),
                        std::format("stopped after {} refused objects", kMaxRefusedObjectCount));
    }
    if (!damaged_key_hashes_.insert(ComputeHash128(AsBytes(key))).second) return {};
    AddToReport(key, error, 1);
    return {};
  }

  // Like `objects.list`, but reports and omits the objects of damaged manifest pages.
  Task<Result<ListPage>> ListIntactPages(const ObjectSet& objects, ListOptions options) {
    Result<ListPage> page = co_await objects.list(options);
    if (page || !IsDamage(page.error()) || objects.match == KeyMatch::kExact) co_return page;
    const Status status =
        co_await ListSubtree(objects.manifest, objects.manifest.root(), options, page.emplace());
    co_return status.and_then([&] { return std::move(page); });
  }

  Task<Result<ListPage>> ListRange(const ObjectSet& objects, ShardRange range,
                                   ListOptions options) {
    options.start_after = std::max(options.start_after, range.start_after);
    Result<ListPage> page = co_await ListIntactPages(objects, std::move(options));
    const auto is_after_range = [&](const ObjectInfo& object) {
      return range.last_key && object.key > *range.last_key;
    };
    if (page && std::erase_if(page->objects, is_after_range) > 0) page->next_start_after.reset();
    co_return page;
  }

  // The first permanent error that is no evidence of damage.
  [[nodiscard]] const Status& first_refusal() const { return first_refusal_; }
  [[nodiscard]] bool HasReachedRefusalLimit() const {
    return refused_keys_.size() >= kMaxRefusedObjectCount;
  }

 private:
  struct PackedChunk {
    BlockMask intact_blocks = 0;
    Semaphore mutex{1};
  };

  void AddToReport(const std::string& key, const Error& error, uint64_t object_count) {
    report_.damaged_count += object_count;
    report_.errors.emplace(key, error);
    if (report_.errors.size() > DamageReport::kMaxErrorCount) {
      report_.errors.erase(std::prev(report_.errors.end()));
    }
  }

  Status RecordDamagedPage(const PageSummary& page, const Error& error) {
    if (!IsDamage(error)) return std::unexpected(error);
    // A page that only continues an object is reported with that object.
    const uint64_t object_count = page.totals.object_count;
    if (object_count == 0 || !damaged_page_keys_.insert(page.last_key).second) return {};
    const std::string context =
        std::format("the manifest page of {} objects from {:?} to {:?} is damaged", object_count,
                    page.first_key, page.last_key);
    // Unlike its first key, the last one starts in this page.
    AddToReport(page.last_key, AddContext(error, context).error(), object_count);
    return {};
  }

  // Appends whole leaves to `listing`, until it has `options.limit` objects.
  Task<Status> ListSubtree(ManifestReader& manifest, ManifestPagePtr page,
                           const ListOptions& options, ListPage& listing) {
    AppendLeafObjects(*page, options, listing);
    for (const ChildPage& child : page->children()) {
      if (!MayContainListedKeys(child.summary, options)) continue;
      if (listing.objects.size() >= options.limit) {
        listing.next_start_after = listing.objects.back().key;
        break;
      }
      const Result<ManifestPagePtr> loaded = co_await manifest.LoadPage(child.reference);
      Status status = loaded.and_then(
          [&](const ManifestPagePtr& value) { return value->VerifySummary(child); });
      if (status) {
        status = co_await ListSubtree(manifest, *loaded, options, listing);
      } else {
        status = RecordDamagedPage(child.summary, status.error());
      }
      if (!status) co_return status;
    }
    co_return {};
  }

  // The engine runs on one thread. It reads again what is not intact, and names the cause.
  Task<Status> ReadBlocks(ChunkPtr chunk, BlockRange blocks) {
    const size_t size = chunk->GetByteCount(blocks);
    const bool is_large = size >= kMinBulkReadSize;
    const Buffer bytes = is_large ? buffers_.Allocate(size) : Buffer::Allocate(size);
    if (is_large && context_.config.bypasses_caches) {
      if (co_await VerifyOnOtherThreads(chunk, blocks, bytes)) co_return {};
    }
    co_return co_await context_.engine.Read(std::move(chunk), blocks.byte_offset(), bytes.span(),
                                            scheduling_);
  }

  Task<Status> VerifyOnOtherThreads(ChunkPtr chunk, BlockRange blocks, Buffer bytes) {
    SourceReadOptions options{.scheduling = scheduling_};
    options.scheduling.is_bulk = true;
    const Status status = co_await context_.source.Read(
        chunk->blob, chunk->offset + blocks.byte_offset(), bytes, std::move(options));
    if (!status) co_return status;
    auto verify_blocks = [=] { return chunk->VerifyBlocks(blocks, bytes.span()); };
    co_return co_await context_.runtime.RunBlocking(std::move(verify_blocks));
  }

  // Reads of whole blocks load only the first part of a checksum table.
  Task<Status> VerifySectorChecksums(const std::vector<ObjectSlice>& slices) {
    const Segment& segment = *slices.front().segment;
    if (!segment.HasSectorChecksums() || !verified_segments_.insert(segment.GetId()).second)
      co_return {};
    const Result<ChunkPtr> table = segment.checksum_table->ToChunk({});
    Status status = DiscardValue(table);
    if (table) status = co_await ReadBlocks(*table, (*table)->all_blocks());
    co_return status ? status : RecordDamage(slices.front().key, status.error());
  }

  Task<Status> FindDamagedSlices(const std::vector<ObjectSlice>& slices) {
    std::map<BlockMask, Status> results;
    for (const ObjectSlice& slice : slices) {
      const auto [entry, is_new] = results.try_emplace(ToBlockMask(slice.blocks()));
      if (is_new) entry->second = co_await ReadBlocks(slice.chunk, slice.blocks());
      if (entry->second) continue;
      if (Status status = RecordDamage(slice.key, entry->second.error()); !status) co_return status;
    }
    co_return {};
  }

  const ClientContext& context_;
  BufferPool buffers_;
  SchedulingParameters scheduling_;
  DamageReport& report_;
  Status first_refusal_;
  std::unordered_set<std::string> refused_keys_;
  std::unordered_map<ChunkKey, PackedChunk> packed_chunks_;
  std::unordered_set<Hash128> verified_segments_;
  std::unordered_set<Hash128> damaged_key_hashes_;
  std::unordered_set<std::string> damaged_page_keys_;
};

}  // namespace

Task<Result<ListPage>> ListIntactObjects(const ClientContext& context, ObjectSet objects,
                                         ListOptions options, DamageReport& report) {
  ObjectVerifier verifier(context, {}, report);
  co_return co_await verifier.ListIntactPages(objects, std::move(options));
}

Task<Status> VerifyObjects(const ClientContext& context, ObjectSet objects, KeyShard shard,
                           SchedulingParameters scheduling, DamageReport& report,
                           ProgressCounters& progress) {
  const Result<ShardRange> range = co_await FindShardRange(objects.manifest, objects.key, shard);
  if (!range) co_return DiscardValue(range);
  const bool is_exact = objects.match == KeyMatch::kExact;
  if (is_exact && shard.index > 0) co_return {};
  scheduling.priority = Priority::kPrefetch;  // No training step waits for these bytes.
  ObjectVerifier verifier(context, scheduling, report);
  ObjectSet listed_objects = objects;
  listed_objects.list = std::bind_front(&ObjectVerifier::ListRange, &verifier, std::cref(objects),
                                        is_exact ? ShardRange() : *range);
  const Status status =
      co_await ForEachChunk(std::move(listed_objects), progress,
                            std::bind_front(&ObjectVerifier::VerifySlices, &verifier),
                            std::bind_front(&ObjectVerifier::RecordDamage, &verifier));
  const Status& refusal = verifier.first_refusal();
  if (refusal || (!status && !verifier.HasReachedRefusalLimit())) co_return status;
  const Error& error = status ? refusal.error() : status.error();
  if (report.damaged_count == 0) co_return std::unexpected(error);
  LogWarning("further objects may be damaged", {{"error", error.message}});
  co_return {};
}

}  // namespace tidepool
