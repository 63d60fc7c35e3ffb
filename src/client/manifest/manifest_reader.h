#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "client/manifest/manifest_cache.h"
#include "format/manifest_page.h"
#include "io/clock.h"
#include "io/runtime.h"
#include "tidepool/dataset_path.h"
#include "tidepool/version.h"

namespace tidepool {

// A non-empty range of an object that lies in one chunk.
struct ChunkSlice {
  ChunkPtr chunk;
  uint32_t offset = 0;  // In the chunk.
  uint32_t length = 0;
  uint64_t object_offset = 0;
  std::shared_ptr<const Segment> segment;
  uint32_t chunk_position = 0;  // In the segment.

  [[nodiscard]] uint32_t end() const { return offset + length; }
  [[nodiscard]] BlockRange blocks() const {
    return {offset / kBlockSize, static_cast<uint32_t>(CountBlocks(end()))};
  }
};

// An extent together with the metadata that it points into. Its ManifestReader must outlive it.
struct ResolvedExtent {
  ManifestPagePtr leaf;  // This page and the next may be excerpts.
  ManifestPagePtr segment_table;
  Extent extent;  // With a link, its segment is null until `segment_table` is loaded.
  // The blocks of the segment's checksum table. Each is null until it is loaded.
  std::array<TableBlockPtr, kMaxSegmentSize / kBytesPerTableBlock> table_blocks;
  const Chunk* prototype = nullptr;

  [[nodiscard]] bool Contains(uint64_t offset) const {
    return offset - extent.object_offset < extent.length;
  }
  [[nodiscard]] bool IsPacked() const {
    return extent.segment != nullptr && extent.length < extent.segment->length;
  }
  // Returns an extent that presents the whole segment as one object.
  [[nodiscard]] ResolvedExtent GetWholeSegment() const {
    const uint32_t size = extent.segment->length;
    ResolvedExtent whole = *this;
    whole.extent = {.object_size = size, .length = size, .segment = extent.segment};
    return whole;
  }
  // Returns the table blocks from the first to the last that is not loaded and holds checksums of
  // the object's range [begin, end). The extent must contain `begin`, and have its segment.
  [[nodiscard]] BlockRange FindMissingTableBlocks(uint64_t begin, uint64_t end) const;
  // Returns the first slice of the object's range [begin, end). The checksum of the byte at `begin`
  // must be loaded.
  [[nodiscard]] ChunkSlice GetSlice(uint64_t begin, uint64_t end) const;
};

// How a ManifestReader obtains verified bytes of metadata chunks. Both functions fill the buffer
// from an offset in the chunk.
struct MetadataSource {
  std::function<Task<Status>(ChunkPtr, uint32_t, MutableByteView)> read;
  // Returns false unless the host node's memory has the bytes. Thread-safe.
  std::function<bool(const Chunk&, uint32_t, MutableByteView)> read_shared;
  // Returns whether the caches decline some data of the dataset with this id. Optional.
  std::function<bool(uint64_t)> is_uncached;
};

// Returns a chunk that holds only the eviction inputs of a version.
Chunk MakeChunkPrototype(std::string_view dataset, uint64_t version, uint64_t total_bytes);

// Maps the keys and ranges of one version to chunks, loading pages and checksum tables on demand.
class ManifestReader {
 public:
  using SliceVisitor = std::function<Task<Status>(ChunkSlice)>;

  ManifestReader(const DatasetPath& version, ManifestPagePtr root, ManifestCache& cache,
                 MetadataSource source);

  // "Cached" means in private memory or in the host node's shared memory.
  // Returns the key's last extent that starts at or before `offset`, with its segment if that is
  // cached. Returns nullopt if the key is absent or a page is not cached. Thread-safe.
  [[nodiscard]] std::optional<ResolvedExtent> FindCachedExtent(std::string_view key,
                                                               uint64_t offset) const;
  // Adds the checksums that GetSlice(offset, ...) needs to `resolved`, which must contain `offset`.
  // Returns false if they or the segment are not cached. Thread-safe.
  bool FindCachedChecksums(ResolvedExtent& resolved, uint64_t offset) const;
  // Returns whether cached pages show that no key starts with `prefix`. Thread-safe.
  [[nodiscard]] bool IsPrefixKnownAbsent(std::string_view prefix) const;
  // Like FindCachedExtent, but loads pages. An absent key is kNotFound.
  Task<Result<ResolvedExtent>> FindExtent(std::string_view key, uint64_t offset);
  // Like FindExtent, but also loads the segment table that the extent links to.
  Task<Result<ResolvedExtent>> FindExtentWithSegment(std::string_view key, uint64_t offset);
  // Makes `resolved` the extent that contains `begin`, which must be inside the object, with the
  // checksums of its part of [begin, end). On entry it is empty or any extent of `key`.
  Task<Status> SeekExtent(std::string_view key, ResolvedExtent& resolved, uint64_t begin,
                          uint64_t end);

