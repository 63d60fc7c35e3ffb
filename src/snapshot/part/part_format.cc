#include "snapshot/part/part_format.h"

#include <algorithm>
#include <boost/align/align_up.hpp>
#include <charconv>
#include <utility>

#include "base/task_group.h"
#include "format/fragment_writer.h"

namespace tidepool {
namespace {

constexpr std::string_view kDataBlob = "data";
// More workers would take cores and memory bandwidth from the ranks that still copy.
constexpr uint64_t kChecksumSizePerWorker = 256 << 20;

uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Returns the size of each data piece but the last.
uint64_t GetPieceStride(uint64_t data_size) {
  return std::max(kMinPieceSize, boost::alignment::align_up(
                                     DivideRoundingUp(data_size, kMaxDataPieceCount), kChunkSize));
}

Task<Piece> ChecksumPiece(Runtime& runtime, Buffer bytes) {
  auto compute_checksums = [bytes] {
    std::vector<uint64_t> checksums;
    AppendBlockChecksums(bytes.span(), checksums);
    return checksums;
  };
  std::vector<uint64_t> checksums = co_await runtime.RunBlocking(std::move(compute_checksums));
  co_return Piece{std::move(bytes), std::move(checksums)};
}

std::vector<SegmentPtr> MakeSegments(uint64_t data_size, std::span<const uint64_t> checksums,
                                     BlobUploader& pages) {
  std::vector<SegmentPtr> segments;
  for (uint64_t offset = 0; offset < data_size; offset += kMaxSegmentSize) {
    Segment segment{
        .blob = {.key = std::string(kDataBlob)},
        .offset = offset,
        .length = static_cast<uint32_t>(std::min<uint64_t>(kMaxSegmentSize, data_size - offset))};
    const std::span table = checksums.subspan(offset / kBlockSize, CountBlocks(segment.length));
    if (table.size() <= kMaxInlineChecksumCount) {
      segment.checksums.assign_range(table);
    } else {
      segment.checksum_table = pages.AddPage(std::as_bytes(table));
    }
    segments.push_back(std::make_shared<const Segment>(std::move(segment)));
  }
  return segments;
}

Task<Result<Buffer>> BuildIndex(wire::PartHeaderT header, uint64_t data_size,
                                std::vector<uint64_t> checksums,
                                std::vector<wire::StagedObjectT> objects) {
  std::string index(kPartHeaderSize, '\0');
  // The uploader names its blobs 0, 1, ... in the order in which it stores them.
  BlobUploader pages(
      [&](Blob blob) -> Task<Status> {
        header.page_blob_offsets.push_back(index.size());
        for (const Buffer& bytes : blob.buffers) index += AsString(bytes.span());
        co_return {};
      },
      /*prefix=*/"");
  const std::vector<SegmentPtr> segments = MakeSegments(data_size, checksums, pages);
  FragmentWriter manifest(pages, /*max_run_size=*/SIZE_MAX);
  for (wire::StagedObjectT& staged : objects) {
    const uint64_t offset = staged.offset;
    const uint64_t size = staged.size;
    StoredObject object{.key = std::move(staged.key), .size = size};
    if (size > 0) {
      object.segments.assign(&segments[offset / kMaxSegmentSize],
                             &segments[(offset + size - 1) / kMaxSegmentSize] + 1);
      object.segment_offset = offset % kMaxSegmentSize;
    }
    manifest.AddStoredObject(std::move(object));
  }
  Result<ManifestRoot> root = co_await manifest.Finish(PageLoader());
  if (!root) co_return std::unexpected(root.error());
  header.manifest_root = *std::move(root);
  const Buffer serialized = Serialize(header);
  if (serialized.size() > kPartHeaderSize || index.size() > UINT32_MAX) {
    co_return MakeError(ErrorCode::kInvalidArgument, "an index of {} bytes is too large",
                        index.size());
  }
  index.replace(0, serialized.size(), AsString(serialized.span()));
  co_return Buffer::FromString(std::move(index));
}

}  // namespace

Task<std::vector<Piece>> SplitData(Runtime& runtime, Buffer data) {
  const uint64_t stride = GetPieceStride(data.size());
  std::vector<Piece> pieces(DivideRoundingUp(data.size(), stride));
  const auto checksum_piece = [&](size_t index) -> Task<Status> {
    const uint64_t offset = index * stride;
    pieces[index] =
        co_await ChecksumPiece(runtime, data.Slice(offset, std::min(stride, data.size() - offset)));
    co_return {};
  };
  const size_t worker_count = 1 + (data.size() / kChecksumSizePerWorker);
  std::ignore = co_await ForEachConcurrently(pieces.size(), worker_count, checksum_piece);
  co_return pieces;
}

uint64_t CombineChecksums(std::span<const Piece> pieces) {
  uint64_t checksum = 0;
  for (const Piece& piece : pieces)
    checksum = ComputeHash64(std::as_bytes(std::span(piece.checksums)), checksum);
  return checksum;
}

Task<Result<BuiltPart>> BuildPart(Runtime& runtime, wire::SnapshotId id, uint32_t rank, Buffer data,
                                  std::vector<wire::StagedObjectT> objects) {
  std::vector<Piece> pieces = co_await SplitData(runtime, data);
  std::vector<uint64_t> checksums;
  for (const Piece& piece : pieces) checksums.append_range(piece.checksums);
  const wire::PartHeaderT header{.id = id, .rank = rank};
  const Result<Buffer> index =
      co_await BuildIndex(header, data.size(), std::move(checksums), std::move(objects));
  if (!index) co_return std::unexpected(index.error());
  Piece index_piece = co_await ChecksumPiece(runtime, *index);
  pieces.insert(pieces.begin(), std::move(index_piece));
  const wire::PartLayout layout(ComputeChecksum(index->span().first(kPartHeaderSize)), data.size(),
                                index->size(), pieces.size());
  co_return BuiltPart{layout, std::move(pieces)};
}

uint64_t GetPieceSize(const wire::PartLayout& layout, uint32_t piece) {
  if (piece == kIndexPiece) return layout.index_size();
  if (piece > kMaxDataPieceCount) return 0;
  const uint64_t stride = GetPieceStride(layout.data_size());
  return std::min(stride, layout.data_size() - std::min(layout.data_size(), (piece - 1) * stride));
}

Result<PiecePosition> LocateChunk(const wire::PartLayout& layout, const wire::PartHeaderT& header,
                                  const Chunk& chunk) {
  const std::string& name = chunk.blob.key;
  if (name == kDataBlob && chunk.offset < layout.data_size()) {
    const uint64_t stride = GetPieceStride(layout.data_size());
    return PiecePosition{static_cast<uint32_t>(1 + (chunk.offset / stride)), chunk.offset % stride};
  }
  size_t index = SIZE_MAX;
  std::from_chars(name.data(), name.data() + name.size(), index);
  if (index < header.page_blob_offsets.size())
    return PiecePosition{kIndexPiece, header.page_blob_offsets[index] + chunk.offset};
  return MakeError(ErrorCode::kMalformedData, "a snapshot has no blob {:?} with offset {}", name,
                   chunk.offset);
}

ChunkPtr MakeHeaderChunk(const wire::PartLayout& layout, Chunk prototype) {
  prototype.blob = {.key = "header"};
  prototype.length = kPartHeaderSize;
  prototype.checksums = {layout.root_hash()};
  prototype.kind = ChunkKind::kMetadata;
  return MakeChunk(std::move(prototype)).value();
}

}  // namespace tidepool
