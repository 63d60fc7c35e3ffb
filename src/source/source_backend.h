#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "source/source_store.h"

namespace tidepool {

// A BlobLocation::version is an entity tag with its quotes, or this prefix and an S3 version id.
inline constexpr std::string_view kVersionIdPrefix = "id:";

inline size_t GetTotalSize(std::span<const ReadDestination> destinations) {
  size_t size = 0;
  for (const ReadDestination& destination : destinations) size += destination.size;
  return size;
}

// Returns `destinations` without their first `size` bytes.
inline std::vector<ReadDestination> DropPrefix(std::span<const ReadDestination> destinations,
                                               size_t size) {
  std::vector<ReadDestination> rest;
  for (const ReadDestination& destination : destinations) {
    if (size < destination.size) {
      rest.push_back(size == 0 ? destination
                               : ReadDestination::Wrap(destination.get_buffer().Slice(size)));
    }
    size -= std::min(size, destination.size);
  }
  return rest;
}

// Returns the ComputeChecksum of the content of an upload.
inline uint64_t GetContentChecksum(std::span<const Buffer> parts, const SourcePutOptions& options) {
  if (options.content_checksum) return *options.content_checksum;
  uint64_t checksum = 0;
  for (const Buffer& part : parts) checksum = ComputeChecksum(part.span(), checksum);
  return checksum;
}

struct BackendRead {
  std::string key;
  std::string version;
  uint64_t offset = 0;
  std::vector<ReadDestination> destinations;  // Filled in order. None is empty.
  SchedulingParameters scheduling;
  std::function<void(size_t)> on_progress;
  std::function<void()> on_reissue;     // Called if the attempt sends a second request.
  std::function<void()> on_congestion;  // Called if the store reports a long queue.
  Demand* demanded = nullptr;           // See SourceReadOptions.
  TimePoint* silence_start = nullptr;   // See SourceReadOptions.
  Duration lateness{};                  // How long it was overdue when it reached the SourceStore.
  int timeout_count = 0;  // Attempts that have timed out since the read last received a byte.
};

// The limit of S3's DeleteObjects, and of `tidepool source`.
inline constexpr size_t kMaxDeleteBatchSize = 1000;

struct DeleteBatch {
  std::vector<std::string> keys;  // At most kMaxDeleteBatchSize.
  // Optional. A directory or a server deletes a key only directly after it has found this object
  // on the same disk, and otherwise gives kUnavailable. An S3 store has no such condition.
  std::string required_key;
};

// Makes single attempts of SourceStore's operations on one directory, bucket or server.
class SourceBackend {
 public:
  virtual ~SourceBackend() = default;

  virtual Task<Status> Read(BackendRead read) = 0;
  virtual Task<Status> Put(std::string key, std::vector<Buffer> parts,
                           SourcePutOptions options) = 0;
  virtual Task<Result<std::optional<UploadChecksum>>> ProbeUploadChecksum() {
    co_return std::nullopt;
  }
  virtual Task<Result<SourceObject>> Stat(std::string key) = 0;
  // Returns a full page unless the listing ends. Changes only `listing.cursor`.
  virtual Task<Result<std::vector<SourceObject>>> List(SourceListing& listing) = 0;
  virtual Task<Result<DeleteOutcome>> Delete(std::string key) = 0;
  // Returns one result for each key. kInvalidArgument, for the batch or a key, can mean that only
  // Delete() is possible.
  virtual Task<Result<DeleteResults>> DeleteObjects(DeleteBatch batch) = 0;
  [[nodiscard]] virtual TimePoint GetLastResponseTime() const = 0;
  // For `tidepool source`. The requests in progress fail with a retryable error.
  virtual void SetAddress(const Address& /*address*/) {}
  // Returns whether responses arrive slowly once they have started.
  [[nodiscard]] virtual bool IsLinkSlow() const { return false; }
  // See SourceStore::IsLinkCongested.
  [[nodiscard]] virtual bool IsLinkCongested() const { return false; }
};

}  // namespace tidepool
