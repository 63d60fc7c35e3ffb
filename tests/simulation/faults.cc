#include "faults.h"

#include <array>
#include <ranges>

#include "draw.h"
#include "meta/catalog/catalog_keys.h"
#include "second_cluster.h"

namespace tidepool::simulation {
namespace {

// One occurrence of a fault. Each method injects it, waits for `duration` and repairs it.
struct Fault {
  Cluster& cluster;
  Oracle& oracle;
  Program& target;
  Duration duration;
  Random& random = cluster.simulator.random();
  SimMachine& machine = target.host().machine();
  SimFileSystem& files = machine.file_system();

  [[nodiscard]] Task<> WaitForDuration() const { return cluster.simulator.clock().Sleep(duration); }

  Task<> KillProcess() {
    target.Kill();
    co_await WaitForDuration();
    target.Start();
  }

  Task<> PauseProcess() {
    target.SetPaused(true);
    co_await WaitForDuration();
    target.SetPaused(false);
  }

  Task<> CutPower() {
    cluster.CutPower(target.host());
    co_await WaitForDuration();
    cluster.StartPrograms(target.host());
  }

  Task<> ShiftClock() {
    target.runtime().clock().ShiftWallTime(DrawDuration(random, 1s, 1000h) *
                                           (DrawBoolean(random) ? 1 : -1));
    co_return;
  }

  // Blocks one or both directions between the target and `other`.
  Task<> BlockTraffic(std::string other) {
    std::vector<std::pair<std::string, std::string>> routes = {{machine.name(), other},
                                                               {other, machine.name()}};
    if (DrawBoolean(random)) routes.erase(routes.begin() + (DrawBoolean(random) ? 1 : 0));
    for (const auto& [from, to] : routes) cluster.simulator.network().Block(from, to);
    co_await WaitForDuration();
    for (const auto& [from, to] : routes) cluster.simulator.network().Unblock(from, to);
  }

  Task<> IsolateMachine() { return BlockTraffic("*"); }

  template <std::vector<Program*> Cluster::* kGroup>
  Task<> PartitionFrom() {
    return BlockTraffic(DrawElement(random, cluster.*kGroup)->host().machine().name());
  }

  Task<> LimitUplink() {
    machine.link().uplink.set_rate(DrawLogUniform(random, 3e4, 1e7));
    co_await WaitForDuration();
    machine.link().uplink = TokenBucket(kLinkRate, 0ns);
  }

  Task<> CorruptPackets() {
    machine.link().corruption_probability = DrawLogUniform(random, 0.001, 0.5);
    co_await WaitForDuration();
    machine.link().corruption_probability = 0;
  }

  Task<> DamageFiles() {
    SimInode::Entries inodes = files.ListFiles();
    for (const auto& [path, inode] : inodes) {
      SimFileContents& contents = inode->contents;
      if (DrawBoolean(random)) contents.Corrupt(DrawLogUniform(random, 0.001, 1), random);
      if (DrawBoolean(random, 0.1)) contents.Resize(random() % (contents.size() + 1));
      if (DrawBoolean(random, 0.1))
        std::swap(contents, DrawElement(random, inodes).second->contents);
      if (DrawBoolean(random, 0.1)) std::ignore = files.Remove(path);
    }
    if (DrawBoolean(random)) co_await KillProcess();
  }

  Task<> DegradeDisk() {
    files.conditions() = {.latency = DrawDuration(random, 100us, 5s),
                          .error_probability = DrawLogUniform(random, 0.001, 1)};
    co_await WaitForDuration();
    files.conditions() = {};
  }

  Task<> FillDisk() {
    files.conditions().is_full = true;
    co_await WaitForDuration();
    files.conditions() = {};
  }

