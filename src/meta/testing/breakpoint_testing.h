// Stops a metadata node at a chosen catalog or source operation, so that tests can force the order
// of a race without sleeping.
#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "meta/catalog/memory_catalog.h"
#include "meta/records/source_records.h"

namespace tidepool {

// The start and the end of each operation are steps.
class Breakpoint {
 public:
  // Lets `step_count` steps pass, and holds all later ones until Resume().
  void Arm(size_t step_count) { remaining_count_ = step_count; }
  void Resume() {
    remaining_count_.reset();
    is_hit_ = false;
    resumed_.NotifyAll();
  }
  [[nodiscard]] bool is_hit() const { return is_hit_; }

  template <typename T>
  Task<T> Intercept(Task<T> operation) {
    co_await TakeStep();
    T result = co_await operation;
    co_await TakeStep();
    co_return result;
  }

  template <typename T>
  Task<T> HoldWhileSourceIsSilent(Task<T> operation, std::string written_key = {}) {
    while (is_source_silent || (!held_key_part.empty() && written_key.contains(held_key_part)))
      co_await resumed_.Wait();
    co_return co_await operation;
  }

  // Faults of this node's access to the source.
  bool is_source_silent = false;
  bool fails_reads = false;   // Of blobs, with kIoError.
  std::string held_key_part;  // If set, the source is silent for the writes of such keys.
  std::optional<size_t> max_object_count;  // If the source has as many, writes are kStorageFull.

 private:
  Task<> TakeStep() {
    if (remaining_count_ == 0) {
      is_hit_ = true;
      co_await resumed_.Wait();
    } else if (remaining_count_) {
      --*remaining_count_;
    }
  }

  std::optional<size_t> remaining_count_;
  bool is_hit_ = false;
  Signal resumed_;
};

class InterceptedCatalog final : public CatalogClient {
 public:
  InterceptedCatalog(Runtime& runtime, MemoryCatalogServer& server, Breakpoint& breakpoint)
      : catalog_(runtime, server), breakpoint_(breakpoint) {}

  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override {
    return breakpoint_.Intercept(catalog_.Execute(std::move(transaction)));
  }
  Task<Status> Compact(Revision revision) override { return catalog_.Compact(revision); }
  Task<Result<CatalogUsage>> GetUsage() override { return catalog_.GetUsage(); }
  Task<Status> ReclaimSpace() override { return catalog_.ReclaimSpace(); }
  Task<Result<Revision>> CountUnloggedRevisions() override {
    return catalog_.CountUnloggedRevisions();
  }
  Task<ServerProcesses> ListServerProcesses() override {
    return breakpoint_.Intercept(catalog_.ListServerProcesses());
  }

 private:
  MemoryCatalog catalog_;
  Breakpoint& breakpoint_;
};

class InterceptedSource final : public SourceStore {
 public:
  InterceptedSource(SourceStore& source, Breakpoint& breakpoint)
      : source_(source), breakpoint_(breakpoint) {}

  Task<Status> ReadScattered(BlobLocation blob, uint64_t offset,
                             std::vector<ReadDestination> destinations,
                             SourceReadOptions options) override {
    if (breakpoint_.fails_reads) return InjectError(ErrorCode::kIoError);
    return Intercept(source_.ReadScattered(blob, offset, destinations, options));
  }
  Task<Status> Put(std::string key, std::vector<Buffer> parts, SourcePutOptions options) override {
    return breakpoint_.Intercept(
        breakpoint_.HoldWhileSourceIsSilent(PutIfBelowLimit(key, parts, options), key));
  }
  Task<Result<Buffer>> Get(std::string key) override { return Intercept(source_.Get(key)); }
  Task<Result<SourceObject>> Stat(BlobLocation blob) override {
    return breakpoint_.HoldWhileSourceIsSilent(source_.Stat(blob));
  }
  Task<Result<std::vector<SourceObject>>> List(SourceListing& listing) override {
    return Intercept(source_.List(listing));
  }
  Task<Result<DeleteOutcome>> Delete(std::string key) override {
    return Intercept(source_.Delete(key));
  }
  Task<DeleteResults> DeleteBlobs(std::vector<std::string> keys, uint64_t job_id) override {
    return Intercept(source_.DeleteBlobs(std::move(keys), job_id));
  }
  void SetIdentity(SourceIdentity identity) override { source_.SetIdentity(identity); }
  void MoveEndpoints(const std::vector<Address>& addresses) override {
    source_.MoveEndpoints(addresses);
  }
  [[nodiscard]] TimePoint GetLastResponseTime(const BlobLocation& blob) const override {
    return source_.GetLastResponseTime(blob);
  }
  [[nodiscard]] const SourceStatistics& statistics() const override { return source_.statistics(); }

 private:
  Task<Status> PutIfBelowLimit(std::string key, std::vector<Buffer> parts,
                               SourcePutOptions options) {
    if (!breakpoint_.max_object_count) co_return co_await source_.Put(key, parts, options);
    const size_t max_count = *breakpoint_.max_object_count;
    const Permit permit = co_await put_lock_.Acquire();
    const auto keys = co_await ListSourceKeys(source_, "");
    if (keys.value().size() >= max_count) co_return co_await InjectError(ErrorCode::kStorageFull);
    co_return co_await source_.Put(key, parts, options);
  }

  static Task<Status> InjectError(ErrorCode code) { co_return MakeError(code, "injected fault"); }

  template <typename T>
  Task<T> Intercept(Task<T> operation) {
    return breakpoint_.Intercept(breakpoint_.HoldWhileSourceIsSilent(std::move(operation)));
  }

  Semaphore put_lock_{1};
  SourceStore& source_;
  Breakpoint& breakpoint_;
};

}  // namespace tidepool
