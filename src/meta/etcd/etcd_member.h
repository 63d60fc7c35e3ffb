#pragma once

#include <functional>
#include <string>
#include <variant>

#include "control/batcher.h"
#include "http/http_client.h"

namespace tidepool {

// The connections to one etcd member. A connection cannot outlive the member's process, so a
// restart is detected, however brief, by identifying the process after each new connection.
// Not thread-safe.
class EtcdMember {
 public:
  // `on_new_process` is called before the first reply of each process is returned.
  EtcdMember(Runtime& runtime, Address address, Security security,
             std::function<void()> on_new_process);

  // Returns the body of a successful response.
  Task<Result<std::string>> Send(HttpRequest request);

  // Identifies the process that sent the latest reply.
  [[nodiscard]] const std::string& process_id() const { return process_id_; }
  // The quota of that process, or 0 if it has none or does not report it.
  [[nodiscard]] uint64_t quota_bytes() const { return quota_bytes_; }
  // Its release, or an empty string if it does not report it.
  [[nodiscard]] const std::string& version() const { return version_; }
  [[nodiscard]] const Address& address() const { return client_.options().address; }

 private:
  // The request outlives a cancelled caller, because a new connection would cost a slow member a
  // handshake and an identification.
  Task<Result<HttpResponse>> SendDetached(HttpRequest request);
  Task<Status> IdentifyProcess();

  Runtime& runtime_;
  HttpClient client_;
  HttpClient metrics_client_;
  std::function<void()> on_new_process_;
  std::string process_id_;
  std::string version_;
  uint64_t quota_bytes_ = 0;
  uint64_t identified_connection_count_ = 0;
  Batcher<uint64_t, void> identifications_;  // A request is a count of opened connections.
  TaskGroup requests_;
};

}  // namespace tidepool
