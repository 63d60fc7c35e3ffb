#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "read/snapshot_source.h"
#include "rpc/rpc_client.h"
#include "snapshot/part/protocol.h"

namespace tidepool {

// A range of one piece, of at most kChunkSize bytes.
struct PieceRead {
  std::string_view dataset;
  const wire::PartLocationT& location;
  uint32_t piece = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
  Buffer destination;                      // Optional. It may receive unverified bytes.
  std::function<Status(ByteView)> verify;  // Optional. After an error, another copy is read.
};

// Reads pieces from the nodes that hold them. A read goes to the host's own node, or else to the
// first holder with a free slot, so load follows the holders' rates. Only a holder that has
// answered a probe gets reads, so a lost one delays nothing while another copy exists. Not
// thread-safe.
class PieceFetcher {
 public:
  struct Options {
    std::function<const MemberList*()> get_members;  // It may return null.
    // In a node: serves the requests to `local_name`.
    std::function<Result<Buffer>(const wire::ReadPieceRequestT&)> read_local;
    // Reads a part from one thread of each holder. That saves connections, and suffices for a
    // process that receives on one thread.
    bool uses_one_holder_thread = false;
  };

  // `clock` and `rpc` must outlive the fetcher.
  PieceFetcher(Clock& clock, RpcClient& rpc, Options options);

  // Names the host's own node. `socket` is the path of its socket, and is unused with
  // Options::read_local.
  void SetLocalNode(std::string name, std::string socket = {});

  // Fails with kUnavailable if the piece is lost: each holder lacks it, repeatedly sends wrong
  // bytes, or is unreachable for 10 s. A lack of resources or of permission keeps its own error
  // code.
  Task<Result<Buffer>> Fetch(PieceRead read);

  // Returns the source of chunks from EncodePieceBlob.
  static SnapshotSource MakeEngineSource(std::shared_ptr<PieceFetcher> fetcher);

 private:
  enum class HolderState : uint8_t { kProbing, kResponsive, kFailed };

  // One thread of a node.
  struct Holder {
    std::string name;
    Address address;
    HolderState state = HolderState::kFailed;
    TimePoint state_time = TimePoint::min();
    Error error;  // With kFailed.
    uint64_t request_count = 0;
    TimePoint slow_until =
        TimePoint::min();  // Until then, it gets only the reads that no other can.
    TaskGroup probe;
  };

  std::vector<Holder*> FindHolders(const PieceRead& read);
  // Returns null if the read must wait.
  [[nodiscard]] Holder* SelectHolder(const std::vector<Holder*>& holders) const;
  [[nodiscard]] bool IsHealthy(const Holder* holder) const;
  void SetState(Holder& holder, HolderState state, Error error = {});
  void StartProbe(Holder& holder, Duration delay = {});
  // Reconnects after errors, until `address` answers or kLossTimeout has passed.
  Task<Status> ProbeAddress(Address address);
  Task<Result<Buffer>> RequestRange(Holder& holder, const std::vector<Holder*>& holders,
                                    const PieceRead& read);
  // Ends once `holder` is silent and another of `holders` is not, or its probe has failed. It
  // also ends if the request takes seconds while a healthy holder is idle.
  Task<Result<Buffer>> MonitorHolder(Holder& holder, const std::vector<Holder*>& holders);

  Clock& clock_;
  RpcClient& rpc_;
  Options options_;
  std::string local_name_;
  std::string local_socket_;
  Semaphore admission_;
  Signal changed_;
  std::map<std::pair<std::string, size_t>, Holder> holders_;  // By name and address index.
};

// Returns the blob with which a read engine's chunk names a piece and its holders.
BlobLocation EncodePieceBlob(std::string dataset, const wire::PartLocationT& location,
                             uint32_t piece);

}  // namespace tidepool
