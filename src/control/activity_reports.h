// Carries the activity of clients that read past their host's node to `tidepool top`. Reports are
// never retried: a newer one replaces a lost one. None of these classes is thread-safe.
#pragma once

#include <list>
#include <unordered_map>
#include <vector>

#include "control/protocol.h"

namespace tidepool {

// Sends reports to every metadata node, since `top` may ask any of them.
class ActivitySender {
 public:
  ActivitySender(RpcClient& rpc, std::vector<Address> metadata)
      : rpc_(rpc), metadata_(std::move(metadata)) {}

  // Sends `report` through `node` if that answers, which needs no connection for each client. It
  // ends within 300 ms.
  Task<> SendReport(Address node, wire::ClientActivityT report);

  // Forwards the reports of a node's clients. `server` must be destroyed before this object.
  void RegisterMethods(RpcServer& server);

 private:
  Task<> BroadcastReport(Buffer report);

  RpcClient& rpc_;
  std::vector<Address> metadata_;
  TaskGroup forwarded_reports_;
};

// A metadata node's latest report from each client, for one minute and in bounded memory.
class ActivityTable {
 public:
  static constexpr size_t kMaxClientCount = 4096;

  explicit ActivityTable(const Clock& clock) : clock_(clock) {}

  // `server` must be destroyed before this object.
  void RegisterMethods(RpcServer& server);

  Status AddReport(wire::ClientActivityT report);
  [[nodiscard]] std::vector<wire::ClientActivityT> GetReports() const;

 private:
  struct Entry {
    wire::ClientActivityT report;
    TimePoint receive_time;
  };

  const Clock& clock_;
  std::list<Entry> entries_;  // Newest first.
  std::unordered_map<uint64_t, std::list<Entry>::iterator> entries_by_id_;
};

}  // namespace tidepool
