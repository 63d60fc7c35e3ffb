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