  // Visits the slices of a range, in order and up to `concurrency` at a time. Returns the range's
  // length after clamping it to the object.
  Task<Result<uint64_t>> VisitSlices(std::string_view key, uint64_t offset, uint64_t length,
                                     size_t concurrency, SliceVisitor visit);

  // Returns the chunk of `slice` with the bounds of the sectors that its read could select. They
  // have no checksums, so it serves only to announce the read.
  [[nodiscard]] ChunkPtr DescribeSectors(const ChunkSlice& slice) const;
  // Returns whether reading only the sectors of `slice` is worth loading their checksums.
  [[nodiscard]] bool ShouldSelectSectors(const ChunkSlice& slice) const;
  // Returns the chunk of such a slice with its `sectors` set, or unchanged if their checksums do
  // not arrive promptly.
  Task<ChunkPtr> SelectSectors(Clock& clock, ChunkSlice slice);

  // Converts the error of reading a slice of `key` to the error that VisitSlices returns.
  [[nodiscard]] std::unexpected<Error> MakeSliceError(Error error, std::string_view key) const;

  [[nodiscard]] const ManifestPagePtr& root() const { return root_; }
  Task<Result<ManifestPagePtr>> LoadPage(PageReference reference);
  // Like LoadPage, but adds nothing to private memory. It suits a scan, whose pages the worker
  // threads of `runtime` verify and decode if that is not null.
  Task<Result<ManifestPagePtr>> LoadPageOnce(Runtime* runtime, PageReference reference);
  // Returns the whole page if it is cached, and otherwise null. Thread-safe.
  [[nodiscard]] ManifestPagePtr FindPage(const PageReference& reference) const;

 private:
  // Moves `page` down through cached pages, and returns the child to load next, if any.
  const ChildPage* DescendCachedPages(ManifestPagePtr& page, ManifestPosition position) const;
  [[nodiscard]] std::optional<ResolvedExtent> ResolveInLeaf(ManifestPagePtr leaf,
                                                            ManifestPosition position) const;
  // Returns null, the page, or the excerpt from `parse_excerpt(bytes)`.
  [[nodiscard]] ManifestPagePtr FindCachedPage(const PageReference& reference,
                                               const auto& parse_excerpt) const;
  [[nodiscard]] TableBlockPtr FindCachedTableBlock(const PageReference& table,
                                                   uint32_t block) const;
  [[nodiscard]] std::optional<Buffer> ReadSharedBlocks(const PageReference& reference,
                                                       BlockRange blocks) const;
  Task<Result<Buffer>> ReadBlocks(const PageReference& reference, BlockRange blocks);
  [[nodiscard]] bool CanSelectSectors(const ChunkSlice& slice) const;
  TableBlockPtr CacheTableBlock(const PageReference& table, uint32_t block, ByteView bytes);
  // Returns the checksum of a block's bytes before `position` of `segment`.
  Task<Result<uint64_t>> LoadSectorChecksum(Clock& clock, const Segment& segment,
                                            uint32_t position);
  Task<Status> LoadSegment(ResolvedExtent& resolved);
  Task<Status> LoadChecksums(ResolvedExtent& resolved, uint64_t begin, uint64_t end);
  Task<Status> VisitSlicesSerially(std::string_view key, ResolvedExtent resolved, uint64_t begin,
                                   uint64_t end, const SliceVisitor& visit);

  uint64_t id_;
  std::string name_;
  ManifestPagePtr root_;
  Chunk prototype_;
  ManifestCache& cache_;
  MetadataSource source_;
};

}  // namespace tidepool
