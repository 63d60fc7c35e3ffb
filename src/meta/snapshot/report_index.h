// What one metadata node knows of a job from the reports of its sessions. It has no I/O, and the
// cost of a report does not depend on the number of ranks.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <span>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "meta/records/snapshot_lineage.h"

namespace tidepool {

inline constexpr uint32_t kMaxJobRankCount = 1 << 20;

// A wire::ReportSection that the index has applied.
struct AppliedSection {
  SnapshotKey key;
  uint64_t change_number = 0;
  uint64_t serial_number = 0;
  uint64_t snapshot_serial_number = 0;  // 0 if applying it again could have another effect.
};

// One SnapshotSession.
struct Reporter {
  // Returns whether a request has arrived in the last `interval_count` intervals.
  [[nodiscard]] bool IsLive(TimePoint now, int interval_count) const {
    return now - last_request_time < interval_count * interval;
  }

  std::string host;  // Empty for a rank.
  std::string rack;  // See SnapshotReport.
  bool is_upload_failing = false;
  TimePoint last_request_time;
  Duration interval = kHeartbeatInterval;
  uint64_t request_count = 0;
  bool is_disconnected = false;  // Its copies are not shown as live. Only silence causes a repair.
  uint64_t report_number = 0;
  std::vector<AppliedSection> sections;  // Of that report.
  std::vector<std::pair<uint64_t, uint32_t>>
      ranks;  // The nonce of each one's attempt, and the rank.
  bool has_attached_rank = false;
  std::string refusal;  // See SnapshotDirective.
};

// What one reporter last said about one part.
struct Holding {
  // Returns false if a later report omits the part.
  [[nodiscard]] bool IsCurrent() const {
    return std::ranges::contains(reporter->sections, section_serial_number,
                                 &AppliedSection::serial_number);
  }

  std::shared_ptr<const Reporter> reporter;
  uint64_t section_serial_number = 0;
  uint32_t pieces = 0;
  bool is_origin = false;
  bool is_uploaded = false;
  bool has_upload_error = false;
};

struct IndexedPart {
  [[nodiscard]] bool IsUploaded() const;

  wire::PartLayout layout;    // Has no pieces until a holder has reported.
  bool is_ambiguous = false;  // Two holders have different content.
  bool is_replicated = false;
  bool has_finished_writer = false;  // According to the catalog.
  std::vector<Holding> holdings;
  // The holders that the origin has named, at `replication_time`. A Holding overrides its entry.
  std::vector<wire::PieceHolderT> replicas;
  TimePoint replication_time;
};

struct IndexedSnapshot {
  wire::SnapshotId id;
  uint64_t serial_number = 0;
  std::unordered_map<uint32_t, IndexedPart> parts;  // By rank.
  bool has_origin = false;                          // The next two fields are known.
  std::string name;
  bool is_durable = false;
  std::string conflict;  // Why the parts are not those of one save.
  std::string upload_error;
  uint32_t replicated_count = 0;
  uint32_t uploaded_count = 0;
  // Of the replicated parts.
  uint32_t min_copy_count = UINT32_MAX;
  uint64_t total_bytes = 0;
};

// Each number is the maximum of the ranks' values.
struct IndexedAttempt {
  wire::AttemptId id;
  wire::JoinJobRequestT join;
  uint32_t running_ballot = 0;  // Nonzero if a rank has seen the attempt run with this ballot.
  uint32_t rejected_ballot = 0;
  uint32_t loaded_ballot = 0;
  std::vector<bool> loaded_ranks;  // Those that have loaded `loaded_ballot`.
  uint32_t loaded_count = 0;
  uint64_t min_step = 0;
  uint64_t min_durable_step = 0;
};

class ReportIndex {
 public:
  using SessionKey = std::pair<uint64_t, std::string>;  // The session id and the peer's name.

  // Returns the reporter of `key`, which is new if its `report_number` is 0.
  std::shared_ptr<Reporter> RecordRequest(const SessionKey& key, TimePoint now, Duration interval);
  // Replaces the previous report of `reporter`, and ignores what `job` does not need. The caller
  // has removed the attempts that may not publish, and the `host` unless the sender is a node.
  // `report` has the parts of those `sections` that are not indexed.
  void ApplyReport(const std::shared_ptr<Reporter>& reporter, uint64_t number,
                   wire::SnapshotReportT report, std::span<const wire::ReportSectionT> sections,
                   const wire::SnapshotJobT& job);
  // Returns the earlier application of `section` if another one would have no effect, or null.
  [[nodiscard]] const AppliedSection* FindIndexedSection(const Reporter& reporter,
                                                         const wire::ReportSectionT& section) const;
  // Returns false if the part was already known to be uploaded.
  bool MarkWriterFinished(const wire::SnapshotId& id, uint32_t rank);
  // Forgets the attempts and snapshots that no successor of `job` can need.
  void RemoveUnneeded(const wire::SnapshotJobT& job);
  // Forgets the reporters that have been silent for long, and hold no indexed part.
  void RemoveSilentReporters(TimePoint now);

  // Each returns null if there is none.
  [[nodiscard]] const IndexedAttempt* FindAttempt(const wire::AttemptId& id) const;
  [[nodiscard]] const IndexedAttempt* FindNewestAttempt() const;
  [[nodiscard]] const IndexedSnapshot* FindSnapshot(const wire::SnapshotId& id) const;

  // Those of one attempt are in the order of their steps.
  [[nodiscard]] auto GetSnapshots() const { return snapshots_ | std::views::values; }
  [[nodiscard]] auto GetReporters() const { return reporters_ | std::views::values; }
  [[nodiscard]] size_t reporter_count() const { return reporters_.size(); }

 private:
  // Returns false if `report` is invalid.
  bool ApplyAttempt(const wire::AttemptReportT& report);
  // `has_rank` is whether the part's rank reports through `reporter`.
  void ApplyPart(const std::shared_ptr<Reporter>& reporter, wire::PartReportT& report,
                 bool has_rank, uint64_t section_serial_number, const wire::SnapshotJobT& job);
  AppliedSection ApplySection(const std::shared_ptr<Reporter>& reporter,
                              const wire::ReportSectionT& section,
                              std::span<wire::PartReportT> parts, const wire::SnapshotJobT& job);

  std::map<SessionKey, std::shared_ptr<Reporter>> reporters_;
  std::map<uint64_t, IndexedAttempt> attempts_;  // By nonce.
  std::map<SnapshotKey, IndexedSnapshot> snapshots_;
  uint64_t last_serial_number_ = 0;
};

}  // namespace tidepool
