#include "client/manifest/manifest_reader.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

#include "base/task_group.h"
#include "format/stripe.h"

namespace tidepool {
namespace {

// The map node, the queue entry and two control blocks of a cached table block.
constexpr size_t kTableBlockOverhead = 192;

// Whole blocks add at most a sixteenth to the average longer read.
constexpr uint32_t kMaxSectorReadSize = 16 * kBlockSize;
// Enough for a cache hit. A read, which may itself be a hit, must not wait for the source to send
// optional checksums. Their owner completes the fetch for later reads.
constexpr Duration kSectorChecksumTimeout = 20ms;

// The result of a thread's last FindCachedExtent(). Consecutive lookups often share an extent: a
// Stat() and its read, or the reads of one stream.
struct RecentExtent {
  uint64_t reader_id = 0;
  std::string key;
  ResolvedExtent resolved;
};

uint64_t GenerateReaderId() {
  static std::atomic<uint64_t> next_id = 1;
  return next_id.fetch_add(1, std::memory_order_relaxed);
}

Hash128 GetTableBlockId(const PageReference& table, uint32_t block) {
  return {.high = ComputeHash64(AsBytes(table.blob), table.offset + (uint64_t{block} * kBlockSize)),
          .low = table.checksums[block]};
}

BlockRange GetAllBlocks(const PageReference& reference) {
  return {0, static_cast<uint32_t>(reference.checksums.size())};
}

// Returns the sectors of `slice`, without their checksums.
SectorRange GetSectors(const ChunkSlice& slice) {
  const auto end = static_cast<uint32_t>(CountSectors(slice.end()) * kSectorSize);
  return {slice.offset / kSectorSize * kSectorSize, end < slice.chunk->length ? end : kChunkSize};
}

// Calls `visit(begin, end)` for the parts of `range` between multiples of `alignment`.
Task<Status> VisitAlignedParts(std::pair<uint64_t, uint64_t> range, uint64_t alignment,
                               size_t concurrency, const auto& visit) {
  const auto [begin, end] = range;
  const uint64_t first_index = begin / alignment;
  const uint64_t part_count = ((end + alignment - 1) / alignment) - first_index;
  if (part_count == 1) return visit(begin, end);
  return ForEachConcurrently(part_count, concurrency, [=, &visit](size_t index) {
    return visit(std::max(begin, (first_index + index) * alignment),
                 std::min(end, (first_index + index + 1) * alignment));
  });
}

Status ResolveSegmentLink(ResolvedExtent& resolved, ManifestPagePtr table) {
  return table->GetLinkedSegment(resolved.extent).transform([&](const Segment* segment) {
    resolved.extent.segment = segment;
    resolved.segment_table = std::move(table);
  });
}

Result<ManifestPagePtr> ParseAndCachePage(ManifestCache& cache, const PageReference& reference,
                                          ByteView bytes) {
  Result<ManifestPagePtr> page = ManifestPage::Parse(reference, bytes);
  if (page) cache.pages.Insert(reference.GetId(), *page, (*page)->GetMemorySize());
  return page;
}

// A missing or short blob is damage. Callers take kNotFound for an absent key, which some replace
// with a default value, and kOutOfRange for the end of an object.
std::unexpected<Error> MakeBlobError(Error error, std::string_view context) {
  if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kOutOfRange)
    error.code = ErrorCode::kMalformedData;
  return AddContext(error, context);
}

}  // namespace

BlockRange ResolvedExtent::FindMissingTableBlocks(uint64_t begin, uint64_t end) const {
  if (!extent.segment->checksum_table) return {};
  const auto get_block = [&](uint64_t offset) {
    return static_cast<uint32_t>((extent.segment_offset + offset - extent.object_offset) /
                                 kBytesPerTableBlock);
  };
  end = std::clamp(end, begin + 1, extent.object_offset + extent.length);
  BlockRange blocks{get_block(begin), get_block(end - 1) + 1};
  while (!blocks.empty() && table_blocks[blocks.begin]) ++blocks.begin;
  while (!blocks.empty() && table_blocks[blocks.end - 1]) --blocks.end;
  return blocks;
}

