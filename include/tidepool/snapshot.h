// Snapshots: a job's frequent checkpoints in the memory of host nodes. See docs/snapshots.md.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tidepool/client.h"

namespace tidepool {

inline constexpr uint32_t kMaxSnapshotRankCount = 1 << 20;
inline constexpr uint32_t kMaxSnapshotCopyCount = 4;

// Apart from `rank`, all ranks must pass equal values.
struct SnapshotJobOptions {
  uint32_t rank = 0;
  uint32_t rank_count = 1;
  // Identifies one launch of the job, so it must differ between restarts. Required.
  std::string attempt_token;
  // The nodes that hold each byte of a snapshot. A cluster with fewer hosts uses all of them.
  uint32_t copy_count = 2;
  // If set, only this version is offered, and later snapshots are abandoned.
  std::optional<uint64_t> version;
  // If false, no state is offered, and all snapshots are abandoned.
  bool should_restore = true;
};

// A snapshot if `version` is 0, and otherwise a durable version.
struct SavedStateInfo {
  uint64_t version = 0;
  std::string name;         // SaveOptions::name, which is the draft name of a version.
  uint64_t step = 0;        // Of a snapshot only.
  uint32_t rank_count = 0;  // Of a snapshot only.
};

struct PartOptions {
  // Many hosts read the same bytes, so they pass through the caches and relay trees. Otherwise
  // they come directly from the nodes that hold them.
  bool is_shared = false;
};

// A state that is offered to all ranks. Thread-safe. It is readable until the vote on it ends.
class SavedState {
 public:
  class Impl;
  explicit SavedState(std::shared_ptr<Impl> impl);

  [[nodiscard]] const SavedStateInfo& GetInfo() const;

  // Returns a reader of the objects that `rank` saved. That of a version has those of all ranks.
  // That of a snapshot has the number 0 and no object checksums, and supports only Stat, List,
  // the reads and DeclareReaderGroup. Any error in reading a snapshot can mean that it is lost.
  [[nodiscard]] Result<Version> OpenPart(uint32_t rank, const PartOptions& options = {}) const;

 private:
  std::shared_ptr<Impl> impl_;
};

struct ObjectSize {
  std::string key;  // Unique among all ranks.
  uint64_t size = 0;
};

// All ranks must pass equal values.
struct SaveOptions {
  uint64_t step = 0;  // Greater than that of this SnapshotJob's previous save.
  std::string name;   // A draft name. "step-STEP" if empty.
  // Also publishes the state as a version, in the background. Such a save is never skipped.
  bool is_durable = false;
};

// The memory into which one rank copies its objects. Not thread-safe. Destruction discards it.
class StagedSave {
 public:
  class Impl;
  explicit StagedSave(std::shared_ptr<Impl> impl);

  // Returns the whole page-aligned mapping, which lives as long as the pointer. Later saves reuse
  // a few mappings, so a caller registers each address with a device only once.
  [[nodiscard]] std::shared_ptr<std::span<std::byte>> GetMemory() const;
  // Returns the offset in that memory of each object, in the order of BeginSave: a multiple of 64.
  [[nodiscard]] const std::vector<uint64_t>& GetOffsets() const;
  [[nodiscard]] std::span<std::byte> GetObject(size_t index) const;
  // Fills an object from `bytes`, which must have its size. It copies past the CPU's caches, which
  // saves a third of the memory traffic, and keeps the job's own data cached. A large
  // object is copied by up to four threads.
  [[nodiscard]] Status Write(size_t index, std::span<const std::byte> bytes) const;

  // Hands the objects over without waiting. The caller must not write to the memory afterwards.
  [[nodiscard]] Status Submit();
  // Skips the save, unless it was submitted. A durable one then fails on all ranks.
  void Discard();

 private:
  std::shared_ptr<Impl> impl_;
};

struct SnapshotJobStatus {
  std::optional<uint64_t> snapshot_step;  // Of this attempt's newest complete snapshot.
  std::optional<uint64_t> durable_step;   // Of this attempt's newest version.
  uint64_t durable_version = 0;
  uint64_t skipped_count = 0;  // The saves of this rank that cannot become snapshots.
  std::string skip_reason;     // Of the latest one.
};

// One rank's membership in an attempt of the job that saves to a dataset. Thread-safe, and not
// usable in a forked child. Once a later attempt has begun, calls fail with kConflict.
//
//   do {
//     state = job.GetState();
//   } while (!job.Vote(!state || Load(*state)));
class SnapshotJob {
 public:
  class Impl;
  explicit SnapshotJob(std::shared_ptr<Impl> impl);

  // The first rank with a new token begins an attempt, and fences the previous one.
  static Result<SnapshotJob> Join(const Client& client, std::string_view dataset,
                                  const SnapshotJobOptions& options);

  // Returns the newest state that no rank has rejected, or nullopt if the job starts without one.
  // Fails with kMalformedData if the dataset has versions and all were rejected.
  [[nodiscard]] Result<std::optional<SavedState>> GetState();
  // Returns true once all ranks have loaded the result of GetState(), and false once any has not.
  // No save can begin before it has returned true.
  [[nodiscard]] Result<bool> Vote(bool is_loaded,
                                  std::optional<std::chrono::nanoseconds> timeout = std::nullopt);

  // Allocates staging memory in the background, so that the first save of `size` bytes does not
  // wait for it. It is a hint.
  void Reserve(uint64_t size);
  // Returns nullopt, and skips the save, unless it is durable or a snapshot is possible: the
  // previous one has ended, and a node has the memory. A durable save waits for
  // the previous durable one. If that has failed, one call returns its error.
  [[nodiscard]] Result<std::optional<StagedSave>> BeginSave(const SaveOptions& options,
                                                            std::vector<ObjectSize> objects);

  // Waits until the latest durable save is a version, and returns its number, or the save's error.
  // Fails with kNotFound if there was no durable save.
  [[nodiscard]] Result<uint64_t> WaitForVersion(
      std::optional<std::chrono::nanoseconds> timeout = std::nullopt);
  // Waits until no save of this rank can still become a snapshot.
  [[nodiscard]] Result<SnapshotJobStatus> WaitForSnapshot(
      std::optional<std::chrono::nanoseconds> timeout = std::nullopt);
  [[nodiscard]] Result<SnapshotJobStatus> GetStatus() const;

  // Waits until no submitted save depends on this process. Snapshots stay, and uploads continue.
  Status Close();

 private:
  std::shared_ptr<Impl> impl_;
};

}  // namespace tidepool
