#pragma once

#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "control/snapshot_session.h"
#include "snapshot/node/part_publisher.h"
#include "snapshot/node/piece_table.h"
#include "snapshot/node/rank_session.h"
#include "snapshot/node/replicator.h"

namespace tidepool {

// A node's share of the job that saves to one dataset: its local ranks, their parts, and the pieces
// of other hosts' parts. It reports them to the metadata service, and frees, uploads and repairs
// them as the job's record says. Not thread-safe.
class JobAgent {
 public:
  // Everything referenced here must outlive the agent.
  struct Dependencies {
    Runtime& runtime;
    RpcClient& rpc;
    const std::vector<Address>& metadata;
    const std::string& node_name;
    PieceTable& pieces;
    Replicator& replicator;
    PartPublisher& publisher;
  };

  JobAgent(const Dependencies& dependencies, std::string dataset);

  // The rank is reported for as long as `session` exists. Its unresolved parts keep it alive.
  void AddRank(const std::shared_ptr<RankSession>& session);
  void NotifyChanged(bool is_urgent) { session_.NotifyChanged(is_urgent); }
  // A metadata node can take only a few reports of each host for a snapshot or a vote, so a change
  // is urgent only if no other local rank has yet to make it.
  void NotifyRankChanged(const RankSession& session, bool is_urgent);

  // Indexes and replicates `data` in the background.
  void StartPart(std::shared_ptr<RankSession> origin, wire::SubmitRequestT request,
                 SharedBuffer data);
  // Fails with kConflict if the record shows that the snapshot has ended.
  [[nodiscard]] Status CheckNeeded(const wire::SnapshotId& id, bool is_durable) const;
  void AddReplica(const wire::PieceAddressT& address, bool is_durable, Piece piece);
  // Returns a read-only descriptor of the data of a local rank's part, and the data's size.
  [[nodiscard]] Result<std::pair<FileDescriptor, uint64_t>> OpenStagingFile(
      const wire::ReadPieceRequestT& request) const;

  [[nodiscard]] bool IsEmpty() const { return parts_.empty() && builds_.empty(); }

 private:
  // The attempt's nonce, the step, the rank and the root hash.
  using PartKey = std::tuple<uint64_t, uint64_t, uint32_t, uint64_t>;

  struct HeldPiece {
    std::vector<uint64_t> checksums;
    std::shared_ptr<void> table_entry;  // It owns the bytes.
  };

  struct Part {
    wire::PartReportT report;
    bool is_durable = false;
    std::map<uint32_t, HeldPiece> pieces;
    std::shared_ptr<RankSession> origin;  // Null for replicas, and once the part is resolved.
    TimePoint confirmation_time;          // When a record last knew of its attempt.
    SharedBuffer staging;                 // Empty for replicas.
    PartReaderOptions upload_source;      // It has the holders of the latest task.
    TaskGroup replication;
    TaskGroup upload;
  };

  static PartKey GetPartKey(const wire::ReadPieceRequestT& request) {
    return {request.id.attempt().nonce(), request.id.step(), request.rank, request.root_hash};
  }

  // Returns the attached ranks, sorted.
  [[nodiscard]] std::vector<uint32_t> ListRanks(const wire::AttemptId& attempt) const;
  // Divides this node's pieces among a few successors, with few holders for each part: the cost of
  // the metadata service grows with their number.
  [[nodiscard]] size_t ComputeRotation(const Part& part, uint32_t piece) const;
  [[nodiscard]] size_t CountOwnParts(const wire::SnapshotId& id,
                                     const std::function<bool(const Part&)>& predicate) const;
  Part& GetOrAddPart(const wire::SnapshotId& id, uint32_t rank, const wire::PartLayout& layout);
  void AddPiece(Part& part, uint32_t index, Piece piece);
  Part* FindPart(const wire::PartLocationT& location);
  [[nodiscard]] wire::PartLocationT LocateOwnPart(const Part& part) const;
  [[nodiscard]] Replicator::Request MakeCopyRequest(const Part& part, wire::PartLocationT location,
                                                    uint32_t piece) const;
  wire::SnapshotReportT MakeReport();
  void ApplyDirective(const wire::SnapshotDirectiveT& directive);
  void ResetUploads();
  void ApplyRecord();

  Task<> BuildOwnPart(std::shared_ptr<RankSession> origin, wire::SubmitRequestT request,
                      SharedBuffer data);
  Task<> ReplicatePart(Part& part, uint32_t copy_count);
  Task<Status> ReplicatePiece(Part& part, uint32_t copy_count, uint32_t piece);
  Task<> RepairPart(Part& part, wire::PartLocationT location, uint32_t pieces);
  void StartUpload(Part& part, wire::PartLocationT location);
  void FailSnapshot(RankSession& origin, uint64_t step, const Error& error);

  Dependencies dependencies_;
  std::string dataset_;
  wire::SnapshotJobT record_;  // The newest that has arrived. Its revision is 0 until then.
  std::vector<std::weak_ptr<RankSession>> ranks_;
  std::map<PartKey, Part> parts_;
  bool is_upload_failing_ = false;  // As reported.
  TaskGroup builds_;
  SnapshotSession session_;
};

}  // namespace tidepool