ChunkSlice ResolvedExtent::GetSlice(uint64_t begin, uint64_t end) const {
  const uint64_t extent_offset = begin - extent.object_offset;
  const uint64_t segment_offset = extent.segment_offset + extent_offset;
  const uint32_t chunk_offset = segment_offset % kChunkSize;
  const auto length =
      std::min<uint64_t>({end - begin, extent.length - extent_offset, kChunkSize - chunk_offset});
  const TableBlockPtr& block = table_blocks[segment_offset / kBytesPerTableBlock];
  return {.chunk = extent.segment->MakeChunkAt(segment_offset, block ? block->span() : ByteView(),
                                               *prototype),
          .offset = chunk_offset,
          .length = static_cast<uint32_t>(length),
          .object_offset = begin,
          .segment = {segment_table ? segment_table : leaf, extent.segment},
          .chunk_position = static_cast<uint32_t>(segment_offset - chunk_offset)};
}

Chunk MakeChunkPrototype(std::string_view dataset, uint64_t version, uint64_t total_bytes) {
  return {.dataset_id = ComputeHash64(AsBytes(dataset)),
          .version = version,
          .dataset_size = total_bytes};
}

ManifestReader::ManifestReader(const DatasetPath& version, ManifestPagePtr root,
                               ManifestCache& cache, MetadataSource source)
    : id_(GenerateReaderId()),
      name_(FormatDatasetPath(version)),
      root_(std::move(root)),
      prototype_(
          MakeChunkPrototype(version.dataset, version.version, root_->summary().totals.byte_count)),
      cache_(cache),
      source_(std::move(source)) {}

ManifestPagePtr ManifestReader::FindCachedPage(const PageReference& reference,
                                               const auto& parse_excerpt) const {
  if (ManifestPagePtr cached = cache_.pages.Find(reference.GetId())) return cached;
  std::optional<Buffer> bytes = ReadSharedBlocks(reference, GetAllBlocks(reference));
  if (!bytes) return nullptr;
  // LoadPage() reports a malformed page.
  if (!cache_.pages.ShouldPromote()) return parse_excerpt(*std::move(bytes)).value_or(nullptr);
  return ParseAndCachePage(cache_, reference, bytes->span()).value_or(nullptr);
}

std::optional<ResolvedExtent> ManifestReader::FindCachedExtent(std::string_view key,
                                                               uint64_t offset) const {
  thread_local RecentExtent recent;
  if (recent.reader_id == id_ && recent.resolved.Contains(offset) && recent.key == key) {
    recent.resolved.prototype = &prototype_;  // This object may have moved.
    return recent.resolved;
  }
  ManifestPagePtr page = root_;
  if (DescendCachedPages(page, {key, offset}) != nullptr) return std::nullopt;
  std::optional<ResolvedExtent> resolved = ResolveInLeaf(std::move(page), {key, offset});
  if (resolved && resolved->extent.segment != nullptr) {
    recent.reader_id = id_;
    recent.key = key;
    recent.resolved = *resolved;
  }
  return resolved;
}

bool ManifestReader::FindCachedChecksums(ResolvedExtent& resolved, uint64_t offset) const {
  if (resolved.extent.segment == nullptr) return false;
  const BlockRange missing = resolved.FindMissingTableBlocks(offset, offset + 1);
  if (missing.empty()) return true;
  TableBlockPtr& block = resolved.table_blocks[missing.begin];
  block = FindCachedTableBlock(*resolved.extent.segment->checksum_table, missing.begin);
  return block != nullptr;
}

bool ManifestReader::IsPrefixKnownAbsent(std::string_view prefix) const {
  ManifestPagePtr page = root_;
  while (page->summary().height > 0) {
    const std::span<const ChildPage> children = page->children();
    const auto child = std::ranges::partition_point(
        children, [&](const ChildPage& entry) { return entry.summary.last_key < prefix; });
    if (child == children.end()) return true;
    if (child->summary.first_key >= prefix) return !child->summary.first_key.starts_with(prefix);
    ManifestPagePtr cached = FindPage(child->reference);
    if (!cached || !cached->VerifySummary(*child)) return false;
    page = std::move(cached);
  }
  const size_t index = page->FindLowerBound(prefix);
  return index == page->extent_count() || !page->GetKey(index).starts_with(prefix);
}

Task<Result<ResolvedExtent>> ManifestReader::FindExtent(std::string_view key, uint64_t offset) {
  ManifestPagePtr page = root_;
  while (const ChildPage* child = DescendCachedPages(page, {key, offset})) {
    Result<ManifestPagePtr> loaded = co_await LoadPage(child->reference);
    if (!loaded) co_return std::unexpected(loaded.error());
    if (const Status status = (*loaded)->VerifySummary(*child); !status) {
      co_return std::unexpected(status.error());
    }
    page = *std::move(loaded);
  }
  if (auto resolved = ResolveInLeaf(std::move(page), {key, offset})) co_return *std::move(resolved);
  co_return MakeError(ErrorCode::kNotFound, "key {:?} does not exist in {}",
                      key.substr(0, kMaxKeyLength), name_);
}

