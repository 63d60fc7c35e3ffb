#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "control/batcher.h"
#include "control/meta_channel.h"
#include "control/process_identity.h"

namespace tidepool {

wire::HolderT EncodeHolder(const ProcessIdentity& process, std::string owner);
ProcessIdentity DecodeHolder(const wire::HolderT& holder);

struct PinnedVersion {
  wire::VersionT version;
  std::string pin;
};

// The process pins that one node, or one client without a node, holds in the catalog. Concurrent
// opens of one version share a request and a catalog record. Not thread-safe.
class PinSession {
 public:
  struct Options {
    std::string host;
    std::vector<std::string> boot_ids;  // Of this machine, with the current one last.
    bool is_direct = false;
  };

  PinSession(Runtime& runtime, MetaChannel& service, Options options);

  // `request` selects a version and has one holder. It never creates a named pin.
  Task<Result<PinnedVersion>> Open(wire::PinGroupT request);
  // If it fails, a later Synchronize() completes the release.
  Task<Status> Release(std::string dataset, std::string pin);
  // Runs Release() in the background.
  void StartRelease(const wire::PinGroupT& group, const wire::HolderT& holder);

  // Reconciles the session with the catalog: registers pins again after a recovery, adopts the
  // pins of the node's previous process, and releases those left by failed or duplicated requests.
  // Returns the groups that other clients on this machine created without a node.
  Task<Result<std::vector<wire::PinGroupT>>> Synchronize();

  [[nodiscard]] wire::HostPinsT ExportState() const;
  // `boot_history` is a durable ExportBootHistory(), saved before any pin of its boot was used.
  void ImportState(wire::HostPinsT state, const wire::HostPinsT& boot_history);
  [[nodiscard]] wire::HostPinsT ExportBootHistory() const {
    return {.host = options_.host, .boot_ids = options_.boot_ids};
  }

  // Returns the receipts of the groups that this object created and holds.
  [[nodiscard]] std::vector<wire::PinReceipt> GetReceipts() const;
  [[nodiscard]] const wire::HolderT* FindHolder(const std::string& pin) const;
  [[nodiscard]] const std::map<std::string, wire::PinGroupT>& groups() const { return groups_; }
  [[nodiscard]] uint64_t epoch() const { return epoch_; }

 private:
  struct Receipt {
    uint64_t epoch = 0;
    int64_t revision = 0;
    TimePoint time;
  };
  using OpenBatcher = Batcher<wire::PinGroupT, PinnedVersion>;
  using ReleaseBatcher = Batcher<std::string, void>;

  Task<Status> OpenBatch(const OpenBatcher::Batch& batch);
  Task<Status> ReleaseBatch(const std::string& dataset, const ReleaseBatcher::Batch& batch);
  // Repeats the exchange until the request and the reply have the same epoch.
  Task<Result<wire::HostPinsT>> ExchangePins();

  Clock& clock_;
  MetaChannel& service_;
  Options options_;
  std::string id_prefix_;  // Of the groups that this object creates.
  uint64_t group_count_ = 0;
  uint64_t epoch_ = 0;
  bool is_complete_ = false;
  std::map<std::string, wire::PinGroupT> groups_;
  std::map<std::string, uint64_t> pending_epochs_;  // Of the opens in progress, by group id.
  std::map<std::string, Receipt> receipts_;         // By group id.
  OpenBatcher opens_;
  ReleaseBatcher releases_;
  TaskGroup tasks_;
};

}  // namespace tidepool
