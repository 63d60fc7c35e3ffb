#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/metrics.h"
#include "base/result.h"
#include "base/sync.h"
#include "base/task.h"
#include "format/chunk.h"
#include "io/runtime.h"
#include "source/scheduling_parameters.h"
#include "source/source_config.h"

namespace tidepool {

class SharedProgress;
class TransferThreads;

struct SourceObject {
  std::string key;
  uint64_t size = 0;
  WallTime modification_time;
  // The value for BlobLocation::version that binds reads to the present content.
  std::string version;
  // Whether `version` stays readable after an overwrite, as in a versioned bucket. Only Stat
  // reports such versions.
  bool is_versioned = false;
};

// Memory for a part of a read. `get_buffer` is first called when that part starts to arrive, so a
// waiting read holds none. It may be called again, and returns `size` bytes.
struct ReadDestination {
  static ReadDestination Wrap(Buffer buffer) {
    return {buffer.size(), [buffer] { return buffer; }};
  }

  size_t size = 0;
  std::function<Buffer()> get_buffer;
};

struct SourceReadOptions {
  SchedulingParameters scheduling;
  // Optional. Setting it raises a read that is still queued to Priority::kDemand.
  Demand* demanded = nullptr;
  // Optional. Receives the length of the destination's filled prefix each time that it grows.
  std::function<void(size_t)> on_progress;
  // Optional. While a request to an S3 store is in flight, it holds the time since which the
  // request's own connection has been silent, and otherwise kNoDeadline. The silence that the
  // store's latency explains is excluded, so the time can lie in the future.
  TimePoint* silence_start = nullptr;
};

enum class UploadChecksum : uint8_t { kCrc64, kMd5 };

struct SourcePutOptions {
  // Fails with kAlreadyExists if the key exists, in which case the existing object is durable.
  bool if_absent = false;
  SchedulingParameters scheduling = {.priority = Priority::kPublish};
  // Each attempt first checks that the endpoint has the identity from SetIdentity.
  bool needs_identity = false;
  // If false, kStorageFull is returned without a retry.
  bool waits_for_space = true;
  // Optional. SourceConfig::retry_timeout then counts from its latest progress.
  SharedProgress* progress = nullptr;
  // A result of ProbeUploadChecksum in another process, which saves this one the probe.
  std::optional<UploadChecksum> verified_checksum;
  // Optional. The ComputeChecksum of the content, which saves a pass over it.
  std::optional<uint64_t> content_checksum;
  // Many processes may be starting to upload, so even the first attempt waits for admission.
  bool is_in_burst = false;

  // The SourceStore sets these for each attempt.
  std::function<void(uint64_t)> on_sent;  // Optional. Receives the count of bytes that have left.
  bool waits_for_admission = false;       // No content is sent before the source asks for it.
  bool has_own_connection = false;        // No read waits behind the content.
  Duration min_idle_timeout{};            // For an S3 store, which sends no heartbeats.
  // Set by AddWriteProbes. A store that rejects a wrong checksum gives kChecksumMismatch.
  UploadChecksum checksum = UploadChecksum::kCrc64;
  bool declares_wrong_checksum = false;
};

// A versioned bucket can keep a deleted object as a noncurrent version, which frees nothing.
enum class DeleteOutcome : uint8_t { kFreed, kKeptAsVersion };
using DeleteResults = std::vector<Result<DeleteOutcome>>;

// What a backend keeps between the pages of a listing, so that it reads each directory only once.
struct ListingCursor {
  uint64_t id = 0;  // Random. It names the cursor that `tidepool source` keeps for the listing.
  // The directories that contain the listing's position.
  std::map<std::string, std::vector<DirectoryEntry>> open_directories;
  // An S3 store's token for the page that follows `last_key`. It is empty if there is no such page.
  std::string continuation_token;
  std::string last_key;  // The highest of the page.
  // The S3 store has listed keys in another order than by bytes. Each page is sorted, and the pages
  // together are complete, but a page may have lower keys than the previous one. A listing that
  // skips with `start_after` may then omit keys.
  bool is_unordered = false;
};

// The position of a listing in byte order of keys, which SourceStore::List advances.
struct SourceListing {
  std::string store;  // As in BlobLocation.
  std::string prefix;
  std::string start_after;
  size_t page_size = 1000;
  bool is_finished = false;
  ListingCursor cursor;
  // Only for a bucket. Each subdirectory of `prefix` is one entry, whose key ends with a slash.
  bool is_shallow = false;
};

struct SourceStatistics {
  Counter request_count;
  Counter retry_count;
  Counter refusal_retry_count;  // The retries that follow kOverloaded.
  Counter read_bytes;
  Counter written_bytes;
  Gauge pending_count;  // Operations that are queued, in flight or waiting to retry.
};

// Returns the latest known time at which the source has stored an upload of any process. It asks
// other processes for one after its argument.
using UploadProgressFinder = std::function<Task<TimePoint>(TimePoint)>;

// A client of the source tier. Operations wait in a fair queue under a concurrency limit that
// adapts to the source's refusals, and retry retryable errors with backoff. Read retries until it
// is cancelled. The others return the last error (kUnavailable, kDeadlineExceeded, kOverloaded or
// kStorageFull) after SourceConfig::retry_timeout.
//
// Not thread-safe. It must outlive its tasks.
class SourceStore {
 public:
  virtual ~SourceStore() = default;