Task<Result<ResolvedExtent>> ManifestReader::FindExtentWithSegment(std::string_view key,
                                                                   uint64_t offset) {
  Result<ResolvedExtent> resolved = co_await FindExtent(key, offset);
  if (!resolved) co_return resolved;
  co_return (co_await LoadSegment(*resolved)).transform([&] { return *std::move(resolved); });
}

Task<Status> ManifestReader::LoadSegment(ResolvedExtent& resolved) {
  if (resolved.extent.link.table == nullptr || resolved.segment_table) co_return {};
  co_return (co_await LoadPage(*resolved.extent.link.table))
      .and_then(std::bind_front(ResolveSegmentLink, std::ref(resolved)));
}

Task<Status> ManifestReader::SeekExtent(std::string_view key, ResolvedExtent& resolved,
                                        uint64_t begin, uint64_t end) {
  if (!resolved.Contains(begin)) {
    Result<ResolvedExtent> found = co_await FindExtent(key, begin);
    if (!found) co_return std::unexpected(found.error());
    resolved = *std::move(found);
  }
  if (!resolved.Contains(begin)) {
    co_return MakeError(ErrorCode::kMalformedData, "key {:?} in {} has no extent at offset {}", key,
                        name_, begin);
  }
  if (Status status = co_await LoadSegment(resolved); !status) co_return status;
  co_return co_await LoadChecksums(resolved, begin, end);
}

Task<Status> ManifestReader::LoadChecksums(ResolvedExtent& resolved, uint64_t begin, uint64_t end) {
  BlockRange missing = resolved.FindMissingTableBlocks(begin, end);
  if (missing.empty()) co_return {};
  const PageReference& table = *resolved.extent.segment->checksum_table;
  for (uint32_t block = missing.begin; block < missing.end; ++block) {
    resolved.table_blocks[block] = FindCachedTableBlock(table, block);
  }
  missing = resolved.FindMissingTableBlocks(begin, end);
  if (missing.empty()) co_return {};
  const Result<Buffer> bytes = co_await ReadBlocks(table, missing);
  if (!bytes) co_return std::unexpected(bytes.error());
  for (uint32_t block = missing.begin; block < missing.end; ++block) {
    const ByteView rest = bytes->span().subspan(size_t{block - missing.begin} * kBlockSize);
    resolved.table_blocks[block] =
        CacheTableBlock(table, block, rest.first(std::min<size_t>(rest.size(), kBlockSize)));
  }
  co_return {};
}

TableBlockPtr ManifestReader::CacheTableBlock(const PageReference& table, uint32_t block,
                                              ByteView bytes) {
  // A copy, so that the cache can free each block by itself.
  auto copy = std::make_shared<const Buffer>(Buffer::Copy(bytes));
  cache_.table_blocks.Insert(GetTableBlockId(table, block), copy,
                             copy->size() + kTableBlockOverhead);
  return copy;
}

// A block of checksums is larger than what one read saves, so the version's tables must stay
// cached.
bool ManifestReader::CanSelectSectors(const ChunkSlice& slice) const {
  return slice.length <= kMaxSectorReadSize && slice.segment->HasSectorChecksums() &&
         CountSectors(prototype_.dataset_size) * sizeof(uint64_t) <=
             cache_.table_blocks.capacity() &&
         GetSectors(slice).HasPartialBlock();
}

bool ManifestReader::ShouldSelectSectors(const ChunkSlice& slice) const {
  return CanSelectSectors(slice) && source_.is_uncached &&
         source_.is_uncached(prototype_.dataset_id);
}

ChunkPtr ManifestReader::DescribeSectors(const ChunkSlice& slice) const {
  if (!CanSelectSectors(slice)) return slice.chunk;
  const auto chunk = std::make_shared<Chunk>(*slice.chunk);
  chunk->sectors = GetSectors(slice);
  return chunk;
}

Task<ChunkPtr> ManifestReader::SelectSectors(Clock& clock, ChunkSlice slice) {
  Chunk chunk = *slice.chunk;
  SectorRange& sectors = chunk.sectors = GetSectors(slice);
  const Result<uint64_t> begin_checksum =
      co_await LoadSectorChecksum(clock, *slice.segment, slice.chunk_position + sectors.begin);
  if (!begin_checksum) co_return slice.chunk;
  const Result<uint64_t> end_checksum =
      co_await LoadSectorChecksum(clock, *slice.segment, slice.chunk_position + sectors.end);
  if (!end_checksum) co_return slice.chunk;
  sectors.begin_checksum = *begin_checksum;
  sectors.end_checksum = *end_checksum;
  co_return std::make_shared<const Chunk>(std::move(chunk));
}

