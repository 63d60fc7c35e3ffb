#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tidepool/catalog.h"
#include "tidepool/error.h"

namespace tidepool {

// As a length: everything up to the end of the object.
inline constexpr uint64_t kToEnd = std::numeric_limits<uint64_t>::max();

struct ObjectInfo {
  std::string key;
  uint64_t size = 0;
  uint64_t checksum = 0;  // The XXH3-64 of the content.

  bool operator==(const ObjectInfo&) const = default;
};

struct ListOptions {
  std::string prefix;
  std::string start_after;  // Only keys and common prefixes that sort after this are returned.
  std::string delimiter;    // Keys that contain it after `prefix` collapse into common prefixes.
  size_t limit = 1000;      // Counts objects and common prefixes together.
};

// Both lists are in byte order.
struct ListPage {
  std::vector<ObjectInfo> objects;
  std::vector<std::string> common_prefixes;
  std::optional<std::string> next_start_after;  // Set if more results follow.
};

struct DiffOptions {
  std::string prefix;
  std::string start_after;
};

// An added object has no `old_object`, and a removed one has no `new_object`.
struct ObjectChange {
  std::string key;
  std::optional<ObjectInfo> old_object;
  std::optional<ObjectInfo> new_object;
};

struct DiffPage {
  std::vector<ObjectChange> changes;            // In byte order.
  std::optional<std::string> next_start_after;  // Set if more changes may follow.
};

// How a key selects objects.
enum class KeyMatch : uint8_t { kPrefix, kExact };

struct ReadOptions {
  // Without a timeout, a read waits for as long as the source tier is saturated.
  std::optional<std::chrono::nanoseconds> timeout;
};

struct PrefetchRange {
  std::string key;
  uint64_t offset = 0;
  uint64_t length = kToEnd;
  // When the read is expected, relative to now. Earlier deadlines are served first.
  std::chrono::nanoseconds needed_in = std::chrono::seconds(1);
  // False loads the range only into the cluster's caches, for a job whose hosts each read a part.
  bool to_this_host = true;
};

struct PlannedHop {
  std::string tier;  // "local", "peer", "regional" or "source".
  std::string node;  // Empty for the source.
  std::string address;
};

// The part of a read that lies in one chunk.
struct PlannedRange {
  uint64_t offset = 0;  // In the object.
  uint64_t length = 0;
  std::string blob;  // A name in the source tier, or the URL of an imported object.
  uint64_t blob_offset = 0;
  std::vector<PlannedHop> hops;  // In the order in which they are tried.
};

struct Progress {
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
  uint64_t total_object_count = 0;  // The totals grow while a directory is being scanned.
  uint64_t total_byte_count = 0;
};

// Runs on the calling thread, several times a second and once at the end.
using ProgressCallback = std::function<void(const Progress&)>;

// One of `count` consecutive key ranges with similar byte counts.
struct KeyShard {
  uint32_t index = 0;
  uint32_t count = 1;
};

struct DamageReport {
  static constexpr size_t kMaxErrorCount = 1000;

  uint64_t damaged_count = 0;
  std::map<std::string, Error> errors;  // Of the first kMaxErrorCount damaged keys.
};

// Receives the number of bytes read. It runs at most once: inside ReadAsync for a local hit,
// otherwise on the client's I/O thread, where it must not block or call a blocking method.
using ReadCallback = std::move_only_function<void(Result<size_t>)>;

// An asynchronous read in progress. Destroying it cancels the read.
class [[nodiscard]] PendingRead {
 public:
  class Impl;
  PendingRead() = default;
  explicit PendingRead(std::shared_ptr<Impl> impl);
  PendingRead(PendingRead&&) noexcept = default;
  PendingRead& operator=(PendingRead&& other) noexcept;
  ~PendingRead();

  [[nodiscard]] bool IsDone() const;

  // Blocks until the read ends. An interruption cancels the read.
  Result<size_t> Wait();

  // On return the buffer is no longer accessed, and the callback has either finished or never runs.
  void Cancel();

  // Lets the read outlive this handle. The buffer must stay valid until the callback runs.
  // Closing the version ends the read with kCancelled.
  void Detach();

 private:
  std::shared_ptr<Impl> impl_;
};

// A pinned, immutable dataset version. Copies share one pin, which is released by Close() or with
// the last copy. Thread-safe. In a forked child, the first use pins the version for the child.
class Version {
 public:
  class Impl;
  explicit Version(std::shared_ptr<Impl> impl);

