#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/runtime/client_context.h"
#include "client/write/cache_filler.h"
#include "client/write/draft_progress.h"
#include "client/write/write_monitor.h"
#include "format/object_builder.h"
#include "tidepool/draft.h"

namespace tidepool {

class VersionReader;

// The event-loop side of a Draft, whose methods it mirrors. It must outlive its tasks.
//
// An object joins the fragment in one step, after its last byte, so a failed or cancelled write
// leaves no trace in the version.
class DraftWriter {
 public:
  // `base_root` is null without a base version, or if the base of a committed attempt is collected.
  DraftWriter(const ClientContext& context, CacheFiller& filler, DraftInfo info, std::string writer,
              ManifestPagePtr base_root);

  [[nodiscard]] const DraftInfo& info() const { return info_; }
  [[nodiscard]] uint64_t stored_blob_count() const { return summary_.blob_count; }
  [[nodiscard]] const ClientContext& context() const { return context_; }

  // Whether other processes, or a repeated one, join the attempt by its token or handle.
  [[nodiscard]] bool is_shared() const { return is_shared_; }
  void MarkShared() { is_shared_ = true; }

  Task<Status> Write(std::string key, ByteView data);
  // Stores the concatenation of `parts` as in ObjectBuilder::AppendBorrowed. Their owners are
  // released soon after it ends, on any thread.
  Task<Status> WriteParts(std::string key, std::vector<Buffer> parts);
  // `owner` is given to the buffers of all parts.
  Task<Status> WriteMany(std::span<const ObjectParts> objects, std::shared_ptr<const void> owner);
  Task<Status> Remove(std::string key);
  Task<Status> RemoveBaseObjects(std::string prefix);
  Task<Status> Copy(std::vector<ObjectCopy> copies);
  Task<Status> ExpectUnchanged(std::vector<std::string> keys, std::vector<std::string> prefixes);
  Task<Result<std::shared_ptr<VersionReader>>> Preview();

  Result<std::unique_ptr<ObjectBuilder>> CreateObject(std::string key);
  Task<Status> CloseObject(ObjectBuilder& object);
  BufferPool& buffers() { return uploader_.buffers(); }
  [[nodiscard]] const std::shared_ptr<WriteMonitor>& write_monitor() const {
    return write_monitor_;
  }

  // Adds an object whose bytes are stored already: an imported one, or one of the base version.
  Task<Status> AddStoredObject(StoredObject object);
  // Completes an imported segment, whose checksums are all inline.
  SegmentPtr StoreImportedSegment(Segment segment, std::span<const uint64_t> sector_checksums);
  // Returns the base version's object with `key` if it has `size` bytes in the source tier, or with
  // `original`, if it refers to exactly that in place.
  Task<Result<std::optional<StoredObject>>> FindBaseObject(
      std::string key, uint64_t size, std::optional<BlobLocation> original = std::nullopt);

  // Adds a result of FindBaseObject, or returns false if its bytes in the source tier are damaged.
  // A checkpoint also fills the caches with them.
  Task<Result<bool>> TryReuseBaseObject(StoredObject object);
  // The same, but it verifies only the checksum tables, for an original that is known to be intact.
  Task<Result<bool>> TryReuseBaseReference(StoredObject object);

  // Makes the commit require the other shards of this import.
  void AddImportShard(uint32_t index, uint32_t count, uint64_t listing_hash) {
    summary_.import_shards.emplace_back(index, count, listing_hash);
  }

  // Runs `writes`, which adds many objects. Unless it succeeds, the writer can never finish.
  Task<Status> RunAtomically(Task<Status> writes);

  // Runs `operation`, which may read this writer's pages or its base. Collection frees those once
  // the attempt has ended, which is then the error.
  template <typename T>
  Task<Result<T>> RunInAttempt(Task<Result<T>> operation) {
    Result<T> result = co_await operation;
    if (!result) result.error() = co_await ExplainError(result.error());
    co_return result;
  }

  // Fills the caches beside each upload even on a slow source, so that no fill delays the commit.
  void OverlapFills() { always_overlaps_fills_ = true; }

  // Waits until the bytes of the objects added so far are durable.
  Task<Status> Flush() { return fragment_.Flush(); }
  Task<Status> Finish();
  Task<Result<VersionInfo>> Commit(std::vector<std::string> writers = {},
                                   CommitOptions options = {});
  Task<Status> Abort();

 private:
  static Task<Result<StoredObject>> FindStoredObject(ManifestReader& manifest, std::string key);
  Task<Result<ManifestPagePtr>> BuildPreviewRoot();
  Task<Error> ExplainError(Error error);
  Task<Result<bool>> HasBaseKey(std::string key);
  void AddUnchangedPattern(std::string pattern);
  [[nodiscard]] Status CheckWritable() const;
  // Fails with kConflict if this writer repeats a committed attempt whose base is collected.
  [[nodiscard]] Status CheckBaseIsReadable() const;
  // Applies backpressure. On success the writer is writable until the caller next suspends.
  Task<Status> WaitUntilWritable();
  // Proves once for each endpoint that this process writes to the cluster's current disk.
  Task<Status> CheckEndpointOnce(const std::string& blob_name);
  Task<Status> StoreBlob(Blob blob);
  Task<Status> VerifyReusedChunk(ChunkPtr chunk);
  // Calls VerifyReusedChunk only once for a chunk that several objects can share.
  Task<Status> VerifySharedChunk(ChunkPtr chunk);

  ClientContext context_;
  CacheFiller& filler_;
  DraftInfo info_;
  std::string writer_;
  uint64_t job_id_;
  std::optional<ManifestReader> base_;
  std::set<std::string> unchanged_patterns_;
  ManifestPagePtr preview_root_;  // The merge of `previewed_fragment_` over the base.
  ManifestRoot previewed_fragment_;
  WriterSummary summary_;
  bool is_writable_ = true;
  bool is_shared_ = false;
  bool has_stored_blob_ = false;
  bool always_overlaps_fills_ = false;
  Duration last_upload_duration_ = Duration::max();
  size_t incomplete_batch_count_ = 0;
  std::optional<ManifestRoot> finished_fragment_;
  bool is_finish_recorded_ = false;
  Semaphore finish_mutex_{1};
  std::unordered_map<ChunkKey, Status> verified_chunks_;
  std::set<size_t> checked_endpoints_;
  std::shared_ptr<WriteMonitor> write_monitor_ = std::make_shared<WriteMonitor>();
  DraftProgress progress_;
  BlobUploader uploader_;
  FragmentWriter fragment_;
};

}  // namespace tidepool