Task<Result<uint64_t>> ManifestReader::LoadSectorChecksum(Clock& clock, const Segment& segment,
                                                          uint32_t position) {
  uint64_t checksum = 0;
  if (position % kBlockSize == 0) co_return checksum;
  const PageReference& table = *segment.checksum_table;
  const uint32_t offset = segment.GetSectorChecksumOffset(position);
  const uint32_t index = offset / kBlockSize;
  TableBlockPtr block = FindCachedTableBlock(table, index);
  if (!block) {
    const Result<Buffer> bytes =
        co_await WithTimeout(clock, kSectorChecksumTimeout, ReadBlocks(table, {index, index + 1}));
    if (!bytes) co_return std::unexpected(bytes.error());
    block = CacheTableBlock(table, index, bytes->span());
  }
  std::memcpy(&checksum, block->data() + (offset % kBlockSize), sizeof(checksum));
  co_return checksum;
}

Task<Result<uint64_t>> ManifestReader::VisitSlices(std::string_view key, uint64_t offset,
                                                   uint64_t length, size_t concurrency,
                                                   SliceVisitor visit) {
  const Result<ResolvedExtent> first = co_await FindExtent(key, offset);
  if (!first) co_return std::unexpected(first.error());
  const Extent& extent = first->extent;
  if (offset > extent.object_size) {
    co_return MakeError(ErrorCode::kOutOfRange,
                        "offset {} is beyond the end of key {:?}, which has {} bytes", offset, key,
                        extent.object_size);
  }
  length = std::min(length, extent.object_size - offset);

  const uint64_t end = offset + length;

  if (concurrency == 1 || length == 0) {
    co_return (co_await VisitSlicesSerially(key, *first, offset, end, visit)).transform([&] {
      return length;
    });
  }

  // Segments are whole multiples of kMaxStripeSize, so the first extent fixes every boundary. The
  // chunks of a stripe start together, which lets their source reads merge.
  const uint64_t begin = extent.segment_offset + offset - extent.object_offset;
  const auto visit_stripe = [&](uint64_t stripe_begin, uint64_t stripe_end) -> Task<Status> {
    ResolvedExtent resolved = *first;
    const Status status = co_await SeekExtent(key, resolved, offset + stripe_begin - begin, end);
    if (!status) co_return status;
    const auto visit_chunk = [&](uint64_t chunk_begin, uint64_t chunk_end) {
      return VisitSlicesSerially(key, resolved, offset + chunk_begin - begin,
                                 offset + chunk_end - begin, visit);
    };
    co_return co_await VisitAlignedParts({stripe_begin, stripe_end}, kChunkSize, concurrency,
                                         visit_chunk);
  };
  const size_t stripe_concurrency = std::max<size_t>(concurrency * kChunkSize / kMaxStripeSize, 1);
  co_return (co_await VisitAlignedParts({begin, begin + length}, kMaxStripeSize, stripe_concurrency,
                                        visit_stripe))
      .transform([&] { return length; });
}

Task<Status> ManifestReader::VisitSlicesSerially(std::string_view key, ResolvedExtent resolved,
                                                 uint64_t begin, uint64_t end,
                                                 const SliceVisitor& visit) {
  while (begin < end) {
    if (Status status = co_await SeekExtent(key, resolved, begin, end); !status) co_return status;
    ChunkSlice slice = resolved.GetSlice(begin, end);
    begin += slice.length;
    if (Status status = co_await visit(std::move(slice)); !status)
      co_return MakeSliceError(status.error(), key);
  }
  co_return {};
}

std::unexpected<Error> ManifestReader::MakeSliceError(Error error, std::string_view key) const {
  return MakeBlobError(std::move(error), std::format("key {:?} of {}", key, name_));
}

Task<Result<ManifestPagePtr>> ManifestReader::LoadPage(PageReference reference) {
  if (auto cached = cache_.pages.Find(reference.GetId())) co_return cached;
  std::optional<Buffer> bytes = ReadSharedBlocks(reference, GetAllBlocks(reference));
  if (!bytes) {
    Result<Buffer> fetched = co_await ReadBlocks(reference, GetAllBlocks(reference));
    if (!fetched) co_return std::unexpected(fetched.error());
    // Concurrent loads share one fetch, and only the first parses the page.
    if (auto cached = cache_.pages.Find(reference.GetId())) co_return cached;
    bytes = *std::move(fetched);
  }
  co_return ParseAndCachePage(cache_, reference, bytes->span());
}

