// The records of the catalog, which are also its durable copies in the source tier.
//
// A change that must survive the loss of the catalog takes three steps: a pending state in the
// catalog, a record in the source, and the final state in the catalog. Clients observe the change
// at the third step. States only move forward, in the order of their declaration.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "format/label.h"
#include "format/members.h"

namespace tidepool {

inline constexpr int kRecordFormatVersion = 1;
// A metadata node serves only a catalog whose cluster record it can read, so a new version excludes
// the earlier releases. Version 2 moved the records to the control endpoint. Version 3 added
// EpochRecord::first_version. See MigrateCatalog.
inline constexpr int kClusterFormatVersion = 3;

// The highest version number or retention sequence that FormatSequenceNumber keeps in order.
inline constexpr uint64_t kMaxSequenceNumber = 999'999'999'999;

// Pads `number` so that the order of the strings is the order of the numbers.
std::string FormatSequenceNumber(uint64_t number);
int64_t ToUnixMilliseconds(WallTime time);

enum class VersionState : uint8_t {
  kCommitting,  // Pending: numbered, but not visible.
  kLive,
  kDeleting,    // Pending: still visible.
  kDeleted,     // Opens only from an existing pin.
  kCollecting,  // Can never be pinned again. Its blobs are being deleted.
  kCollected,
};

struct VersionRecord {
  static constexpr std::string_view kKind = "versions";

  uint64_t number = 0;
  VersionState state = VersionState::kCommitting;
  std::string attempt;
  std::string draft;
  std::string writers_digest;
  std::string manifest_root_base64;
  uint64_t object_count = 0;
  uint64_t total_bytes = 0;
  bool is_checkpoint = false;
  int64_t published_at_ms = 0;
  std::string delete_request_id;
  // Counts the pins taken after the deletion, so that they conflict with a running collector.
  uint64_t late_pin_count = 0;
  // A pin round that began before the commit. No pin on the version is older than that round.
  uint64_t round_id = 0;
  bool is_partial = false;  // See CommitOptions.
  std::string creator;      // DatasetHead::creator, for a recovery.
  // A source watermark that was written after the version's blobs. It is set when the version
  // becomes visible, and is empty or of an earlier epoch after a recovery.
  std::string stamp;
  std::string token;  // Of its attempt. Empty if no later call can have that token.
  // Set in a tombstone once the source has the record of `token`, and a watermark that follows it.
  bool is_token_stamped = false;
  // No later call can have its token. With an empty `token` and without this, the token is unknown.
  bool has_random_token = false;
  // Earlier releases wrote the index entry first, so theirs does not prove that the commit passed.
  bool is_indexed_after_epoch_check = false;
  uint64_t parent_version = 0;  // The version that it changed. 0 without one, or if unknown.
  uint64_t overwrite_hash = 0;  // See AddReplacedKey. 0 if it replaced no file of a save.
  // It is complete, and has no parent or is a mark. Another complete one may inherit mixed files.
  bool is_whole = false;
  bool is_expired = false;  // The retention has deleted it.

  [[nodiscard]] std::string GetId() const { return FormatSequenceNumber(number); }
  [[nodiscard]] bool IsVisible() const {
    return state == VersionState::kLive || state == VersionState::kDeleting;
  }
  [[nodiscard]] bool IsPending() const {
    return state == VersionState::kCommitting || state == VersionState::kDeleting;
  }
  [[nodiscard]] bool IsTombstone() const { return state == VersionState::kCollected; }
};

enum class DraftState : uint8_t { kOpen, kCommitted, kAborted, kCollected };

// One attempt of a draft. A recovery aborts every draft, so the source has a record only of an
// aborted one whose blobs are being deleted.
struct DraftRecord {
  static constexpr std::string_view kKind = "drafts";

  std::string attempt;
  DraftState state = DraftState::kOpen;
  std::string name;
  std::string token;
  uint64_t base_version = 0;  // Pinned while the draft is open. 0 without a base.
  bool is_checkpoint = false;
  int64_t created_at_ms = 0;
  std::string abort_reason;
  std::string owner;  // The name of the identity that began the attempt, if it is known.
  uint64_t expected_version = 0;  // The latest version when the attempt began, or 0.
  bool is_base_latest = false;    // The commit is rebased.
  bool has_random_token = false;
  // The last commit requests that were refused without an abort. Their duplicates are refused too.
  std::vector<std::string> refused_request_ids;

  [[nodiscard]] std::string GetId() const { return attempt; }
  // A stored draft may have a base and no `expected_version`.
  [[nodiscard]] uint64_t GetExpectedVersion() const {
    return std::max(expected_version, base_version);
  }
  [[nodiscard]] bool IsTombstone() const {
    return state == DraftState::kCommitted || state == DraftState::kCollected;
  }
};

// What a repetition of a commit is compared with. It is only in the source: see attempt_records.h.
struct AttemptRecord {
  DraftRecord draft;
  std::vector<uint64_t> writer_hashes;
};

enum class NamedPinState : uint8_t { kCreating, kActive, kReleasing, kReleased };

struct NamedPinRecord {
  static constexpr std::string_view kKind = "pins";

  std::string id;
  NamedPinState state = NamedPinState::kCreating;
  std::string name;
  uint64_t version = 0;
  std::string owner;
  int64_t created_at_ms = 0;
  std::string release_request_id;

