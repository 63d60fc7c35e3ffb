#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <tuple>

#include "rpc/rpc_server.h"
#include "snapshot/part/protocol.h"

namespace tidepool {

// The bytes of the pieces that a node holds, which each of its threads serves. Thread-safe.
class PieceTable {
 public:
  // Serves `bytes` as the piece that `name` identifies, until the result is destroyed. The table
  // must outlive the result.
  [[nodiscard]] std::shared_ptr<void> AddPiece(const wire::ReadPieceRequestT& name, Buffer bytes);
  [[nodiscard]] Result<Buffer> ReadPiece(const wire::ReadPieceRequestT& request) const;

  // Registers kReadPieceMethod. The table must outlive `server`.
  void RegisterMethods(RpcServer& server) const;

 private:
  // The attempt's nonce, the step, the rank, the root hash, the piece and the dataset.
  using Key = std::tuple<uint64_t, uint64_t, uint32_t, uint64_t, uint32_t, std::string>;

  static Key MakeKey(const wire::ReadPieceRequestT& request);

  mutable std::mutex mutex_;
  std::multimap<Key, Buffer> pieces_;
};

}  // namespace tidepool
