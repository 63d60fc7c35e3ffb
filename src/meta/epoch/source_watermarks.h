#pragma once

#include <map>
#include <set>
#include <string>
#include <variant>

#include "control/batcher.h"
#include "meta/epoch/epoch_catalog.h"
#include "meta/etcd/etcd_catalog.h"
#include "meta/records/dataset_cache.h"

namespace tidepool {

// Proves that the source is this cluster's, and has every acknowledged change. A watermark is
// written to every endpoint (see source_identity.h) and then named in the catalog, so a disk that
// lacks the catalog's watermark is empty, old or foreign. A mismatch is kUnavailable. Not
// thread-safe.
class SourceWatermarks {
 public:
  SourceWatermarks(Runtime& runtime, const SourceConfig& config, EpochCatalog& catalog,
                   DatasetCache& cache, SourceStore& source);

  // Loads the catalog's watermark. Without one, it gives the source its identity and the first
  // watermark.
  Task<Status> Start();

  // Checks that every endpoint has the catalog's watermark, and that no other epoch owns it.
  Task<Status> CheckSource();
  // The same for the endpoint that holds the control records.
  Task<Status> CheckControlEndpoint();

  // Refuses a takeover request for an endpoint other than the control endpoint.
  Task<Status> PollEndpointPinSessionTable(size_t endpoint_index, const EtcdConfig& etcd);

  // Succeeds once the catalog names a watermark that was written after the call, to disks that had
  // the previous watermark. A disk that lacks an object written before the call then fails every
  // check.
  Task<Status> AdvanceWatermark() { return batcher_.Submit({}, {}); }

  // Returns the catalog's watermark, followed by the first later watermarks on the control
  // endpoint. Of two disks that pass the checks, one has further watermarks if it has further
  // changes.
  Task<Result<std::vector<std::string>>> ListNewestWatermarks();

  // The identity with the newest watermark that this node has read or written.
  [[nodiscard]] const SourceIdentity& identity() const { return identity_; }
  // Like identity(), but with `watermark` if that is a later one of this epoch.
  [[nodiscard]] SourceIdentity GetIdentityCovering(const std::string& watermark) const;
  // The last check that the source answered.
  [[nodiscard]] const Status& last_check() const { return last_check_; }
  // Counts the checks of all endpoints that the source answered with a failure.
  [[nodiscard]] uint64_t mismatch_count() const { return mismatch_count_; }
  // Whether the last check found a disk from before the recovery that started the catalog's epoch.
  // That disk may have acknowledged changes which the recovery has not read.
  [[nodiscard]] bool has_earlier_epoch() const { return has_earlier_epoch_; }
  // Fails if an endpoint did not answer the last check.
  [[nodiscard]] const Status& availability() const { return availability_; }

 private:
  struct State {
    SourceIdentity identity;
    uint64_t sequence = 0;  // 0 if the epoch has no watermark.
    Revision revision = 0;
  };

  Task<Result<State>> ReadState();
  Task<Status> CheckState(const State& state);
  Task<Status> CheckEndpointWatermark(size_t endpoint_index);
  // Fails with kConflict if the endpoint lacks the watermark of `identity`, or another epoch owns
  // it.
  Task<Status> CheckEndpoint(SourceIdentity identity, size_t endpoint_index);
  // Fails with kConflict if the endpoint has a watermark above its pin session table's
  // `stamp_limit`.
  Task<Status> CheckWatermarkLimit(size_t endpoint_index);
  Task<Result<std::string>> ComputeWatermarkLimit(size_t endpoint_index);
  Task<Status> ClaimEndpoint(PinSessionTableStore& session_table, std::string stamp_limit = {});
  // Returns the error to report for the result of a check of all endpoints.
  Status RecordCheck(const Status& status);
  Task<Status> AdvanceUntilConfirmed();
  Task<Status> WriteNextWatermark(const State& state);
  Task<Status> AdoptSource(const SourceIdentity& identity);
  Task<Status> CheckLatestVersions();
  Task<Status> ReplaceOldWatermarks(size_t endpoint_index, SourceIdentity successor);

  Runtime& runtime_;
  const SourceConfig& config_;
  EpochCatalog& catalog_;
  DatasetCache& cache_;
  SourceStore& source_;
  SourceIdentity identity_;
  std::map<size_t, PinSessionTableStore>
      endpoint_session_tables_;         // By index, without the control endpoint.
  std::set<size_t> described_indexes_;  // Whose pin session tables have got this node's addresses.
  Status last_check_;
  uint64_t mismatch_count_ = 0;
  bool has_earlier_epoch_ = false;
  Status availability_;
  TaskGroup cleanup_task_;
  Batcher<std::monostate, void> batcher_;
};

// Returns an empty string if the catalog names no watermark.
Task<Result<std::string>> ReadCatalogWatermark(Catalog& catalog);
// `limit` is the `stamp_limit` of the endpoint's pin session table.
Task<Result<bool>> ExceedsWatermarkLimit(SourceStore& source, size_t endpoint_index,
                                         std::string limit);
// Returns 0 if the endpoint has no watermark of `epoch_id`.
Task<Result<uint64_t>> FindLastWatermarkSequence(SourceStore& source, size_t endpoint_index,
                                                 std::string epoch_id);

// Precedes a recovery, which accepts an old source. It fails with kConflict if only some endpoints
// have the cluster's identity, because the records on the others would be lost.
Task<Status> CheckSourceIsComplete(SourceStore& source, const SourceConfig& config);

}  // namespace tidepool
