#pragma once

#include <list>
#include <memory>
#include <vector>

#include "client/api/client_core.h"
#include "meta/catalog/memory_catalog.h"
#include "program.h"

namespace tidepool::simulation {

inline constexpr Duration kDraftTimeout = 30s;
inline const std::vector<Address> kMetadataAddresses = {"meta-0:7600", "meta-1:7600"};
inline constexpr double kLinkRate = 200e6;

// The real source, metadata and node code on simulated machines, in a topology drawn from the
// simulator's seed.
struct Cluster {
  explicit Cluster(Simulator& simulator, Duration draft_timeout = kDraftTimeout);

  Host& AddHost(const std::string& name);
  // Adds a program and starts it.
  Program& AddProgram(const std::string& name, Host& host, Program::Main main);
  // Kills every program of `host` and discards part of its unsynced writes.
  void CutPower(Host& host);
  void StartPrograms(const Host& host);
  // Returns the names of the blobs on the source's disks.
  [[nodiscard]] std::set<std::string> ListBlobs() const;

  Simulator& simulator;
  // Short enough to end in an outage of the source, and for a recovery to finish among the faults.
  Duration source_lease;
  MemoryCatalogServer catalog;
  SourceConfig source;
  std::list<Host> hosts;
  std::list<Program> programs;
  std::vector<Program*> sources;
  std::vector<Program*> metadata_nodes;
  std::vector<Program*> cache_nodes;  // Host nodes, then the regional node.
  std::vector<Program*> clients;
  Semaphore disk_replacement_mutex{1};
  std::set<std::string> detached_blobs;  // Of the source, while one of its disks is replaced.
  // Receives the root directories whenever a disk of the source's first endpoint is swapped.
  std::function<void(const SimInode& detached, const SimInode& attached)> on_disk_swap;
};

// Returns a client that runs in `program` and uses its host's node, if there is one.
std::unique_ptr<ClientCore> ConnectClient(Program& program);

}  // namespace tidepool::simulation