  [[nodiscard]] std::string GetId() const { return id; }
  [[nodiscard]] bool IsPending() const {
    return state == NamedPinState::kCreating || state == NamedPinState::kReleasing;
  }
  [[nodiscard]] bool IsTombstone() const { return state == NamedPinState::kReleased; }
};

struct RetentionRecord {
  static constexpr std::string_view kKind = "retention";

  uint64_t sequence = 0;
  uint64_t retain_count = 0;
  std::string request_id;
  bool is_pending = false;

  [[nodiscard]] std::string GetId() const { return FormatSequenceNumber(sequence); }
};

// Lets a commit that lost a race merge again without losing to shorter commits for ever. Other
// commits wait for it, but at most for `duration_ms`, so its metadata node may fail.
struct CommitReservation {
  std::string attempt;
  int64_t duration_ms = 0;

  bool operator==(const CommitReservation&) const = default;
};

// Rewritten with every change to a dataset's records, so its revision is the dataset's revision.
struct DatasetHead {
  uint64_t last_version = 0;
  uint64_t attempt_count = 0;
  uint64_t release_count = 0;  // Of named pins.
  uint64_t erase_count = 0;    // Of tombstones. A change invalidates incremental reads.
  // Of all changes so far. It distinguishes states to which a rollback gave the same revision.
  uint64_t history_hash = 0;
  RetentionRecord retention;
  std::string creator;  // The owner of the draft that became the first version, if it is known.
  CommitReservation reservation;
  int64_t last_published_at_ms = 0;
  // Counts the times that changes became final before a watermark followed their records. It is
  // reset with the next watermark, which precedes their acknowledgement.
  uint64_t unstamped_count = 0;
  // The last version whose writers have discarded blobs, until a sweep follows it. Otherwise 0.
  uint64_t unswept_version = 0;
  bool is_audited = false;  // The versions that a recovery has restored have all of their blobs.
  // The sequence of the last setting that a request has started, and the count that it replaced.
  // A recovery restores neither, because its pending setting is already in the source.
  uint64_t requested_retention_sequence = 0;
  uint64_t previous_retain_count = 0;

  // Returns the count of the newest setting that is known to survive the loss of the catalog.
  [[nodiscard]] uint64_t GetDurableRetainCount() const {
    return retention.is_pending && retention.sequence == requested_retention_sequence
               ? previous_retain_count
               : retention.retain_count;
  }
};

// An epoch is the lifetime of one catalog, from initialization or a recovery to the next recovery.
struct EpochRecord {
  std::string cluster_id;
  uint64_t number = 0;
  // Names the directory of the epoch's records in the source.
  std::string id;
  // CatalogClient::CountUnloggedRevisions() at the start of the epoch.
  int64_t unlogged_revision_count = 0;
  // Ends every attempt id of the epoch: see ownership.h. If an earlier release has started the
  // epoch, it is that of the previous one, or empty.
  std::string attempt_suffix;
  // The lowest version number and retention sequence that the epoch assigns, in every dataset. It
  // is 0 in the first epoch, and in one that an earlier release has recovered.
  uint64_t first_version = 0;
  bool has_accepted_loss = false;  // Whether `recover --accept-loss` started it or an ancestor.

  [[nodiscard]] bool IsRecovered() const { return number > 1; }
  bool operator==(const EpochRecord&) const = default;
};

// Lets the epoch `epoch_id` free the blobs of earlier epochs. It is only in the catalog.
struct AdoptionRecord {
  std::string epoch_id;
  std::vector<std::string> attempt_suffixes;
};

enum class ClusterState : uint8_t {
  kRecovering,
  kActivating,  // Pending: the catalog is complete, and the source may not name its epoch yet.
  kReady,
  kOutdated,  // The source has changes that the catalog lacks.
};

struct ClusterRecord {
  ClusterState state = ClusterState::kRecovering;
  EpochRecord epoch;

  bool operator==(const ClusterRecord&) const = default;
};

struct MemberHead {
  uint64_t number = 0;
  uint64_t last_removal_number = 0;
};

struct MemberRecord {
  Member member;
  uint64_t list_number = 0;  // Of the last change.
  // Of the last change to more than the availability. 0 stands for `list_number`.
  uint64_t description_number = 0;

  [[nodiscard]] uint64_t GetDescriptionNumber() const {
    return description_number != 0 ? description_number : list_number;
  }
};

// What one transaction changed in the member list.
struct MemberChange {
  int64_t previous_revision = 0;      // Of the MemberHead that it replaced.
  std::vector<MemberRecord> records;  // That of a removed member has no addresses.
};

// Records are JSON objects with a "format" field. These are defined for every record above.
template <typename Record>
struct RecordCodec {
  static std::string Encode(const Record& record);
  static Result<Record> Decode(std::string_view text);
};

template <typename Record>
std::string EncodeRecord(const Record& record) {
  return RecordCodec<Record>::Encode(record);
}

// The empty value of an absent catalog key decodes as a default record.
template <typename Record>
Result<Record> DecodeRecord(std::string_view text) {
  return text.empty() ? Record{} : RecordCodec<Record>::Decode(text);
}

// Accepts the output of GenerateId.
Status ValidateId(std::string_view kind, std::string_view id);

}  // namespace tidepool
