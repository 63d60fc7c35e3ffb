#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tidepool/catalog.h"
#include "tidepool/error.h"
#include "tidepool/version.h"

namespace tidepool {

struct PublishOptions {
  // The draft's name, random if empty. Reusing a name starts a new attempt and fences the writers
  // of the old one, unless `attempt_token` matches. It cannot be an integer or "latest".
  std::string draft;
  // Processes that pass the same `draft` and the same non-empty token join one attempt without
  // any other coordination. The token must differ between restarts of a job.
  std::string attempt_token;
  // Unique among the writers of one attempt.
  std::string writer = "main";
  // The new version starts with the objects of this one. With kLatestVersion, it starts with those
  // of the version that is the newest at the commit.
  std::optional<uint64_t> base_version;
  // Also fills the cluster's caches, so that a restart reads nothing from the source tier.
  bool is_checkpoint = false;
  // If set, it replaces `base_version`, and selects the newest visible version with this draft
  // name.
  std::string base_draft;
};

struct ImportOptions {
  // References all originals in place, which saves the time and space of a copy. It is off because
  // the loss of an original loses its object. Turn it on if they are protected like the source.
  bool allow_unversioned = false;  // See journal/bugs/expired-original-loses-import.md.
  bool force_copy = false;         // Overrides `allow_unversioned` and `in_place`.
  // This writer imports the keys that hash to `shard_index` of `shard_count`.
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  // If set, finished objects are logged in this file and a later import does not read them again.
  std::filesystem::path resume_file;
  // Like `allow_unversioned`, but only for originals with a version id, which outlast overwrites.
  bool in_place = false;
  // Precedes each key, as in Draft::WriteDirectory.
  std::string key_prefix;
  // If it is not 0, each directory this many levels below the location belongs to one shard, and no
  // other shard lists it. The shards are balanced only if there are many such directories.
  uint32_t shard_depth = 0;
  // Names without a slash, in ascending byte order, that cut the entries directly below a bucket's
  // location into ranges. The shards take those in turn, and list only their own.
  std::vector<std::string> shard_boundaries;
};

struct ObjectCopy {
  std::string source_key;
  std::string target_key;
};

// An object whose content is the concatenation of `parts`.
struct ObjectParts {
  std::string key;
  std::vector<std::span<const std::byte>> parts;
};

// Streams one object of any size into a draft. Not thread-safe. An object whose writer is
// destroyed before Close(), or whose Append() fails, is discarded.
class ObjectWriter {
 public:
  class Impl;
  explicit ObjectWriter(std::shared_ptr<Impl> impl);

  // `data` may be reused on return. Blocks while the upload buffers are full.
  [[nodiscard]] Status Append(std::span<const std::byte> data);
  // Like Append for each of `parts`, but copies large ones on a worker thread.
  [[nodiscard]] Status AppendParts(std::span<const std::span<const std::byte>> parts);
  [[nodiscard]] Status Close();

 private:
  std::shared_ptr<Impl> impl_;
};

// One writer's handle to an unpublished version. Thread-safe; copies share the writer. Writes are
// buffered: only Finish() and Commit() promise durability. A refused upload stays buffered, so
// Write, WriteFile, Finish and Commit may be repeated after a retryable error. A forked child must
// join as a writer of its own.
class Draft {
 public:
  class Impl;
  explicit Draft(std::shared_ptr<Impl> impl);

  [[nodiscard]] const std::string& GetName() const;

  // Returns printable text with which Client::JoinDraft joins exactly this attempt.
  [[nodiscard]] std::string GetHandle() const;

  // Replaces the base version's object, or this writer's earlier object, with the same key. Two
  // writers that use one key make the commit fail with kAlreadyExists.
  [[nodiscard]] Status Write(std::string_view key, std::span<const std::byte> data);
  // Like Write for objects with distinct keys, which it uploads concurrently and as in
  // ObjectWriter::AppendParts. After an error, any of them may have been written.
  [[nodiscard]] Status WriteMany(std::span<const ObjectParts> objects);
  [[nodiscard]] Result<ObjectWriter> CreateObject(std::string_view key);

  // Fails with kConflict if the file changes while it is read.
  [[nodiscard]] Status WriteFile(std::string_view key, const std::filesystem::path& path);

  // Writes every file below `directory`, following symbolic links, under `key_prefix` plus its
  // relative path. Files that equal the base version's objects are not uploaded again. Fails with
  // kNotFound if there is no file. After an error the writer can no longer finish.
  [[nodiscard]] Status WriteDirectory(const std::filesystem::path& directory,
                                      std::string_view key_prefix = {},
                                      const ProgressCallback& on_progress = {});

  // Like WriteDirectory, and omits the base version's other objects below `key_prefix`, which
  // must be empty or end with a slash. The objects that this writer has added stay.
  [[nodiscard]] Status MirrorDirectory(const std::filesystem::path& directory,
                                       std::string_view key_prefix = {},
                                       const ProgressCallback& on_progress = {});

  // Adds the objects below "s3://BUCKET/PREFIX" or a directory, reading each once for checksums.
  // Those that equal the base version's are not stored again. After an error the writer can no
  // longer finish.
  [[nodiscard]] Status Import(std::string_view location, const ImportOptions& options = {},
                              const ProgressCallback& on_progress = {});

  // Omits an object of the base version, or one that this writer wrote. Any other key is kNotFound.
  [[nodiscard]] Status Remove(std::string_view key);

  // Gives objects of Preview() further keys, without copying their bytes. It adds all or none.
  [[nodiscard]] Status Copy(std::vector<ObjectCopy> copies);

  // Makes the commit fail with kConflict if an object at one of `keys` or below one of `prefixes`
  // was added, changed or removed since the draft began. Beyond 4 KiB of them, a writer expects
  // their common prefix instead.
  [[nodiscard]] Status ExpectUnchanged(std::vector<std::string> keys,
                                       std::vector<std::string> prefixes = {});

  // Returns the base version with this writer's changes so far, after uploading them. It has the
  // number 0 and no pin, so it is readable only in this process and while the draft is open.
  [[nodiscard]] Result<Version> Preview();

  // Makes this writer's objects durable and accepts no further writes. Idempotent.
  [[nodiscard]] Status Finish();

  // Finishes this writer and publishes the objects of `writers` (by default only this one), which
  // must be the finished ones. Returns once the version is durable and visible. Idempotent. Fails
  // with kConflict, and aborts the draft, if another commit has changed what this one expects.
  [[nodiscard]] Result<VersionInfo> Commit(std::vector<std::string> writers = {},
                                           const CommitOptions& options = {});

  // Abandons the attempt for every writer. Its blobs are collected later. Returns once the source
  // has recorded the abort, or fails with kDeadlineExceeded after `timeout`.
  Status Abort(std::optional<std::chrono::nanoseconds> timeout = std::nullopt);

 private:
  std::shared_ptr<Impl> impl_;
};

}  // namespace tidepool
