#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "source/directory_store.h"
#include "source_server/peekable_stream.h"
#include "source_server/throttled_request.h"

namespace tidepool {

// The unit in which byte rates are granted.
inline constexpr uint64_t kGrantSize = kChunkSize;

// Exceeds the gaps of a congested link, and is well below a publisher's `retry_timeout`.
inline constexpr Duration kUploadStallTimeout = 10s;

enum class ObjectAccess : uint8_t { kRead, kWrite, kDelete };

// A publisher may only create blobs, and none with another OWNER. Commit and delete records need
// the metadata service's role. A refusal is written to the audit log.
Status CheckObjectAccess(const PeerIdentity& peer, ObjectAccess access, std::string_view key);

// Commits `upload`. Only an administrator replaces an object. Anyone else gets kAlreadyExists,
// which is written to the audit log unless the request had the condition `if_absent`.
Task<Result<std::string>> CommitUpload(DirectoryStore::Upload& upload, const PeerIdentity& peer,
                                       std::string key, bool if_absent);

struct ObjectRead {
  std::string key;
  std::string version;  // If it is not empty, another version gives kConflict.
  uint64_t offset = 0;
  uint64_t length = 0;
  std::unique_ptr<File> file;  // Optional: the object, if it is already open.
  // Optional. Bounds and orders the bytes that have been read and not yet sent.
  FairQueue* send_window = nullptr;
  std::function<Task<Status>(Buffer)> send_bytes;
};

// What one thread's RPC and S3 requests share. A key is "BUCKET/KEY", and names the file
// DIRECTORY/BUCKET/KEY.
class ObjectService {
 public:
  ObjectService(Runtime& runtime, std::string directory, SharedLimiter& limiter,
                RateWaiter wait_for_rate);

  ThrottledRequest MakeRequest(SchedulingParameters scheduling) {
    return {runtime_, limiter_, wait_for_rate_, scheduling};
  }

  // If the object is too short, it sends the bytes that exist and fails with kOutOfRange.
  Task<Status> SendObject(ThrottledRequest& request, ObjectRead read);
  // Also adds `bytes` to `checksum`.
  Task<Status> AppendBytes(DirectoryStore::Upload& upload, Buffer bytes, uint64_t& checksum);
  // Runs while an upload waits for its next part. Ends with kOverloaded once `stream` has been
  // silent for `timeout` and another write needs the slot. `has_credit` returns whether the client
  // may send. After the first byte, the timeout is kUploadStallTimeout.
  Task<Status> WaitForUploadEviction(const PeekableStream& stream, Duration timeout,
                                     std::function<bool()> has_credit);

  Runtime& runtime() { return runtime_; }
  SharedLimiter& limiter() { return limiter_; }
  DirectoryStore& store() { return store_; }

 private:
  Task<Status> SendPart(ThrottledRequest& request, ObjectRead& read, size_t size);
  Task<Result<Buffer>> ReadPart(ThrottledRequest& request, ObjectRead& read, size_t size);

  Runtime& runtime_;
  SharedLimiter& limiter_;
  RateWaiter wait_for_rate_;
  DirectoryStore store_;
  FairQueue disk_reads_;
};

}  // namespace tidepool
