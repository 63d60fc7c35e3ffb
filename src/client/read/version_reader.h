#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/read/announcer.h"
#include "client/read/cache_warming.h"
#include "client/read/prefetcher.h"
#include "client/read/read_ahead.h"
#include "client/runtime/client_context.h"
#include "client/runtime/progress_counters.h"
#include "tidepool/version.h"

namespace tidepool {

// What VersionReader::ReadLocal could serve.
struct LocalRead {
  size_t length = 0;  // The verified prefix of the buffer.
  bool is_complete = false;
  bool is_metadata_cached = false;
  ChunkSlice remainder;  // Has a chunk if the rest of the read is known to be this one slice.
};

// The event-loop side of a Version, whose methods it mirrors. Only the methods that say so are
// thread-safe. It must outlive its tasks, and only Close() releases its pin.
class VersionReader : public std::enable_shared_from_this<VersionReader> {
 public:
  VersionReader(const ClientContext& context, const ReadPlan& plan, ManifestPagePtr root,
                uint64_t job_id);

  [[nodiscard]] const VersionInfo& info() const { return info_; }
  // Returns the pin that holds the version now, which may have replaced a lost one. Thread-safe.
  [[nodiscard]] const std::string& pin() const {
    const std::string* replacement = pin_replacement_->FindNewestPin();
    return replacement == nullptr ? pin_ : *replacement;
  }
  [[nodiscard]] const std::string& node_name() const { return node_name_; }

  // Returns nullopt unless the key's page is cached. Thread-safe.
  [[nodiscard]] std::optional<ObjectInfo> StatCached(std::string_view key) const;
  Task<Result<ObjectInfo>> Stat(std::string key, ReadOptions options = {});
  Task<Result<ListPage>> List(ListOptions options);
  [[nodiscard]] const ManifestPagePtr& root() const { return manifest_.root(); }
  [[nodiscard]] ManifestReader& manifest() { return manifest_; }
  [[nodiscard]] Runtime& runtime() const { return context_.runtime; }
  // Runs `task` until it ends, times out, or the version is closed.
  Task<Status> RunUntilClosed(Task<Status> task, const ReadOptions& options);
  // Loads the pages of any manifest through the caches.
  PageLoader GetPageLoader() { return std::bind_front(&ManifestReader::LoadPage, &manifest_); }

  // A read has two steps. The first is thread-safe and copies what the host's memory cache holds.
  // Unless that completes the read, the second fetches the rest.
  LocalRead ReadLocal(std::string_view key, uint64_t offset, MutableByteView buffer);
  Task<Result<size_t>> FinishRead(std::string key, uint64_t offset, MutableByteView buffer,
                                  LocalRead local, ReadOptions options);
  // Performs both steps.
  Task<Result<size_t>> Read(std::string key, uint64_t offset, MutableByteView buffer,
                            ReadOptions options = {});

  void Prefetch(std::vector<PrefetchRange> ranges);
  Task<Status> DeclareReaderGroup(std::vector<std::string> node_names);
  Task<Status> Warm(std::string key, KeyMatch match, ProgressCounters& progress);
  Task<Status> Verify(std::string key, KeyMatch match, KeyShard shard, DamageReport& report,
                      ProgressCounters& progress);
  Task<Result<ListPage>> ListIntact(ListOptions options, DamageReport& report);
  Task<Status> CountCachedBytes(std::string key, KeyMatch match, uint64_t& byte_count,
                                ProgressCounters& progress);
  Task<Result<std::vector<PlannedRange>>> Plan(std::string key, uint64_t offset, uint64_t length);

  // Ends reads and prefetches in progress, then releases the pin.
  Task<Status> Close();

 private:
  ObjectSet SelectObjects(std::string key, KeyMatch match);
  Task<Result<size_t>> FetchRemainder(std::string_view key, uint64_t offset, MutableByteView buffer,
                                      LocalRead local);
  Task<Status> ReadSlice(ChunkSlice slice, MutableByteView output, TimePoint deadline);
  TimePoint AssignDeadline();
  template <typename T = size_t>
  Task<Result<T>> FailWhenClosed();
  void ReadAheadInPack(const ResolvedExtent& object, ByteRange range, bool is_local_hit);
  void StartReadAhead(std::string_view key, ByteRange range,
                      std::optional<ResolvedExtent> extent = std::nullopt);
  void LoadLeavesAfter(const ManifestPage& leaf);
  Task<Result<ManifestPagePtr>> LoadListedPage(PageReference reference);

  ClientContext context_;
  VersionInfo info_;
  std::string pin_;
  std::shared_ptr<const PinReplacement> pin_replacement_;
  std::string node_name_;
  uint64_t job_id_;
  ManifestReader manifest_;
  ReadAheadPolicy read_ahead_;
  ReadAheadPolicy pack_read_ahead_;
  std::string leaves_requested_after_;
  Event closed_;
  PrefetchSchedule schedule_;
  uint64_t backlog_ = 0;                    // The cost of the unfinished reads.
  std::unique_ptr<Prefetcher> prefetcher_;  // Null once closed.
  std::unique_ptr<Announcer> announcer_;    // Likewise.
  TimePoint latest_deadline_;
  std::optional<TimePoint> startup_end_time_;
  TaskGroup page_loads_;
};

}  // namespace tidepool
