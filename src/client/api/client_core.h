#pragma once

#include <memory>
#include <string>

#include "client/read/version_reader.h"
#include "client/runtime/client_config.h"
#include "client/runtime/client_context.h"
#include "client/write/draft_writer.h"
#include "rpc/rpc_connection_pool.h"
#include "tidepool/client.h"

namespace tidepool {

// What a ClientCore takes from its process. The defaults suit a simulation.
struct ClientEnvironment {
  Security security;
  std::string host = "unknown";
  ProcessIdentity process;
  const ProcessTable* processes = nullptr;
  LoopPoster post = [](std::move_only_function<void()> function) { function(); };
  EventLoop* loop = nullptr;  // The client's runtime, if it is real.
};

// The single-threaded client, which Client runs on its I/O thread and simulations run directly. It
// must outlive the readers and writers that it returns.
class ClientCore {
 public:
  ClientCore(Runtime& runtime, ClientConfig config, ClientEnvironment environment = {});

  // Waits until a metadata node accepts a connection.
  Task<Status> WaitUntilReachable(Duration timeout);

  // Readers with the same `job` share one part of each queue. It defaults to the named pin, or else
  // to the version. If the task is cancelled, a pin that is still granted is released again.
  Task<Result<std::shared_ptr<VersionReader>>> Open(OpenRequest request, std::string job = {});

  Task<Result<std::shared_ptr<DraftWriter>>> Publish(std::string dataset,
                                                     PublishOptions options = {});
  Task<Result<std::shared_ptr<DraftWriter>>> JoinDraft(std::string dataset, std::string attempt,
                                                       std::string writer);

  // Returns the parts with which a caller reads or writes by itself.
  Task<Result<ClientContext>> OpenContext(std::string source_location);
  // Updates members() before its periodic refresh. A context must exist.
  Task<Status> RefreshMembers();

  Runtime& runtime() { return runtime_; }
  RpcClient& rpc() { return rpc_; }
  [[nodiscard]] const ClientConfig& config() const { return config_; }
  [[nodiscard]] const Security& security() const { return environment_.security; }
  // Null until a context exists and a list has arrived.
  [[nodiscard]] const MemberListPtr& members() const { return members_; }
  Clock& clock() { return runtime_.clock(); }
  MetaClient& meta() { return meta_; }

  // Thread-safe.
  [[nodiscard]] ReadCounters GetReadCounters() const;

 private:
  Task<Result<ReadPlan>> PinVersion(OpenRequest request);
  // Starts the read engine when the first plan or draft reveals where the source is.
  Result<ClientContext> GetContext(const std::string& source_location);
  Task<Result<std::shared_ptr<DraftWriter>>> StartWriter(Task<Result<DraftInfo>> open_draft,
                                                         std::string writer);
  void SetMembers(MemberListPtr members);
  // Asks for the source's location while requests to it fail, because an endpoint may have moved.
  Task<> FollowSourceMoves(std::string cluster_id);

  Runtime& runtime_;
  ClientConfig config_;
  ClientEnvironment environment_;
  ReadStats stats_;
  ManifestCache manifest_cache_;
  RpcConnectionPool connections_;
  RpcClient rpc_;
  MetaClient meta_;
  ActivityReporter activity_;
  std::unique_ptr<TransferThreads> transfer_threads_;  // Null in a simulation.
  std::unique_ptr<SourceStore> source_;
  std::unique_ptr<ReadEngine> engine_;
  std::unique_ptr<CacheFiller> filler_;  // Created with the first writer.
  MemberListPtr members_;
  HostCache host_cache_;
  TaskGroup tasks_;
};

}  // namespace tidepool
