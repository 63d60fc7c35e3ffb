#pragma once

#include <functional>
#include <map>
#include <optional>

#include "client/api/client_core.h"
#include "snapshot/part/protocol.h"

namespace tidepool {

// A staging buffer of the node: its mapping in this process, or a private copy if it is remote.
struct Lease {
  uint64_t session_id = 0;
  uint64_t buffer_id = 0;
  Buffer memory;
};

// A rank's session at its host's node, or at a node of another host while that one is down. The
// next buffer is leased ahead, so that a save usually waits for no reply. Not thread-safe.
class NodeLink {
 public:
  struct Callbacks {
    std::function<wire::AttemptReportT()> make_report;
    std::function<void(const wire::AttachReplyT&)> on_reply;
    // is_responsive() or session_id() has changed.
    std::function<void()> on_change;
    // Returns whether no save depends on the session.
    std::function<bool()> is_idle;
    // A node's refusal is not proof: its record can be from a lost catalog.
    std::function<bool()> is_fenced;
    // Returns whether a save may still read that buffer of the session, which is then not leased
    // again. The node cannot know: the rank uploads a part that the node has refused.
    std::function<bool(uint64_t buffer_id)> is_buffer_needed;
  };

  // `core` must outlive the link.
  NodeLink(ClientCore& core, Callbacks callbacks);

  [[nodiscard]] bool is_responsive() const { return status_.has_value(); }
  // 0 without a session. The node may have lost the parts of any other session.
  [[nodiscard]] uint64_t session_id() const { return session_id_; }
  [[nodiscard]] bool is_local() const { return address_ == local_address_; }

  void SendReport(bool is_urgent);

  void PrefetchLease(uint64_t size);
  // One lease is taken at a time. It must be passed to one of the next two methods. A silent node
  // causes no error while its session lasts.
  Task<Result<Lease>> TakeLease(uint64_t size);
  void ReturnLease(Lease lease);
  // Returns once the node has the part.
  Task<Status> SubmitLease(Lease lease, wire::SubmitRequestT request);

  // Maps the data of a part that a rank of this host has staged, read-only. It has no timeout.
  static Task<Result<Buffer>> MapPart(ClientCore& core, wire::ReadPieceRequestT part);

 private:
  [[nodiscard]] Buffer MakeAttachRequest(bool is_urgent) const;
  void SetState(Status status, uint64_t session_id);
  RpcClient& GetRpc() { return is_local() ? core_.rpc() : remote_rpc_; }
  Task<> MaintainSession();
  // Returns a random available host's node, other than the local one, or "".
  Address ChooseRemoteNode();
  // Returns why the session has ended.
  Task<Error> RunSession(Address address);
  // Returns once the session is idle, and either its node has refused a lease or the local one is
  // up.
  Task<Error> WaitToLeaveRemoteNode();
  Task<Result<Lease>> RequestLease(uint64_t size);
  // Copies the data to the remote node's buffer, and returns its checksum.
  Task<Result<uint64_t>> SendData(Lease lease, uint64_t size);

  ClientCore& core_;
  RpcClient remote_rpc_;
  Address local_address_;  // Empty if the client has no node.
  std::string local_name_;
  Address address_;  // Of the current or latest session.
  Callbacks callbacks_;
  Status status_;  // Why the node is not responsive.
  uint64_t session_id_ = 0;
  std::optional<ClientCall> call_;
  std::map<uint64_t, Buffer> mappings_;  // By buffer id.
  Result<Lease> lease_;                  // Without a buffer, it has the id 0.
  bool is_lease_taken_ = false;
  bool is_busy_ = false;  // A lease is being requested or submitted.
  Signal changed_;
  TaskGroup lease_request_;
  TaskGroup tasks_;
};

}  // namespace tidepool
