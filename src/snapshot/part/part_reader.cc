#include "snapshot/part/part_reader.h"

#include <boost/scope/scope_exit.hpp>
#include <utility>

#include "client/runtime/worker_copy.h"
#include "snapshot/part/part_format.h"

namespace tidepool {
namespace {

struct PartSource : PartReaderOptions {
  Task<Status> ReadChunk(ChunkPtr chunk, uint32_t offset, MutableByteView output,
                         SchedulingParameters scheduling) {
    const Result<PiecePosition> position = LocateChunk(location.layout, header, *chunk);
    if (!position) co_return std::unexpected(position.error());
    if (position->piece != kIndexPiece && chunk->offset + chunk->length <= mapped_data.size()) {
      const auto copy = [data = mapped_data, chunk, offset](MutableByteView target, CopyMode mode) {
        return CopyVerifiedChunk(*chunk, data.data() + chunk->offset, offset, target, mode);
      };
      if (co_await RunCopy(runtime, output, copy) == output.size()) co_return {};
    }
    co_return co_await ReadAt(*position, std::move(chunk), offset, output, scheduling);
  }

  Task<Status> ReadAt(PiecePosition position, ChunkPtr chunk, uint32_t offset,
                      MutableByteView output, SchedulingParameters scheduling) {
    if (is_shared) {
      Chunk cached = *chunk;
      cached.blob = EncodePieceBlob(dataset, location, position.piece);
      cached.offset = position.offset;
      // After an error, the direct read still tries each copy.
      if (co_await engine.Read(MakeChunk(std::move(cached)).value(), offset, output, scheduling))
        co_return {};
    }
    const BlockRange blocks{offset / kBlockSize,
                            static_cast<uint32_t>(CountBlocks(offset + output.size()))};
    // Whole blocks arrive in `output`, which must not keep unverified bytes.
    const bool is_in_place = chunk->GetByteCount(blocks) == output.size();
    boost::scope::scope_exit erase_output([&] { std::ranges::fill(output, std::byte{0}); },
                                          is_in_place);
    const PieceRead read{
        .dataset = dataset,
        .location = location,
        .piece = position.piece,
        .offset = position.offset + blocks.byte_offset(),
        .length = chunk->GetByteCount(blocks),
        .destination = is_in_place ? Buffer(nullptr, output) : Buffer(),
        .verify = [&](ByteView bytes) { return chunk->VerifyBlocks(blocks, bytes); }};
    co_return (co_await fetcher->Fetch(read)).transform([&](const Buffer& bytes) {
      erase_output.set_active(false);
      if (is_in_place) return;
      std::ranges::copy(bytes.span().subspan(offset - blocks.byte_offset(), output.size()),
                        output.begin());
    });
  }

  Runtime& runtime;
  ReadEngine& engine;
  std::shared_ptr<PieceFetcher> fetcher;
  wire::PartHeaderT header;
};

}  // namespace

Task<Result<std::shared_ptr<VersionReader>>> OpenPartReader(ClientContext context,
                                                            std::shared_ptr<PieceFetcher> fetcher,
                                                            PartReaderOptions options) {
  const uint64_t job_id = options.location.id.attempt().nonce();
  const ChunkPtr header_chunk =
      MakeHeaderChunk(options.location.layout, MakeChunkPrototype(options.dataset, 0, 0));
  const auto source = std::make_shared<PartSource>(std::move(options), context.runtime,
                                                   context.engine, std::move(fetcher));
  const Buffer bytes = Buffer::Allocate(kPartHeaderSize);
  const SchedulingParameters scheduling{.job_id = job_id,
                                        .needed_at = context.runtime.clock().Now()};
  const Status status = co_await source->ReadAt({}, header_chunk, 0, bytes.span(), scheduling);
  co_return status.and_then([&] { return Deserialize<wire::PartHeaderT>(bytes.span()); })
      .and_then([&](wire::PartHeaderT header) {
        source->header = std::move(header);
        return ManifestPage::ParseRoot(source->header.manifest_root);
      })
      .transform([&](const ManifestPagePtr& root) {
        const ManifestTotals& totals = root->summary().totals;
        const ReadPlan plan{.version = {.dataset = source->dataset,
                                        .object_count = totals.object_count,
                                        .total_bytes = totals.byte_count},
                            .node_name = source->node_name};
        context.read_snapshot = std::bind_front(&PartSource::ReadChunk, source);
        return std::make_shared<VersionReader>(context, plan, root, job_id);
      });
}

}  // namespace tidepool