Task<Result<ManifestPagePtr>> ManifestReader::LoadPageOnce(Runtime* runtime,
                                                           PageReference reference) {
  if (auto cached = cache_.pages.Find(reference.GetId())) co_return cached;
  std::optional<Buffer> bytes = ReadSharedBlocks(reference, GetAllBlocks(reference));
  if (!bytes) {
    Result<Buffer> fetched = co_await ReadBlocks(reference, GetAllBlocks(reference));
    if (!fetched) co_return std::unexpected(fetched.error());
    bytes = *std::move(fetched);
  }
  auto parse_page = [reference = std::move(reference), bytes = *std::move(bytes)] {
    return ManifestPage::Parse(reference, bytes.span());
  };
  if (runtime == nullptr) co_return parse_page();
  co_return co_await runtime->RunBlocking(std::move(parse_page));
}

ManifestPagePtr ManifestReader::FindPage(const PageReference& reference) const {
  if (ManifestPagePtr cached = cache_.pages.Find(reference.GetId())) return cached;
  const std::optional<Buffer> bytes = ReadSharedBlocks(reference, GetAllBlocks(reference));
  // LoadPage() reports a malformed page.
  return bytes ? ParseAndCachePage(cache_, reference, bytes->span()).value_or(nullptr) : nullptr;
}

TableBlockPtr ManifestReader::FindCachedTableBlock(const PageReference& table,
                                                   uint32_t block) const {
  const Hash128 id = GetTableBlockId(table, block);
  if (TableBlockPtr cached = cache_.table_blocks.Find(id)) return cached;
  std::optional<Buffer> bytes = ReadSharedBlocks(table, {block, block + 1});
  if (!bytes) return nullptr;
  auto copy = std::make_shared<const Buffer>(*std::move(bytes));
  if (cache_.table_blocks.ShouldPromote()) {
    cache_.table_blocks.Insert(id, copy, copy->size() + kTableBlockOverhead);
  }
  return copy;
}

std::optional<Buffer> ManifestReader::ReadSharedBlocks(const PageReference& reference,
                                                       BlockRange blocks) const {
  const Result<ChunkPtr> chunk = reference.ToChunk(prototype_);
  if (!chunk) return std::nullopt;
  Buffer bytes = Buffer::Allocate((*chunk)->GetByteCount(blocks));
  if (!source_.read_shared(**chunk, blocks.byte_offset(), bytes.span())) return std::nullopt;
  return bytes;
}

Task<Result<Buffer>> ManifestReader::ReadBlocks(const PageReference& reference, BlockRange blocks) {
  Result<ChunkPtr> chunk = reference.ToChunk(prototype_);
  if (!chunk) co_return std::unexpected(chunk.error());
  Buffer bytes = Buffer::Allocate((*chunk)->GetByteCount(blocks));
  const Status status =
      co_await source_.read(*std::move(chunk), blocks.byte_offset(), bytes.span());
  if (!status) co_return MakeBlobError(status.error(), "cannot read the manifest of " + name_);
  co_return bytes;
}

const ChildPage* ManifestReader::DescendCachedPages(ManifestPagePtr& page,
                                                    ManifestPosition position) const {
  while (const ChildPage* child = page->FindChild(position)) {
    ManifestPagePtr cached = FindCachedPage(child->reference, [&](Buffer bytes) {
      return ManifestPage::ParseExcerpt(std::move(bytes), position);
    });
    // Falling heights end the descent even in a malformed manifest.
    if (!cached || cached->summary().height != child->summary.height) return child;
    page = std::move(cached);
  }
  return nullptr;
}

std::optional<ResolvedExtent> ManifestReader::ResolveInLeaf(ManifestPagePtr leaf,
                                                            ManifestPosition position) const {
  const std::optional<Extent> extent = leaf->FindExtent(position);
  if (!extent) return std::nullopt;
  ResolvedExtent resolved{.leaf = std::move(leaf), .extent = *extent, .prototype = &prototype_};
  if (extent->link.table == nullptr) return resolved;
  ManifestPagePtr table = FindCachedPage(*extent->link.table, [&](Buffer bytes) {
    return ManifestPage::ParseSegmentExcerpt(std::move(bytes), extent->link.index);
  });
  // LoadSegment() reports an invalid link.
  if (table) std::ignore = ResolveSegmentLink(resolved, std::move(table));
  return resolved;
}

}  // namespace tidepool
