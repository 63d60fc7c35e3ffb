#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "io/clock.h"

namespace tidepool::simulation {

// An object's bytes are a function of `seed`.
struct ObjectContent {
  uint64_t seed = 0;
  size_t size = 0;

  [[nodiscard]] std::string Generate(size_t offset = 0, size_t length = SIZE_MAX) const;
};

// One attempt to publish. Its version has an empty object whose key is the attempt's marker.
struct Attempt {
  static constexpr std::string_view kMarkerPrefix = "attempt-";

  std::string dataset;
  std::string marker;
  std::map<std::string, ObjectContent> objects;
  bool is_commit_requested = false;
  uint64_t version = 0;  // 0 until a client has observed it.
};

struct VersionHistory {
  const Attempt* attempt = nullptr;
  TimePoint observed_time = kNoDeadline;  // When it was first acknowledged or opened.
  bool is_delete_requested = false;
  TimePoint deleted_time = kNoDeadline;  // When a delete was first acknowledged.
};

struct ActiveRead : ListNode {
  std::string description;
  TimePoint start;
};

// Records what clients requested and observed, and checks each observation against the promises.
class Oracle {
 public:
  using Versions = std::map<uint64_t, VersionHistory>;

  using BlobLister = std::function<std::set<std::string>()>;

  // `list_blobs` returns the names of the blobs on the source's disks.
  Oracle(Clock& clock, BlobLister list_blobs)
      : clock_(clock), list_blobs_(std::move(list_blobs)), start_time_(clock.Now()) {}

  Attempt& AddAttempt(const std::string& dataset);
  // Checks that versions and committed attempts correspond one to one. Returns null if not.
  const Attempt* ObserveVersion(const std::string& dataset, uint64_t version,
                                std::string_view marker);
  // Checks an open without a named pin, of `requested` or of the latest version if that is 0.
  // `opened` is the resulting version, or 0 for kNotFound.
  void CheckOpen(const std::string& dataset, uint64_t requested, uint64_t opened, TimePoint start);
  // Checks that the source holds the blobs of a pinned version, whose loss caches could hide.
  void CheckBlobsExist(const std::set<std::string>& blobs, std::string_view description);

  void BeginRead(ActiveRead& read);
  // Checks the read's duration, unless a fault outside the caches may have delayed it.
  void EndRead(const ActiveRead& read);
  // Checks that the reads now in progress end, once every fault is repaired.
  Task<> WaitForPendingReads();
  // Declares that a fault outside the caches lasts until `end`.
  void AllowDelaysUntil(TimePoint end) { delays_end_ = std::max(delays_end_, end); }

  void ReportViolation(std::string_view message);
  // Counts an event of `kind`, and logs it with the virtual time at the info level.
  void RecordEvent(const std::string& kind, std::string_view detail = {});

  // Notified by a client just before it commits or deletes.
  Signal& mutation_started() { return mutation_started_; }
  Versions& GetVersions(const std::string& dataset) { return versions_[dataset]; }
  [[nodiscard]] const std::vector<std::string>& violations() const { return violations_; }
  [[nodiscard]] const std::map<std::string, uint64_t>& event_counts() const {
    return event_counts_;
  }

 private:
  [[nodiscard]] double GetElapsedSeconds() const { return ToSeconds(clock_.Now() - start_time_); }

  Clock& clock_;
  BlobLister list_blobs_;
  TimePoint start_time_;
  TimePoint delays_end_;
  IntrusiveList<ActiveRead> active_reads_;  // Oldest first.
  Signal mutation_started_;
  std::deque<Attempt> attempts_;
  std::map<std::string, Versions> versions_;
  std::vector<std::string> violations_;
  std::map<std::string, uint64_t> event_counts_;
};

}  // namespace tidepool::simulation
