#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "reader/dataset.h"
#include "reader/job_spec.h"
#include "reader/run_clock.h"
#include "tidepool/error.h"

// The interface between the workload and a system under test.

namespace tidepool::bench {

using Counters = std::map<std::string, uint64_t>;

// Runs once, on any thread, possibly before StartRead returns.
using CompletionHandler = std::move_only_function<void(Status)>;

// One version of a dataset, pinned (if the system has pins) until destruction. Thread-safe.
class PinnedVersion {
 public:
  PinnedVersion(const Dataset& dataset, VersionLabel label)
      : dataset_(dataset),
        label_(label),
        object_generations_(dataset.GetObjectGenerations(label.generation)) {}
  virtual ~PinnedVersion() = default;

  [[nodiscard]] const Dataset& GetDataset() const { return dataset_; }
  [[nodiscard]] const VersionLabel& GetLabel() const { return label_; }
  [[nodiscard]] uint64_t GetObjectGeneration(uint64_t object_index) const {
    return object_generations_[object_index];
  }

  // A failed read of a snapshot is no error, because the job then restores an older state.
  [[nodiscard]] virtual bool IsSnapshot() const { return false; }

  // `buffer` has the length of `range`. It and this version stay valid until `on_complete` runs.
  virtual void StartRead(ObjectRange range, std::span<std::byte> buffer,
                         CompletionHandler on_complete) = 0;

  // Discloses a read that starts after `delay`. Systems without such an interface ignore it.
  virtual void AnnounceRead(ObjectRange /*range*/, Duration /*delay*/) {}

  // Discloses the hosts that are about to read the same ranges. Other systems ignore it likewise.
  virtual void DeclareReaderGroup(const std::vector<std::string>& /*host_names*/) {}

 private:
  const Dataset& dataset_;
  VersionLabel label_;
  std::vector<uint64_t> object_generations_;
};

// Fills a buffer with the bytes at an offset of the object that is being written.
using ContentGenerator = std::function<void(uint64_t offset, std::span<std::byte> output)>;

// One host's share of an unpublished version.
class VersionWriter {
 public:
  virtual ~VersionWriter() = default;

  virtual Status WriteObject(uint64_t object_index, const ContentGenerator& generate) = 0;
  // Makes the written objects durable.
  virtual Status FinishWrites() = 0;
  // Makes the version visible after all of `writer_ranks` have finished. Idempotent.
  virtual Status CommitVersion(const std::vector<uint64_t>& writer_ranks) = 0;
};

// Fills a buffer with a whole object.
using ObjectGetter = std::function<std::span<const std::byte>(uint64_t object_index)>;

// One host's access to the snapshots and versions of its job. Every host makes the same calls.
class SnapshotClient {
 public:
  virtual ~SnapshotClient() = default;

  // Returns the newest state that no host has rejected. Each byte has `reader_count` readers.
  virtual Result<std::unique_ptr<PinnedVersion>> OpenOfferedState(uint64_t reader_count) = 0;
  // Returns whether every host has loaded that state.
  virtual Result<bool> Vote(bool is_loaded) = 0;

  // A hint before the first save.
  virtual void ReserveMemory(uint64_t size) = 0;
  // Copies this host's objects, unless it skips the save. A durable save also becomes a version.
  virtual Result<bool> SaveState(const VersionLabel& label, bool is_durable,
                                 const std::vector<uint64_t>& object_indexes,
                                 const ObjectGetter& get_object) = 0;
  // Waits for the latest durable save. It may run beside SaveState().
  virtual Status WaitForVersion() = 0;
  // Waits until no save is pending as a snapshot, and returns the step of the newest one, or 0.
  virtual Result<uint64_t> WaitForSnapshot(std::chrono::nanoseconds timeout) = 0;
  virtual Status Close() = 0;
};

// Thread-safe. The store and the datasets must outlive the versions and writers.
class Store {
 public:
  virtual ~Store() = default;

  // Returns false if reads leave no content to verify.
  [[nodiscard]] virtual bool HasContent() const { return true; }

  virtual Result<VersionLabel> GetLatestLabel(const Dataset& dataset) = 0;
  virtual Result<std::unique_ptr<PinnedVersion>> PinLatestVersion(const Dataset& dataset) = 0;

  // Hosts that pass the same `label` and `attempt` write the same version.
  virtual Result<std::unique_ptr<VersionWriter>> CreateWriter(const Dataset& dataset,
                                                              const VersionLabel& label,
                                                              const std::string& attempt,
                                                              uint64_t rank) = 0;
  virtual Status DeleteOldVersions(const Dataset& dataset, uint64_t retain_count) = 0;

  // Returns null if the system keeps no snapshots of `dataset`.
  virtual Result<std::unique_ptr<SnapshotClient>> JoinSnapshotJob(const Dataset& /*dataset*/,
                                                                  const JobSpec& /*job*/,
                                                                  uint64_t /*rank*/) {
    return nullptr;
  }

  // Returns the totals "TIER_bytes" and "hedged_bytes", as far as they apply.
  [[nodiscard]] virtual Counters GetCounters() const = 0;
};

Result<std::unique_ptr<Store>> CreateTidepoolStore(const StoreSpec& spec);

// Stores plain objects on the source servers and reads them with ranged GET requests.
std::unique_ptr<Store> CreateHttpStore(const StoreSpec& spec);

// Stores nothing. A read transfers its length from one of `spec.peer_addresses` over raw TCP, or
// completes at once if there are none.
std::unique_ptr<Store> CreateReferenceStore(const StoreSpec& spec);

}  // namespace tidepool::bench
