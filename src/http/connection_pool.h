#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "http/http_connection.h"
#include "io/runtime.h"

namespace tidepool {

// The connections of an HTTP client to one server. A request takes the next connection that is
// released or established. At first only a few handshakes run at a time, and each success permits
// one more, so a slow server gets few of them. A cancellation discards no handshake. See
// journal/design/s3-connections.md.
//
// Not thread-safe. It must outlive its tasks.
class ConnectionPool {
 public:
  using ConnectionPtr = std::unique_ptr<HttpConnection>;
  using Connector = std::function<Task<Result<ConnectionPtr>>()>;

  ConnectionPool(Runtime& runtime, Connector connect);

  // Returns null if no connection is idle.
  ConnectionPtr TakeIdleConnection();
  // Waits for a connection that is not idle now. Fails if an attempt to connect fails.
  Task<Result<ConnectionPtr>> WaitForConnection();
  // `connection` must be reusable.
  void Release(ConnectionPtr connection);
  // Takes the connection of a cancelled request, which is reused if its response of about
  // `body_size` bytes costs less than a handshake.
  void Drain(ConnectionPtr connection, uint64_t body_size);
  // Records the time from a request to its response head.
  void RecordLatency(Duration latency);
  void CloseConnectionsIdleSince(TimePoint time);

 private:
  struct Request : ListNode {
    Result<ConnectionPtr> connection;
    Event finished;
  };

  void StartHandshakes();
  Task<> RunHandshake();
  Task<> RunDrain(ConnectionPtr connection);
  void CompleteOldestRequest(Result<ConnectionPtr> connection);
  Task<> CloseExpiredConnections();

  Runtime& runtime_;
  Connector connect_;
  std::vector<ConnectionPtr> idle_connections_;  // Oldest first.
  IntrusiveList<Request> requests_;              // Oldest first.
  size_t request_count_ = 0;                     // Of those that are not complete.
  size_t handshake_count_ = 0;
  size_t handshake_limit_;
  size_t drain_count_ = 0;
  Duration handshake_duration_{};  // Of the latest one.
  Duration mean_latency_{};
  TaskGroup expiry_task_;
  TaskGroup tasks_;
};

}  // namespace tidepool