  // Restarts the source server on an empty disk, or on a copy that lacks a later change. Readers
  // wait for less than their retry_timeout until the original disk returns.
  Task<> ReplaceSourceDisk() {
    const Permit permit = co_await cluster.disk_replacement_mutex.Acquire();
    Clock& clock = cluster.simulator.clock();
    const auto disk = files.Find("/source");
    if (!disk) co_return;
    SimInode replacement = DrawBoolean(random) ? CopyInode(**disk) : SimInode{(*disk)->info};
    const auto get_watermark = [&] {
      const auto entry = cluster.catalog.data.entries.find(kSourceIdentityKey);
      return entry == cluster.catalog.data.entries.end() ? "" : entry->second.value;
    };
    // The second new watermark was written after the copy.
    for (int change_count = 0; change_count < 2; ++change_count) {
      const TimePoint deadline = clock.Now() + 20s;
      for (const std::string watermark = get_watermark(); watermark == get_watermark();
           co_await clock.Sleep(5ms)) {
        if (clock.Now() > deadline) co_return;
      }
    }
    const auto swap_disks = [&] {
      target.Kill();
      std::swap(**disk, replacement);
      if (cluster.on_disk_swap && &target == cluster.sources.front())
        cluster.on_disk_swap(replacement, **disk);
      target.Start();
    };
    duration = std::min<Duration>(duration, 10s);
    oracle.AllowDelaysUntil(clock.Now() + duration);
    oracle.RecordEvent("source_disk_replaced");
    cluster.detached_blobs = cluster.ListBlobs();
    swap_disks();
    co_await WaitForDuration();
    swap_disks();
    cluster.detached_blobs.clear();
    co_await clock.Sleep(5s);
  }

  Task<> DegradeCatalog() {
    MemoryCatalogServer& catalog = cluster.catalog;
    catalog.max_delay = DrawDuration(random, 1ms, 1s);
    catalog.request_loss_probability = DrawLogUniform(random, 0.01, 0.5);
    catalog.reply_loss_probability = DrawLogUniform(random, 0.01, 0.5);
    co_await WaitForDuration();
    catalog = {.data = std::move(catalog.data),
               .restart_counts = catalog.restart_counts,
               .term = catalog.term};
  }

  // Restarts one member after another, or all at once, with their disks intact.
  Task<> RestartCatalog() {
    const bool is_rolling = DrawBoolean(random);
    for (size_t& count : cluster.catalog.restart_counts) {
      ++count;
      if (is_rolling) co_await cluster.simulator.clock().Sleep(duration / 3);
    }
  }

  // Replaces the catalog with an empty one, or with a snapshot that is `duration` old.
  Task<> LoseCatalog() {
    CatalogData snapshot = DrawBoolean(random) ? cluster.catalog.data : CatalogData();
    co_await WaitForDuration();
    if (DrawBoolean(random)) {
      // Otherwise the outage is too short for any metadata node to observe.
      cluster.catalog.request_loss_probability = 1;
      co_await cluster.simulator.clock().Sleep(2s);
      cluster.catalog.request_loss_probability = 0;
    }
    // Otherwise every member's disk is erased or rolled back.
    if (!snapshot.entries.empty() && DrawBoolean(random)) snapshot.StartNewLog();
    cluster.catalog.Restart(std::move(snapshot));
  }

  // Loses the catalog's last few writes, of which no metadata node knows: the target is paused
  // meanwhile, and the others crash.
  Task<> LoseUnobservedWrites() {
    const bool is_election = DrawBoolean(random);
    CatalogData snapshot = cluster.catalog.data;
    target.SetPaused(true);
    co_await cluster.simulator.clock().Sleep(duration / 20);
    for (Program* node : cluster.metadata_nodes) {
      if (node == &target) continue;
      node->Kill();
      node->Start();
    }
    is_election ? cluster.catalog.ElectLaggingMember(std::move(snapshot))
                : cluster.catalog.Restart(std::move(snapshot));
    if (DrawBoolean(random)) co_await cluster.simulator.clock().Sleep(duration / 20);
    target.SetPaused(false);
  }

  Task<> StartSecondCluster() { return RunSecondCluster(cluster, oracle, duration); }