  [[nodiscard]] const VersionInfo& GetInfo() const;

  [[nodiscard]] Result<ObjectInfo> Stat(std::string_view key,
                                        const ReadOptions& options = {}) const;
  // Like Stat, but never blocks. Returns nullopt unless the key is in a cached manifest page.
  [[nodiscard]] std::optional<ObjectInfo> TryStat(std::string_view key) const;
  [[nodiscard]] Result<ListPage> List(const ListOptions& options = {}) const;
  // Returns the objects whose size or checksum differs in `new_version`, which may be of another
  // dataset of the cluster. The time grows with the number of changes, and no object is read.
  [[nodiscard]] Result<DiffPage> Diff(const Version& new_version,
                                      const DiffOptions& options = {}) const;

  // Fills `buffer` with verified bytes from `offset` and returns their count, which is smaller
  // than the buffer only at the end of the object. An offset beyond the end is kOutOfRange. After
  // an error, each byte of the buffer is unchanged, zero or verified.
  [[nodiscard]] Result<size_t> ReadInto(std::string_view key, uint64_t offset,
                                        std::span<std::byte> buffer,
                                        const ReadOptions& options = {}) const;

  // Like ReadInto, into a new buffer.
  [[nodiscard]] Result<std::vector<std::byte>> Read(std::string_view key, uint64_t offset = 0,
                                                    uint64_t length = kToEnd,
                                                    const ReadOptions& options = {}) const;

  // Like ReadInto, without blocking. `buffer` must stay valid until the read ends or is cancelled.
  PendingRead ReadAsync(std::string_view key, uint64_t offset, std::span<std::byte> buffer,
                        const ReadOptions& options = {}, ReadCallback callback = {}) const;

  // Announces future reads and returns at once. It is a hint: errors surface in the later read.
  void Prefetch(std::vector<PrefetchRange> ranges) const;

  // Returns the name of this host's cache node, or an empty string if no node served the open.
  [[nodiscard]] Result<std::string> GetNodeName() const;

  // Declares that the hosts of `node_names`, including this one, are about to read the same bytes
  // in the same order, so that they relay them from the first chunk. One process of each host calls
  // it just before the reads. It is a hint: a wrong declaration only costs time.
  Status DeclareReaderGroup(std::vector<std::string> node_names) const;

  // Loads the objects that `key` selects into the cluster's caches, which retain what fits.
  [[nodiscard]] Status Warm(std::string_view key = {}, const ProgressCallback& on_progress = {},
                            KeyMatch match = KeyMatch::kPrefix) const;

  // Reads the objects that `key` selects, and reports those that cannot be read. It checks the
  // source tier if the client has ClientOptions::bypasses_caches. Several shards may report a
  // damaged manifest page.
  [[nodiscard]] Result<DamageReport> Verify(std::string_view key = {},
                                            const ProgressCallback& on_progress = {},
                                            KeyMatch match = KeyMatch::kPrefix,
                                            KeyShard shard = {}) const;
  // Like List without a delimiter, but it continues after a damaged manifest page, and adds that
  // page's objects to `report`.
  [[nodiscard]] Result<ListPage> ListIntact(const ListOptions& options, DamageReport& report) const;

  // Asks the cache nodes how many bytes of the objects that `key` selects they retain now.
  [[nodiscard]] Result<uint64_t> CountCachedBytes(std::string_view key = {},
                                                  const ProgressCallback& on_progress = {},
                                                  KeyMatch match = KeyMatch::kPrefix) const;

  // Returns where each part of a range is stored and the hops that a read of it would take.
  [[nodiscard]] Result<std::vector<PlannedRange>> Plan(std::string_view key, uint64_t offset = 0,
                                                       uint64_t length = kToEnd) const;

  // Returns printable text with which Client::OpenHandle pins this version in another process.
  [[nodiscard]] std::string GetHandle() const;

  // Releases the pin for every copy. Reads in progress and later calls fail with kCancelled. If
  // the metadata service does not answer within 2 s, the release continues in the background.
  Status Close();

 private:
  friend Result<struct OpenReader> GetOpenReader(const Version& version, ReadOptions& options);
  friend Status AddVersionUsage(class UsageCounter& counter, const Version& version);

  std::shared_ptr<Impl> impl_;
};

}  // namespace tidepool
