#include "client/manifest_reader.h"

#include <algorithm>
#include <utility>

#include "base/task_group.h"
#include "format/stripe.h"

namespace tidepool {
namespace {

size_t EstimateMemorySize(const SegmentChunks& chunks) {
  constexpr size_t kAllocationOverhead = 96;
  size_t size = 2 * kAllocationOverhead;
  for (const ChunkPtr& chunk : chunks) {
    size += sizeof(Chunk) + kAllocationOverhead + chunk->blob.store.size() +
            chunk->blob.key.size() + std::span(chunk->checksums).size_bytes();
  }
  return size;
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

// A missing or short blob is damage. Callers take kNotFound for an absent key, which some replace
// with a default value, and kOutOfRange for the end of an object.
std::unexpected<Error> MakeBlobError(Error error, std::string_view context) {
  if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kOutOfRange)
    error.code = ErrorCode::kMalformedData;
  return AddContext(error, context);
}

}  // namespace

ChunkSlice ResolvedExtent::GetSlice(uint64_t begin, uint64_t end) const {
  const uint64_t extent_offset = begin - extent.object_offset;
  const uint64_t segment_offset = extent.segment_offset + extent_offset;
  const uint32_t chunk_offset = segment_offset % kChunkSize;
  const auto length =
      std::min<uint64_t>({end - begin, extent.length - extent_offset, kChunkSize - chunk_offset});
  return {.chunk = (*chunks)[segment_offset / kChunkSize],
          .offset = chunk_offset,
          .length = static_cast<uint32_t>(length),
          .object_offset = begin};
}

Chunk MakeChunkPrototype(std::string_view dataset, uint64_t version, uint64_t total_bytes) {
  return {.dataset_id = ComputeHash64(AsBytes(dataset)),
          .version = version,
          .dataset_size = total_bytes};
}

ManifestReader::ManifestReader(const DatasetPath& version, ManifestPagePtr root,
                               ManifestCache& cache, ChunkReader read_chunk)
    : name_(FormatDatasetPath(version)),
      root_(std::move(root)),
      prototype_(
          MakeChunkPrototype(version.dataset, version.version, root_->summary().totals.byte_count)),
      cache_(cache),
      read_chunk_(std::move(read_chunk)) {}

std::optional<ResolvedExtent> ManifestReader::FindCachedExtent(std::string_view key,
                                                               uint64_t offset) const {
  ManifestPagePtr page = root_;
  if (DescendCachedPages(page, {key, offset}) != nullptr) return std::nullopt;
  return ResolveInLeaf(std::move(page), {key, offset});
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
  if (!resolved || resolved->extent.link.table == nullptr || resolved->segment_table)
    co_return resolved;
  co_return (co_await LoadPage(*resolved->extent.link.table))
      .and_then(std::bind_front(ResolveSegmentLink, std::ref(*resolved)))
      .transform([&] { return *std::move(resolved); });
}

Task<Result<ResolvedExtent>> ManifestReader::LoadExtent(std::string_view key, uint64_t offset) {
  Result<ResolvedExtent> resolved = co_await FindExtentWithSegment(key, offset);
  if (!resolved) co_return resolved;
  if (!resolved->Contains(offset)) {
    co_return MakeError(ErrorCode::kMalformedData, "key {:?} in {} has no extent at offset {}", key,
                        name_, offset);
  }
  if (!resolved->chunks) {
    auto chunks = co_await LoadChunks(*resolved->extent.segment);
    if (!chunks) co_return std::unexpected(chunks.error());
    resolved->chunks = *std::move(chunks);
  }
  co_return resolved;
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

  if (concurrency == 1) {
    co_return (co_await VisitSlicesSerially(key, offset, offset + length, visit)).transform([&] {
      return length;
    });
  }

  // Segments are whole multiples of kMaxStripeSize, so the first extent fixes every boundary. The
  // chunks of a stripe start together, which lets their source reads merge.
  const uint64_t begin = extent.segment_offset + offset - extent.object_offset;
  const auto visit_chunk = [&](uint64_t chunk_begin, uint64_t chunk_end) {
    return VisitSlicesSerially(key, offset + chunk_begin - begin, offset + chunk_end - begin,
                               visit);
  };
  const auto visit_stripe = [&](uint64_t stripe_begin, uint64_t stripe_end) {
    return VisitAlignedParts({stripe_begin, stripe_end}, kChunkSize, concurrency, visit_chunk);
  };
  const size_t stripe_concurrency = std::max<size_t>(concurrency * kChunkSize / kMaxStripeSize, 1);
  co_return (co_await VisitAlignedParts({begin, begin + length}, kMaxStripeSize, stripe_concurrency,
                                        visit_stripe))
      .transform([&] { return length; });
}

Task<Status> ManifestReader::VisitSlicesSerially(std::string_view key, uint64_t begin, uint64_t end,
                                                 const SliceVisitor& visit) {
  while (begin < end) {
    const Result<ResolvedExtent> resolved = co_await LoadExtent(key, begin);
    if (!resolved) co_return std::unexpected(resolved.error());
    ChunkSlice slice = resolved->GetSlice(begin, end);
    begin += slice.length;
    if (Status status = co_await visit(std::move(slice)); !status)
      co_return MakeBlobError(status.error(), std::format("key {:?} of {}", key, name_));
  }
  co_return {};
}

Task<Result<ManifestPagePtr>> ManifestReader::LoadPage(PageReference reference) {
  if (auto cached = cache_.pages.Find(reference.GetId())) co_return cached;
  const Result<Buffer> bytes = co_await ReadPageBytes(reference);
  if (!bytes) co_return std::unexpected(bytes.error());
  // Concurrent loads share one fetch, and only the first parses the page.
  if (auto cached = cache_.pages.Find(reference.GetId())) co_return cached;
  Result<ManifestPagePtr> page = ManifestPage::Parse(reference, bytes->span());
  if (page) cache_.pages.Insert(reference.GetId(), *page, (*page)->GetMemorySize());
  co_return page;
}

Task<Result<std::shared_ptr<const SegmentChunks>>> ManifestReader::LoadChunks(
    const Segment& segment) {
  const Hash128 id = GetSegmentCacheId(segment);
  Result<Buffer> table;
  if (const std::optional<PageReference>& reference = segment.checksum_table) {
    table = co_await ReadPageBytes(*reference);
    if (auto cached = cache_.segments.Find(id)) co_return cached;
    const Status status =
        table.and_then([&](const Buffer& bytes) { return reference->VerifyBytes(bytes.span()); });
    if (!status) co_return std::unexpected(status.error());
  }
  co_return segment.MakeChunks(table->span(), prototype_).transform([&](SegmentChunks chunks) {
    auto shared = std::make_shared<const SegmentChunks>(std::move(chunks));
    cache_.segments.Insert(id, shared, EstimateMemorySize(*shared));
    return shared;
  });
}

Task<Result<Buffer>> ManifestReader::ReadPageBytes(const PageReference& reference) {
  Result<ChunkPtr> chunk = reference.ToChunk(prototype_);
  if (!chunk) co_return std::unexpected(chunk.error());
  Buffer bytes = Buffer::Allocate(reference.length);
  const Status status = co_await read_chunk_(*std::move(chunk), bytes.span());
  if (!status) co_return MakeBlobError(status.error(), "cannot read the manifest of " + name_);
  co_return bytes;
}

const ChildPage* ManifestReader::DescendCachedPages(ManifestPagePtr& page,
                                                    ManifestPosition position) const {
  while (const ChildPage* child = page->FindChild(position)) {
    ManifestPagePtr cached = cache_.pages.Find(child->reference.GetId());
    if (!cached) return child;
    page = std::move(cached);
  }
  return nullptr;
}

std::optional<ResolvedExtent> ManifestReader::ResolveInLeaf(ManifestPagePtr leaf,
                                                            ManifestPosition position) const {
  const std::optional<Extent> extent = leaf->FindExtent(position);
  if (!extent) return std::nullopt;
  ResolvedExtent resolved{.leaf = std::move(leaf), .extent = *extent};
  if (const PageReference* reference = extent->link.table) {
    // FindExtentWithSegment() reports an invalid link.
    if (ManifestPagePtr table = cache_.pages.Find(reference->GetId())) {
      std::ignore = ResolveSegmentLink(resolved, std::move(table));
    }
  }
  if (resolved.extent.segment != nullptr && resolved.Contains(position.second)) {
    resolved.chunks = cache_.segments.Find(GetSegmentCacheId(*resolved.extent.segment));
  }
  return resolved;
}

Hash128 ManifestReader::GetSegmentCacheId(const Segment& segment) const {
  // Versions share segments, but their chunks carry different eviction inputs.
  Hash128 id = segment.GetId();
  id.low ^= MixBits(prototype_.dataset_id + prototype_.version);
  return id;
}

}  // namespace tidepool
