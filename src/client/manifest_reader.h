#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "client/manifest_cache.h"
#include "format/manifest_page.h"
#include "tidepool/dataset_path.h"
#include "tidepool/version.h"

namespace tidepool {

// A non-empty range of an object that lies in one chunk.
struct ChunkSlice {
  ChunkPtr chunk;
  uint32_t offset = 0;  // In the chunk.
  uint32_t length = 0;
  uint64_t object_offset = 0;

  [[nodiscard]] uint32_t end() const { return offset + length; }
  [[nodiscard]] BlockRange blocks() const {
    return {offset / kBlockSize, static_cast<uint32_t>(CountBlocks(end()))};
  }
};

// An extent together with the pages that it points into.
struct ResolvedExtent {
  ManifestPagePtr leaf;
  ManifestPagePtr segment_table;
  Extent extent;  // With a link, its segment is null until `segment_table` is loaded.
  std::shared_ptr<const SegmentChunks> chunks;  // Null until the checksum table is loaded.

  [[nodiscard]] bool Contains(uint64_t offset) const {
    return offset - extent.object_offset < extent.length;
  }
  [[nodiscard]] bool IsPacked() const {
    return extent.length > 0 && extent.length < extent.segment->length;
  }
  // Returns an extent that presents the whole segment as one object.
  [[nodiscard]] ResolvedExtent GetWholeSegment() const {
    const uint32_t size = extent.segment->length;
    return {.leaf = leaf,
            .segment_table = segment_table,
            .extent = {.object_size = size, .length = size, .segment = extent.segment},
            .chunks = chunks};
  }
  // Returns the first slice of the object's range [begin, end). The extent must contain `begin`.
  [[nodiscard]] ChunkSlice GetSlice(uint64_t begin, uint64_t end) const;
};

// Returns a chunk that holds only the eviction inputs of a version.
Chunk MakeChunkPrototype(std::string_view dataset, uint64_t version, uint64_t total_bytes);

// Maps the keys and ranges of one version to chunks, loading pages and checksum tables on demand.
class ManifestReader {
 public:
  // Fills the buffer with a whole metadata chunk.
  using ChunkReader = std::function<Task<Status>(ChunkPtr, MutableByteView)>;
  using SliceVisitor = std::function<Task<Status>(ChunkSlice)>;

  ManifestReader(const DatasetPath& version, ManifestPagePtr root, ManifestCache& cache,
                 ChunkReader read_chunk);

  // Returns the key's last extent that starts at or before `offset`, with its chunks if they are
  // cached. Returns nullopt if the key is absent or a page is not cached. Thread-safe.
  [[nodiscard]] std::optional<ResolvedExtent> FindCachedExtent(std::string_view key,
                                                               uint64_t offset) const;
  // Like FindCachedExtent, but loads pages. An absent key is kNotFound.
  Task<Result<ResolvedExtent>> FindExtent(std::string_view key, uint64_t offset);
  // Like FindExtent, but also loads the segment table that the extent links to.
  Task<Result<ResolvedExtent>> FindExtentWithSegment(std::string_view key, uint64_t offset);
  // Returns the extent that contains `offset`, which must be inside the object, with its chunks.
  Task<Result<ResolvedExtent>> LoadExtent(std::string_view key, uint64_t offset);

  // Visits the slices of a range, in order and up to `concurrency` at a time. Returns the range's
  // length after clamping it to the object.
  Task<Result<uint64_t>> VisitSlices(std::string_view key, uint64_t offset, uint64_t length,
                                     size_t concurrency, SliceVisitor visit);

  [[nodiscard]] const ManifestPagePtr& root() const { return root_; }
  Task<Result<ManifestPagePtr>> LoadPage(PageReference reference);

 private:
  // Moves `page` down through cached pages, and returns the child to load next, if any.
  const ChildPage* DescendCachedPages(ManifestPagePtr& page, ManifestPosition position) const;
  [[nodiscard]] std::optional<ResolvedExtent> ResolveInLeaf(ManifestPagePtr leaf,
                                                            ManifestPosition position) const;
  [[nodiscard]] Hash128 GetSegmentCacheId(const Segment& segment) const;
  Task<Result<Buffer>> ReadPageBytes(const PageReference& reference);
  Task<Result<std::shared_ptr<const SegmentChunks>>> LoadChunks(const Segment& segment);
  Task<Status> VisitSlicesSerially(std::string_view key, uint64_t begin, uint64_t end,
                                   const SliceVisitor& visit);

  std::string name_;
  ManifestPagePtr root_;
  Chunk prototype_;
  ManifestCache& cache_;
  ChunkReader read_chunk_;
};

}  // namespace tidepool
