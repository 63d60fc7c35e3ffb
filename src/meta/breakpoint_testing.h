// Stops a metadata node at a chosen catalog or source operation, so that tests can force the order
// of a race without sleeping.
#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "meta/memory_catalog.h"
#include "source/source_store.h"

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
    return breakpoint_.Intercept(source_.ReadScattered(blob, offset, destinations, options));
  }
  Task<Status> Put(std::string key, std::vector<Buffer> parts, SourcePutOptions options) override {
    return breakpoint_.Intercept(source_.Put(key, parts, options));
  }
  Task<Result<Buffer>> Get(std::string key) override {
    return breakpoint_.Intercept(source_.Get(key));
  }
  Task<Result<SourceObject>> Stat(BlobLocation blob) override { return source_.Stat(blob); }
  Task<Result<std::vector<SourceObject>>> List(SourceListing& listing) override {
    return breakpoint_.Intercept(source_.List(listing));
  }
  Task<Result<DeleteOutcome>> Delete(std::string key) override {
    return breakpoint_.Intercept(source_.Delete(key));
  }
  void SetIdentity(SourceIdentity identity) override { source_.SetIdentity(identity); }
  [[nodiscard]] TimePoint GetLastResponseTime(const BlobLocation& blob) const override {
    return source_.GetLastResponseTime(blob);
  }
  [[nodiscard]] const SourceStatistics& statistics() const override { return source_.statistics(); }

 private:
  SourceStore& source_;
  Breakpoint& breakpoint_;
};

}  // namespace tidepool