  // Fills `destination` from `offset` of the blob. Fails with kNotFound, with kOutOfRange if the
  // blob is too short, with kConflict if it no longer has `blob.version`, and with
  // kPermissionDenied if it lies outside the import roots. The caller verifies the bytes.
  Task<Status> Read(BlobLocation blob, uint64_t offset, Buffer destination,
                    SourceReadOptions options) {
    return ReadScattered(std::move(blob), offset, {ReadDestination::Wrap(std::move(destination))},
                         std::move(options));
  }

  // Like Read, with one request for the concatenation of `destinations`.
  virtual Task<Status> ReadScattered(BlobLocation blob, uint64_t offset,
                                     std::vector<ReadDestination> destinations,
                                     SourceReadOptions options) = 0;

  // Stores the concatenation of `parts` atomically, and returns once it is durable.
  virtual Task<Status> Put(std::string key, std::vector<Buffer> parts,
                           SourcePutOptions options) = 0;

  // Returns the checksum that an S3 store verifies, or nullopt for another source. It probes the
  // store only until that has succeeded once, and makes no retry.
  virtual Task<Result<std::optional<UploadChecksum>>> ProbeUploadChecksum() {
    co_return std::nullopt;
  }

  // Returns a whole object of at most 64 MiB.
  virtual Task<Result<Buffer>> Get(std::string key) = 0;

  // Describes the present content of `blob`, ignoring `blob.version`.
  virtual Task<Result<SourceObject>> Stat(BlobLocation blob) = 0;

  // Returns the next page, which may be empty: `while (!listing.is_finished) List(listing)`.
  virtual Task<Result<std::vector<SourceObject>>> List(SourceListing& listing) = 0;

  // Succeeds if `key` does not exist.
  virtual Task<Result<DeleteOutcome>> Delete(std::string key) = 0;

  // Deletes `keys` in batches, and returns one result for each. A failure affects no other key, and
  // a retry has only the keys that failed. `job_id` is that of SchedulingParameters.
  virtual Task<DeleteResults> DeleteBlobs(std::vector<std::string> keys, uint64_t job_id) = 0;

  // From now on, a read of a missing blob checks whether the source has `identity`. If not, it is
  // retried for SourceConfig::retry_timeout, and then fails with kUnavailable and the cause.
  // The deletion of a blob, and the retry of its upload, need `identity` too.
  virtual void SetIdentity(SourceIdentity identity) = 0;

  // From now on, an operation that the source refuses with kOverloaded times out only once the
  // source has also stored no upload for SourceConfig::retry_timeout.
  virtual void SetUploadProgressFinder(UploadProgressFinder /*finder*/) {}

  // Sends all later attempts, also of running operations, to `addresses` in place of
  // SourceConfig::endpoints. Messages keep the first addresses. Another count changes nothing.
  virtual void MoveEndpoints(const std::vector<Address>& addresses) = 0;

  // Returns when the endpoint that holds `blob` last sent anything, refusals included. While it
  // queues a request, `tidepool source` sends a heartbeat every 100 ms.
  [[nodiscard]] virtual TimePoint GetLastResponseTime(const BlobLocation& blob) const = 0;

  // Returns whether the link from the endpoint that holds `blob` is slow, or the latest read from
  // it failed with a retryable error. Another host may then read it faster.
  [[nodiscard]] virtual bool IsDegraded(const BlobLocation& /*blob*/) const { return false; }

  // Returns whether `blob` is in an S3 store whose bodies arrive slowly and exceed their
  // DelayTarget.
  [[nodiscard]] virtual bool IsLinkCongested(const BlobLocation& /*blob*/) const { return false; }

  // Any thread may read the values.
  [[nodiscard]] virtual const SourceStatistics& statistics() const = 0;
};

// Connects on first use. `security` is the cluster's, and is used only for `tidepool source`. The
// optional `threads` run large uploads and bulk reads, and must outlive the store.
Result<std::unique_ptr<SourceStore>> OpenSourceStore(Runtime& runtime, SourceConfig config,
                                                     Security security = {},
                                                     TransferThreads* threads = nullptr);

// Returns the listing of everything below "s3://BUCKET[/PREFIX]", "file://DIRECTORY" or an absolute
// directory. Its `prefix` is empty or ends with a slash.
Result<SourceListing> ParseStoreUrl(std::string_view url);

}  // namespace tidepool
