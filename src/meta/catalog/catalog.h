#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/task.h"

namespace tidepool {

// etcd's default limit on the conditions, and on the operations, of one transaction.
inline constexpr size_t kMaxTransactionSize = 128;
// Keys that a caller may put in a transaction, leaving capacity for the layers below it.
inline constexpr size_t kMaxKeysPerTransaction = 120;

// Entries per read. Records reach 8 KiB, and etcd's JSON gateway refuses replies above 4 MiB.
inline constexpr size_t kCatalogPageSize = 384;

// The reads that one large scan has in progress.
inline constexpr size_t kCatalogReadConcurrency = 8;

// Increases with each transaction that writes.
using Revision = int64_t;

// Numbers, from 1, the periods in which one client knows that etcd has lost no write. A new one
// starts with each new etcd process, each election and each request that fails despite retries.
using Generation = uint64_t;

struct CatalogEntry {
  std::string key;
  std::string value;
  Revision revision = 0;  // Of the last write.

  bool operator==(const CatalogEntry&) const = default;
};

struct KeyRange {
  std::string begin;
  std::string end;  // Exclusive. If it is empty, the range is the key `begin`.
  // For reads only.
  size_t limit = 0;  // 0 is unlimited.
  Revision min_revision = 0;
};

KeyRange MakePrefixRange(std::string prefix, Revision min_revision = 0);

struct CatalogCondition {
  std::string key;
  Revision revision = 0;             // 0 requires that the key is absent.
  std::optional<std::string> value;  // If set, it is compared instead of `revision`.
};

// If all conditions hold, the operations run atomically in the order of these fields. No key may be
// written twice.
struct CatalogTransaction {
  std::vector<CatalogCondition> conditions;
  std::vector<KeyRange> reads;
  std::vector<CatalogEntry> puts;
  std::vector<KeyRange> deletes;

  [[nodiscard]] bool IsReadOnly() const { return puts.empty() && deletes.empty(); }
};

struct CatalogReply {
  bool succeeded = false;
  Revision revision = 0;
  Generation generation = 0;
  std::vector<std::vector<CatalogEntry>> reads;  // One per read if `succeeded`, sorted by key.
  // One per read: the keys in its range, whatever its `limit` and `min_revision`.
  std::vector<size_t> key_counts;

  // Returns the result of a single-key read, which has revision 0 if the key is absent.
  [[nodiscard]] CatalogEntry GetEntry(size_t read_index) const;
};

// A linearizable key-value store: the subset of etcd that the metadata service uses.
class Catalog {
 public:
  virtual ~Catalog() = default;

  // A transaction may be submitted more than once. It may therefore have been applied even if the
  // result is an error or has `succeeded` false, and callers read again to find out.
  virtual Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) = 0;

  Task<Result<CatalogEntry>> ReadEntry(std::string key);

  // Visits the keys below `prefix` in order and in pages. It is not a snapshot, but it visits
  // every key that exists for the whole scan and was last written at `min_revision` or later.
  Task<Status> ScanPrefix(std::string prefix, std::function<Status(CatalogEntry&)> visit,
                          Revision min_revision = 0, size_t page_size = kCatalogPageSize);
  // Returns what a scan of `range` visits, in order. After the first page it reads several at a
  // time, and from narrow ranges, because etcd counts the whole range of every read.
  Task<Result<std::vector<CatalogEntry>>> ReadRange(KeyRange range);
};

struct ServerProcesses {
  size_t member_count = 0;
  // One for each member that has just served a linearizable read. A restart changes it.
  std::vector<std::string> ids;
  uint64_t term = 0;  // The highest Raft term that they reported. An election changes it.

  [[nodiscard]] bool HasMajority() const { return 2 * ids.size() > member_count; }
};

struct CatalogUsage {
  uint64_t used_bytes = 0;   // Without the free pages of the database file.
  uint64_t file_bytes = 0;   // What etcd compares with the quota.
  uint64_t quota_bytes = 0;  // 0 if it is unknown or unlimited.
  Revision revision = 0;
  // NOSPACE: every put fails with kStorageFull, and so does every read once the file is too large.
  bool has_alarm = false;
  std::string unsupported_version;  // The release of a member, if one runs an unsupported release.
};

inline constexpr std::string_view kNoSpaceMessage =
    "etcd has a NOSPACE alarm and refuses requests: if that lasts, raise its quota-backend-bytes";

// The connection to the cluster that stores a catalog.
class CatalogClient : public Catalog {
 public:
  // Discards the history before `revision`.
  virtual Task<Status> Compact(Revision revision) = 0;

  virtual Task<Result<CatalogUsage>> GetUsage() = 0;
  // Shrinks each member's database file and ends the alarm. It fails with kStorageFull if a file
  // stays near its quota.
  virtual Task<Status> ReclaimSpace() = 0;

  // Returns by how much the revision exceeds the length of the replicated log, or 0. Every revision
  // takes a log entry, so this increases only when the restore of a snapshot starts a new log.
  virtual Task<Result<Revision>> CountUnloggedRevisions() = 0;

  virtual Task<ServerProcesses> ListServerProcesses() = 0;
};

}  // namespace tidepool
