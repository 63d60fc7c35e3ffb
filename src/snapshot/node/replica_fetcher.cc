#include "snapshot/node/replica_fetcher.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/resource_limits.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

constexpr size_t kMaxThreadCount = 8;
// The unit in which a piece is assigned to threads.
constexpr uint64_t kTransferSize = 8 * uint64_t{kChunkSize};
constexpr size_t kTransfersPerPiece = 2;
constexpr size_t kReadsPerTransfer = 2;

struct Transfer {
  wire::PieceAddressT address;
  uint64_t offset = 0;  // In the piece.
  Piece range;
};

// What a transfer thread keeps between transfers.
struct ThreadState {
  MemberListPtr members;
  std::optional<RpcClient> rpc;
  std::optional<PieceFetcher> fetcher;
};

Task<Status> FetchRange(PieceFetcher& fetcher, const Transfer& transfer) {
  const Piece& range = transfer.range;
  const auto fetch_chunk = [&](size_t index) -> Task<Status> {
    Chunk chunk{.offset = index * kChunkSize};
    chunk.length = std::min<uint64_t>(kChunkSize, range.bytes.size() - chunk.offset);
    chunk.checksums.assign_range(
        std::span(range.checksums).subspan(index * kBlocksPerChunk, CountBlocks(chunk.length)));
    const PieceRead read{
        .dataset = transfer.address.dataset,
        .location = *transfer.address.location,
        .piece = transfer.address.piece,
        .offset = transfer.offset + chunk.offset,
        .length = chunk.length,
        .destination = range.bytes.Slice(chunk.offset, chunk.length),
        .verify = [&](ByteView bytes) { return chunk.VerifyBlocks(chunk.all_blocks(), bytes); }};
    co_return DiscardValue(co_await fetcher.Fetch(read));
  };
  co_return co_await ForEachConcurrently((range.bytes.size() + kChunkSize - 1) / kChunkSize,
                                         kReadsPerTransfer, fetch_chunk);
}

Task<Status> FetchRangeOnThread(const Transfer& transfer, const MemberListPtr& members,
                                const Security& security, TransferThread& thread) {
  auto& state = thread.GetState<ThreadState>("replicas");
  state.members = members;
  if (!state.fetcher) {
    state.fetcher.emplace(
        thread.runtime().clock(), state.rpc.emplace(thread.runtime(), security),
        PieceFetcher::Options{.get_members = [&state] { return state.members.get(); }});
  }
  return FetchRange(*state.fetcher, transfer);
}

}  // namespace

ReplicaFetcher::ReplicaFetcher(SnapshotMemory& memory, PieceFetcher& fetcher, Security security,
                               EventLoop* loop)
    : memory_(memory), fetcher_(fetcher), security_(std::move(security)) {
  if (loop == nullptr) return;
  threads_ = std::make_unique<TransferThreads>(
      *loop, std::min<size_t>(ReadResourceLimits().core_count / 2, kMaxThreadCount));
}

Task<Result<Piece>> ReplicaFetcher::FetchPiece(const wire::StorePieceRequestT& request,
                                               MemberListPtr members, uint64_t staging_reserve) {
  const wire::PieceAddressT& address = *request.address;
  const uint64_t size = GetPieceSize(address.location->layout, address.piece);
  Piece piece{.checksums = UnpackValues<uint64_t>(request.checksums)};
  if (size == 0 || size > INT64_MAX || piece.checksums.size() != CountBlocks(size)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a piece of {} bytes has {} checksums", size,
                        piece.checksums.size());
  }
  const Result<Buffer> memory = co_await memory_.AllocateReplica(size, staging_reserve);
  if (!memory) co_return std::unexpected(memory.error());
  piece.bytes = *memory;
  const auto run_transfer = [&](size_t index) -> Task<Status> {
    Transfer transfer{.address = address, .offset = index * kTransferSize};
    const uint64_t length = std::min(kTransferSize, size - transfer.offset);
    transfer.range.bytes = piece.bytes.Slice(transfer.offset, length);
    transfer.range.checksums.assign_range(
        std::span(piece.checksums).subspan(transfer.offset / kBlockSize, CountBlocks(length)));
    Task<Status> fetch = FetchRange(fetcher_, transfer);
    if (threads_) {
      fetch =
          threads_->RunTransfer(length, std::move(fetch),
                                std::bind_front(FetchRangeOnThread, transfer, members, security_));
    }
    co_return co_await fetch;
  };
  const Status status = co_await ForEachConcurrently((size + kTransferSize - 1) / kTransferSize,
                                                     kTransfersPerPiece, run_transfer);
  co_return status.transform([&] { return std::move(piece); });
}

}  // namespace tidepool
