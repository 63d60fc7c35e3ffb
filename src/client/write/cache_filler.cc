#include "client/write/cache_filler.h"

#include <optional>
#include <utility>

#include "read/protocol.h"

namespace tidepool {
namespace {

constexpr size_t kFillConcurrency = 4;
constexpr Duration kFillTimeout = 3s;

Task<Status> SendFill(RpcClient& rpc, Address address, Message request) {
  co_return DiscardValue(
      co_await rpc.CallUnary(address, kFillMethod, std::move(request), kFillTimeout));
}

}  // namespace

CacheFiller::CacheFiller(Runtime& runtime, ReadEngine& engine, Security security,
                         RpcClientOptions options, TransferThreads* threads)
    : engine_(engine),
      security_(std::move(security)),
      options_(std::move(options)),
      threads_(threads),
      rpc_(runtime, security_, options_) {}

Task<> CacheFiller::FillBlob(const Blob& blob, Chunk prototype) {
  prototype.blob.key = blob.name;
  const auto fill_chunk = [&](size_t index) -> Task<Status> {
    Chunk chunk = prototype;
    chunk.offset = index * kChunkSize;
    chunk.length = blob.buffers[index].size();
    chunk.checksums = blob.checksums->GetBlockChecksums(index);
    if (const Result<ChunkPtr> made = MakeChunk(std::move(chunk)))
      co_await FillChunk(*made, blob.buffers[index]);
    co_return {};
  };
  std::ignore = co_await ForEachConcurrently(blob.buffers.size(), kFillConcurrency, fill_chunk);
}

Task<> CacheFiller::FillChunk(ChunkPtr chunk, Buffer bytes) {
  std::ignore = co_await engine_.Fill(std::move(chunk), std::move(bytes),
                                      std::bind_front(&CacheFiller::SendOnAnyThread, this));
}

Task<Status> CacheFiller::SendOnAnyThread(Address address, Message request) {
  Task<Status> send = SendFill(rpc_, address, request);
  if (threads_ == nullptr) return send;
  auto send_remotely = [security = security_, options = options_, address = std::move(address),
                        request](TransferThread& thread) {
    auto& rpc = thread.GetState<std::optional<RpcClient>>("fills");
    if (!rpc) rpc.emplace(thread.runtime(), security, options);
    return SendFill(*rpc, address, request);
  };
  return threads_->RunTransfer(request.payload.size(), std::move(send), std::move(send_remotely));
}

}  // namespace tidepool
