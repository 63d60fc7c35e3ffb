#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <utility>

#include "base/random.h"
#include "base/sync.h"
#include "meta/catalog/catalog.h"
#include "meta/records/pin_session_table.h"
#include "meta/records/records.h"
#include "source/source_store.h"

namespace tidepool {

// What a failure of EstablishEpoch asks of the operator.
enum class EpochRemedy : uint8_t {
  kNone,
  kRecoverCatalog,
  kCorrectSource,  // The catalog may be intact, and a recovery would fail or lose versions.
};

EpochRemedy GetEpochRemedy(const Error& error);

// A catalog whose first epoch never became active has served nothing, whatever its cluster id.
bool IsCatalogUnused(const ClusterRecord& cluster);

Task<Result<EpochRecord>> MakeNextEpoch(CatalogClient& catalog, EpochRecord previous,
                                        Random& random);

// Empty objects by which a recovery recognizes its disk. Its epoch becomes active only on a disk
// that has the last one, because another disk may lack copies, or have records that it has not
// read.
enum class RecoveryMarker : uint8_t {
  kStarted,   // Precedes every read of a record.
  kFenced,    // Follows the last change of the old epoch.
  kPrepared,  // Follows the last copy.
};
inline constexpr std::array kRecoveryMarkers{RecoveryMarker::kStarted, RecoveryMarker::kFenced,
                                             RecoveryMarker::kPrepared};

std::string GetRecoveryMarkerPath(const EpochRecord& epoch, RecoveryMarker marker);
// The first epoch needs no marker, nor does one whose epoch record and other objects are on the
// disk.
Task<Result<bool>> IsEpochPrepared(SourceStore& source, const EpochRecord& epoch);

// Returns the epoch on which `catalog` and `source` agree, or kConflict if they differ. It
// initializes a cluster if both are empty, and completes an interrupted activation.
Task<Result<EpochRecord>> EstablishEpoch(CatalogClient& catalog, SourceStore& source,
                                         Random& random);

// The generation and the revision of the last EpochCatalog::RaiseFence() that a reply has shown.
// Clients without a node come and go all the time, so their fence is not that of the nodes.
struct FencePositions {
  using Position = std::pair<Generation, Revision>;

  [[nodiscard]] Position Get(bool is_direct) const { return is_direct ? direct : node; }
  void AdvanceTo(const FencePositions& other) {
    node = std::max(node, other.node);
    direct = std::max(direct, other.direct);
  }
  bool operator==(const FencePositions&) const = default;

  Position node;
  Position direct;
};

// The catalog during one epoch. Every transaction is conditional on the cluster record, so nothing
// reads or writes a catalog that was emptied, replaced or found to be outdated.
// No reply is older than one that preceded its request: a stale read is repeated, and a write that
// gets an older revision marks the catalog as outdated.
class EpochCatalog final : public Catalog {
 public:
  EpochCatalog(CatalogClient& catalog, SourceStore& source, PinSessionTableStore& session_table,
               ClusterRecord cluster);

  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override;

  // Fails if etcd was restored from a snapshot, or the source has another epoch.
  Task<Status> VerifyEpoch();
  // Reads the pin session table, and fails if a recovery has claimed it for a later epoch, whose
  // records omit all later writes of this one.
  Task<Status> VerifyEpochIsCurrent();
  // The same for the cached pin session table.
  Task<Status> CheckPinSessionTableEpoch();
  // Afterwards, no read is older than the call, even if etcd serves stale reads.
  Task<Status> ExcludeStaleReads();
  // Tells every node whose transaction follows that the pin session table has fewer active sessions
  // of a kind.
  Task<Status> RaiseFence(bool is_direct);
  // Stops every metadata node from using the catalog until a recovery. Returns the error to report.
  Task<std::unexpected<Error>> MarkOutdated(std::string evidence);

  [[nodiscard]] const EpochRecord& epoch() const { return cluster_.epoch; }
  [[nodiscard]] Revision latest_revision() const { return latest_revision_; }
  [[nodiscard]] Generation latest_generation() const { return latest_generation_; }
  [[nodiscard]] FencePositions latest_fences() const { return latest_fences_; }
  // Set when the epoch has ended. All later transactions fail.
  Event& ended() { return ended_; }

 private:
  Task<Result<CatalogReply>> ExecuteInOrder(CatalogTransaction transaction);
  std::unexpected<Error> EndEpoch();

  CatalogClient& catalog_;
  SourceStore& source_;
  PinSessionTableStore& session_table_;
  ClusterRecord cluster_;
  CatalogCondition cluster_condition_;
  Revision latest_revision_ = 0;
  Generation latest_generation_ = 0;
  FencePositions latest_fences_;
  std::string outdated_evidence_;
  Event ended_;
};

}  // namespace tidepool
