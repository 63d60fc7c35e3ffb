#pragma once

#include <memory>

#include "base/metrics.h"
#include "control/activity_reports.h"
#include "control/cluster_identity.h"
#include "control/protocol.h"
#include "meta/catalog/catalog.h"
#include "meta/epoch/meta_config.h"
#include "meta/epoch/record_migration.h"
#include "meta/epoch/source_lease.h"
#include "meta/records/records.h"
#include "meta/server/metadata_addresses.h"
#include "rpc/rpc_server.h"
#include "source/source_store.h"
#include "stalls/stall_history.h"

namespace tidepool {

class EpochServices;

// Replacements for what MetaConfig describes. Simulations pass a MemoryCatalog.
struct MetaDependencies {
  std::unique_ptr<CatalogClient> catalog;
  std::unique_ptr<SourceStore> source;
  BootClock boot_clock;  // Simulations suspend no machine, and leave it empty.
};

// One node of the metadata service. It has no durable state and no leader: any node serves any
// request, and destroying one at any time is a crash that the others tolerate. Not thread-safe.
class MetaService {
 public:
  // Returns once it listens. It answers with kUnavailable until it has verified that the catalog
  // matches the source.
  static Task<Result<std::unique_ptr<MetaService>>> Start(Runtime& runtime, MetaConfig config,
                                                          MetaDependencies dependencies = {});
  MetaService(Runtime& runtime, MetaConfig config, MetaDependencies dependencies);
  ~MetaService();

  [[nodiscard]] const Address& address() const { return address_; }

  // Precedes a graceful stop. Afterwards, a restart of etcd awaits no process that has only
  // recently opened without a node. It ends within 2 s.
  Task<> PrepareToStop();

 private:
  // Whether a reply reports a change that is final only with its record in the source.
  enum class Durability : uint8_t { kCatalog, kSource };

  Status OpenAndListen();
  void RegisterMethods();
  // Like RegisterControlMethod, but refuses the callers that use another cluster.
  template <typename Request, typename Reply, typename Handler>
  void RegisterClusterMethod(ControlMethod<Request, Reply> method, Handler handler);
  // Serves `method` with `(services.*component).*function`, which may omit the peer parameter.
  // With Durability::kSource, it repeats `function`, which must be idempotent, until a call runs in
  // one Generation. Otherwise a change that a rollback has erased would look like a completed one.
  template <typename Request, typename Reply, typename Component, typename Function>
  void RegisterEpochMethod(ControlMethod<Request, Reply> method, Component component,
                           Function function, Durability durability = Durability::kCatalog);
  Task<Result<wire::ClusterIdentityT>> IdentifyCluster(wire::ClusterIdentityT request);
  Task<Result<wire::ClusterStatusT>> GetClusterStatus(bool is_compact);
  // Returns once this node serves the new epoch, and the running hosts have reported.
  Task<Result<wire::RecoverReplyT>> HandleRecover(wire::RecoverRequestT request,
                                                  const PeerIdentity& peer);
  Task<Result<wire::RecoverReplyT>> Recover(wire::RecoverRequestT request);
  [[nodiscard]] std::unexpected<Error> MakeStartupError() const;
  [[nodiscard]] RecordMigration MakeMigration() const;
  // Runs EstablishEpoch once the control records are where it looks for them.
  Task<Result<EpochRecord>> MigrateAndEstablishEpoch();
  // Runs the services of each epoch until it ends.
  Task<> FollowEpochs();
  // Returns why the epoch could not start, or ended.
  Task<std::unexpected<Error>> RunEpoch();
  [[nodiscard]] Status CheckReadiness() const;
  void WriteMetrics(MetricsWriter& writer) const;

  Runtime& runtime_;
  MetaConfig config_;
  Security security_;
  std::unique_ptr<CatalogClient> catalog_;
  std::unique_ptr<SourceStore> source_;
  BootClock boot_clock_;
  // Null between epochs. Running requests share ownership.
  std::shared_ptr<EpochServices> services_;
  // Why `services_` is null. kConflict means that an operator must act: see GetEpochRemedy.
  Error startup_error_{ErrorCode::kUnavailable, "the metadata node is starting"};
  bool needs_recovery_ = false;  // Only `tidepool recover` ends `startup_error_`.
  Address address_;
  MetadataAddresses known_addresses_;
  Counter request_count_;
  Counter failure_count_;
  ActivityTable client_activity_{runtime_.clock()};
  StallHistory stalls_{runtime_.clock()};
  RpcServer server_;
  TaskGroup tasks_;
};

// Runs a metadata node until SIGINT or SIGTERM.
Status RunMeta(const MetaConfig& config);

}  // namespace tidepool
