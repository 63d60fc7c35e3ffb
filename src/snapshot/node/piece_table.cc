#include "snapshot/node/piece_table.h"

#include <utility>

#include "format/chunk.h"

namespace tidepool {

PieceTable::Key PieceTable::MakeKey(const wire::ReadPieceRequestT& request) {
  return {request.id.attempt().nonce(),
          request.id.step(),
          request.rank,
          request.root_hash,
          request.piece,
          request.dataset};
}

std::shared_ptr<void> PieceTable::AddPiece(const wire::ReadPieceRequestT& name, Buffer bytes) {
  std::unique_lock lock(mutex_);
  const auto entry = pieces_.emplace(MakeKey(name), std::move(bytes));
  lock.unlock();
  return {nullptr, [this, entry](void*) {
            std::unique_lock erase_lock(mutex_);
            const auto node = pieces_.extract(entry);
            erase_lock.unlock();  // Unmapping the bytes takes a while.
          }};
}

Result<Buffer> PieceTable::ReadPiece(const wire::ReadPieceRequestT& request) const {
  const Key key = MakeKey(request);
  const std::scoped_lock lock(mutex_);
  const auto entry = pieces_.find(key);
  if (entry == pieces_.end())
    return MakeError(ErrorCode::kNotFound, "the node does not hold the piece");
  const Buffer& bytes = entry->second;
  if (request.length > kChunkSize || request.offset > bytes.size() ||
      request.length > bytes.size() - request.offset) {
    return MakeError(ErrorCode::kOutOfRange, "cannot read {} bytes at offset {} of a piece of {}",
                     request.length, request.offset, bytes.size());
  }
  return bytes.Slice(request.offset, request.length);
}

void PieceTable::RegisterMethods(RpcServer& server) const {
  server.RegisterUnary(
      kReadPieceMethod, kAllRoles, [this](ServerCall& call) -> Task<Result<Message>> {
        co_return Deserialize<wire::ReadPieceRequestT>(call.request().header.span())
            .and_then(std::bind_front(&PieceTable::ReadPiece, this))
            .transform([](Buffer bytes) { return Message{.payload = std::move(bytes)}; });
      });
}

}  // namespace tidepool