  // No metadata node can refuse this takeover or learn of it, so only the lease ends its answers.
  Task<> TakeOverIsolatedCluster() {
    const auto routes = std::views::cartesian_product(cluster.metadata_nodes, cluster.sources);
    SimNetwork& network = cluster.simulator.network();
    for (const auto [node, source] : routes) network.Block(node->name(), source->name());
    co_await StartSecondCluster();
    for (const auto [node, source] : routes) network.Unblock(node->name(), source->name());
  }
};

// Which programs a fault can target, and whether reads must stay within their time bound.
enum class Scope : uint8_t {
  kCacheNode,     // Bounded.
  kRegionalNode,  // Bounded. Its machine has no clients, so its whole link may be disturbed.
  kMetadataNode,  // Bounded.
  kSource,
  kClient,
};

struct FaultKind {
  std::string_view name;
  Scope scope;
  Task<> (Fault::*inject)();
};

constexpr auto kFaultKinds = std::to_array<FaultKind>({
    {"kill_cache", Scope::kCacheNode, &Fault::KillProcess},
    {"pause_cache", Scope::kCacheNode, &Fault::PauseProcess},
    {"partition_caches", Scope::kCacheNode, &Fault::PartitionFrom<&Cluster::cache_nodes>},
    {"partition_cache_from_metadata", Scope::kCacheNode,
     &Fault::PartitionFrom<&Cluster::metadata_nodes>},
    {"damage_cache_files", Scope::kCacheNode, &Fault::DamageFiles},
    {"degrade_cache_disk", Scope::kCacheNode, &Fault::DegradeDisk},
    {"fill_cache_disk", Scope::kCacheNode, &Fault::FillDisk},
    {"limit_regional_uplink", Scope::kRegionalNode, &Fault::LimitUplink},
    {"corrupt_regional_packets", Scope::kRegionalNode, &Fault::CorruptPackets},
    {"partition_regional_from_source", Scope::kRegionalNode,
     &Fault::PartitionFrom<&Cluster::sources>},
    {"kill_metadata", Scope::kMetadataNode, &Fault::KillProcess},
    {"pause_metadata", Scope::kMetadataNode, &Fault::PauseProcess},
    {"isolate_metadata", Scope::kMetadataNode, &Fault::IsolateMachine},
    {"partition_metadata_from_source", Scope::kMetadataNode,
     &Fault::PartitionFrom<&Cluster::sources>},
    {"shift_metadata_clock", Scope::kMetadataNode, &Fault::ShiftClock},
    {"degrade_catalog", Scope::kMetadataNode, &Fault::DegradeCatalog},
    {"restart_catalog", Scope::kMetadataNode, &Fault::RestartCatalog},
    {"lose_catalog", Scope::kMetadataNode, &Fault::LoseCatalog},
    {"lose_unobserved_writes", Scope::kMetadataNode, &Fault::LoseUnobservedWrites},
    {"start_second_cluster", Scope::kMetadataNode, &Fault::StartSecondCluster},
    {"take_over_isolated_cluster", Scope::kMetadataNode, &Fault::TakeOverIsolatedCluster},
    {"cut_source_power", Scope::kSource, &Fault::CutPower},
    {"kill_source", Scope::kSource, &Fault::KillProcess},
    {"pause_source", Scope::kSource, &Fault::PauseProcess},
    {"limit_source_uplink", Scope::kSource, &Fault::LimitUplink},
    {"fill_source_disk", Scope::kSource, &Fault::FillDisk},
    {"shift_source_clock", Scope::kSource, &Fault::ShiftClock},
    {"replace_source_disk", Scope::kSource, &Fault::ReplaceSourceDisk},
    {"kill_client", Scope::kClient, &Fault::KillProcess},
    {"pause_client", Scope::kClient, &Fault::PauseProcess},
    {"isolate_client", Scope::kClient, &Fault::IsolateMachine},
    {"cut_client_power", Scope::kClient, &Fault::CutPower},
});

bool CanDelayReads(Scope scope) { return scope == Scope::kSource || scope == Scope::kClient; }

Program& DrawTarget(Cluster& cluster, Scope scope) {
  Random& random = cluster.simulator.random();
  switch (scope) {
    case Scope::kCacheNode:
      return *DrawElement(random, cluster.cache_nodes);
    case Scope::kRegionalNode:
      return *cluster.cache_nodes.back();
    case Scope::kMetadataNode:
      return *DrawElement(random, cluster.metadata_nodes);
    case Scope::kSource:
      return *DrawElement(random, cluster.sources);
    case Scope::kClient:
      return *DrawElement(random, cluster.clients);
  }
  std::unreachable();
}

Task<> InjectFault(Cluster& cluster, Oracle& oracle, FaultKind kind) {
  Fault fault{.cluster = cluster,
              .oracle = oracle,
              .target = DrawTarget(cluster, kind.scope),
              .duration = DrawDuration(cluster.simulator.random(), 20ms, 60s)};
  if (CanDelayReads(kind.scope))
    oracle.AllowDelaysUntil(cluster.simulator.clock().Now() + fault.duration);
  oracle.RecordEvent("fault", std::format("{} on {} for {:.3f} s", kind.name, fault.target.name(),
                                          ToSeconds(fault.duration)));
  co_await (fault.*kind.inject)();
}

FaultKind FindFaultKind(std::string_view name) {
  return kFaultKinds.at(std::ranges::find(kFaultKinds, name, &FaultKind::name) -
                        kFaultKinds.begin());
}

std::vector<FaultKind> DrawFaultKinds(Random& random) {
  const bool may_delay_reads = DrawBoolean(random, 0.65);
  const double kind_probability = DrawLogUniform(random, 0.1, 1);
  std::vector<FaultKind> kinds;
  while (kinds.empty()) {
    std::ranges::copy_if(kFaultKinds, std::back_inserter(kinds), [&](const FaultKind& kind) {
      return (may_delay_reads || !CanDelayReads(kind.scope)) &&
             DrawBoolean(random, kind_probability);
    });
  }

  // An old source under an equally old catalog, or under a recovery, is a restored backup.
  const auto replaces_catalog = [](const FaultKind& kind) {
    return kind.inject == &Fault::LoseCatalog || kind.inject == &Fault::LoseUnobservedWrites ||
           kind.inject == &Fault::StartSecondCluster ||
           kind.inject == &Fault::TakeOverIsolatedCluster;
  };
  const auto replaces_disk = [](const FaultKind& kind) {
    return kind.inject == &Fault::ReplaceSourceDisk;
  };
  if (std::ranges::any_of(kinds, replaces_disk) && std::ranges::any_of(kinds, replaces_catalog)) {
    DrawBoolean(random, 0.3) ? std::erase_if(kinds, replaces_catalog)
                             : std::erase_if(kinds, replaces_disk);
  }
  return kinds;
}

}  // namespace

SimInode CopyInode(const SimInode& inode) {
  SimInode copy = inode;
  for (auto& [name, child] : copy.entries) child = std::make_shared<SimInode>(CopyInode(*child));
  copy.Sync();
  return copy;
}

Task<> InjectFaults(Cluster& cluster, Oracle& oracle, Duration duration,
                    std::string_view fault_name) {
  Clock& clock = cluster.simulator.clock();
  Random& random = cluster.simulator.random();
  const std::vector<FaultKind> kinds =
      fault_name.empty() ? DrawFaultKinds(random) : std::vector{FindFaultKind(fault_name)};
  const Duration max_interval = DrawDuration(random, 4s, 20s);
  const TimePoint end = clock.Now() + duration;
  TaskGroup faults;
  while (clock.Now() < end) {
    co_await clock.Sleep(DrawDuration(random, 10ms, max_interval));
    // Commits and deletes take milliseconds, so half of the faults are timed to interrupt one.
    if (DrawBoolean(random)) {
      co_await WaitUntil(clock, clock.Now() + 2s, oracle.mutation_started());
      co_await clock.Sleep(DrawDuration(random, 200us, 200ms));
    }
    faults.Spawn(InjectFault(cluster, oracle, DrawElement(random, kinds)));
  }
  co_await faults.Join();
}

}  // namespace tidepool::simulation
