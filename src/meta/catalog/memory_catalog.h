// The catalog of simulations and tests.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "io/runtime.h"
#include "meta/catalog/catalog.h"

namespace tidepool {

// The content of a catalog. A copy is a snapshot.
struct CatalogData {
  Revision revision = 1;
  Revision compacted_revision = 0;
  Revision restored_revision = 0;
  std::map<std::string, CatalogEntry> entries;

  // Stands for `etcdctl snapshot restore`.
  void StartNewLog() { restored_revision = revision; }

  // Refuses transactions that exceed etcd's default limits.
  Result<CatalogReply> Apply(const CatalogTransaction& transaction);
};

// Stands for an etcd cluster. Its fields may be changed at any time.
struct MemoryCatalogServer {
  // Restarts every member, without an outage, on disks that hold `content`.
  void Restart(CatalogData content) {
    data = std::move(content);
    for (size_t& count : restart_counts) ++count;
  }

  // Elects a member whose log is `content`, with the vote of one that restarted on an old disk and
  // has stopped again. Every member that answers has kept running.
  void ElectLaggingMember(CatalogData content) {
    data = std::move(content);
    ++term;
  }

  CatalogData data;
  std::array<size_t, 3> restart_counts{};  // Of each member.
  uint64_t term = 1;
  CatalogUsage usage;
  // Answers the next read-only transaction, as a member may after a pause.
  std::optional<CatalogData> stale_data;
  // If set, it receives each transaction, which a paused member could apply again later.
  std::optional<std::vector<CatalogTransaction>> received_transactions;
  // Requests and replies are each delayed by a uniformly distributed time up to this.
  Duration max_delay = 1ms;
  double request_loss_probability = 0;
  double reply_loss_probability = 0;  // The transaction is applied, and its caller gets an error.
};

// One process's connection to `server`, which must outlive it.
class MemoryCatalog final : public CatalogClient {
 public:
  MemoryCatalog(Runtime& runtime, MemoryCatalogServer& server)
      : runtime_(runtime), server_(server) {}

  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override;
  Task<Status> Compact(Revision revision) override;
  Task<Result<CatalogUsage>> GetUsage() override {
    server_.usage.revision = server_.data.revision;
    co_return server_.usage;
  }
  Task<Status> ReclaimSpace() override { co_return {}; }
  Task<Result<Revision>> CountUnloggedRevisions() override {
    co_return server_.data.restored_revision;
  }
  Task<ServerProcesses> ListServerProcesses() override;

 private:
  Task<Status> TransmitMessage(double loss_probability);

  Runtime& runtime_;
  MemoryCatalogServer& server_;
  size_t failure_count_ = 0;
};

}  // namespace tidepool
