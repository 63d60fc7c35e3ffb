#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "control/batcher.h"
#include "control/meta_channel.h"
#include "control/pin_markers.h"
#include "control/process_identity.h"
#include "control/settled_groups.h"

namespace tidepool {

wire::HolderT EncodeHolder(const ProcessIdentity& process, std::string owner);

struct PinnedVersion {
  wire::VersionT version;
  std::string pin;
};

// The process pins that one node, or one client without a node, holds in the catalog. Concurrent
// opens of one version share a request and a catalog record.
//
// A session knows every pin that was taken under its id, so it can report them all after etcd has
// lost some. A node that loses its state therefore starts a new session, which adopts the old one
// if the catalog is complete. Not thread-safe.
class PinSession {
 public:
  struct Options {
    std::string host;
    std::vector<std::string> boot_ids;  // Of this machine, with the current one last.
    bool is_direct = false;
    const PinMarkers* markers = nullptr;  // Proves the end of other sessions. Null if direct.
  };

  PinSession(Runtime& runtime, MetaChannel& service, Options options);

  // `request` selects a version and has one holder. It never creates a named pin.
  Task<Result<PinnedVersion>> Open(wire::PinGroupT request);
  // If it fails, a later Synchronize() completes the release.
  Task<Status> Release(std::string dataset, std::string pin);
  // Ends the pin in this session at once, and in the catalog in the background.
  void StartRelease(const wire::PinGroupT& group, const wire::HolderT& holder);

  // Reconciles the session with the catalog: registers pins again in a new pin round, adopts the
  // pins that the node's state lacks, and releases those that a failed request or a rollback left.
  // Returns the groups that other clients on this machine created without a node.
  Task<Result<std::vector<wire::PinGroupT>>> Synchronize();
  // Tells the service that a session without pins takes no more, so that no pin round awaits it.
  Task<Status> ReportEnd();
  // A node adopts no pins while the cluster gives its name to another node.
  void set_has_name_conflict(bool has_conflict) { has_name_conflict_ = has_conflict; }
  // Returns whether another node that runs on this machine has the session `session_id`.
  [[nodiscard]] bool IsOfOtherNode(std::string_view session_id) const;

  [[nodiscard]] wire::HostPinsT ExportState() const;
  void ImportState(wire::HostPinsT state, const PinMarkers& markers);
  // All of `boot_ids` but the last must have ended.
  void set_boot_ids(std::vector<std::string> boot_ids) { options_.boot_ids = std::move(boot_ids); }

  [[nodiscard]] const wire::HolderT* FindHolder(const std::string& pin) const;
  // Returns whether the session holds `pin`, or has held it.
  [[nodiscard]] bool IsKnownPin(const std::string& pin) const;
  // Returns the read plan of `pin`. It is null unless the session holds the pin, has opened its
  // version before, and knows of neither a release nor the loss of its owner's permission.
  [[nodiscard]] const wire::VersionT* FindVersion(const std::string& pin) const;
  [[nodiscard]] const std::map<std::string, wire::PinGroupT>& groups() const { return groups_; }
  [[nodiscard]] const std::string& id() const { return id_; }
  [[nodiscard]] uint64_t round_id() const { return round_id_; }

 private:
  struct PendingOpen {
    uint64_t group_number = 0;
    uint64_t round_id = 0;
  };
  using VersionKey = std::tuple<std::string, uint64_t, std::string>;  // With the content id.
  using OpenBatcher = Batcher<wire::PinGroupT, PinnedVersion>;
  using ReleaseBatcher = Batcher<std::string, void>;

  Task<Status> OpenBatch(const OpenBatcher::Batch& batch);
  void AddVersion(const wire::VersionT& version);
  void RemoveHolder(const std::string& pin);
  // Compares the groups `ids` with the catalog's, and drops the versions that no group holds.
  void ConfirmPins(const std::set<std::string>& ids, const std::vector<wire::PinGroupT>& listed);
  void SettleOpen(const std::string& group_id);
  Task<Status> ReleaseBatch(const std::string& dataset, const ReleaseBatcher::Batch& batch);
  // Repeats the exchange until the request and the reply have the same pin round, and every
  // awaited session that has ended on this machine is reported.
  Task<Result<wire::HostPinsT>> ExchangePins();
  [[nodiscard]] bool HasEnded(const wire::SessionT& session) const;
  // Releases the holders of the catalog's `group` that this session does not hold.
  void ReleaseFormerHolders(const wire::PinGroupT& group);

  Clock& clock_;
  MetaChannel& service_;
  Options options_;
  std::string id_;
  std::string id_prefix_;  // Of the groups that this object creates.
  bool has_name_conflict_ = false;
  uint64_t group_count_ = 0;
  uint64_t round_id_ = 0;
  std::map<std::string, wire::PinGroupT> groups_;
  std::map<std::string, PendingOpen> pending_opens_;  // By group id.
  std::vector<std::string> adopted_session_ids_;      // Oldest first.
  std::map<VersionKey, wire::VersionT> versions_;
  // Pins of `groups_` that the catalog lacks, or may lack because the state file was outdated.
  std::set<std::string> unconfirmed_pins_;
  SettledGroups settled_groups_;
  OpenBatcher opens_;
  ReleaseBatcher releases_;
  TaskGroup tasks_;
};

}  // namespace tidepool
