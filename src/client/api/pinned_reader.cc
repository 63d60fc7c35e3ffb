#include "client/api/pinned_reader.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace tidepool {
namespace {

// How long a caller waits for a pin's release, which then continues in the background.
constexpr Duration kReleaseTimeout = 2s;
// Longer than any open, and too short to overflow a time point.
constexpr Duration kMaxOpenTimeout = std::chrono::years(1);
// Announcements beyond this many are dropped while the version is not open.
constexpr size_t kMaxWaitingPrefetchCount = 4096;

Task<Result<std::shared_ptr<VersionReader>>> FailWhenClosed(Event& closed) {
  co_await closed.Wait();
  co_return MakeError(ErrorCode::kCancelled, "the version was closed");
}

}  // namespace

PinnedReader::PinnedReader(IoThread& thread, Opener open)
    : thread_(thread), open_(std::move(open)) {}

PinnedReader::PinnedReader(IoThread& thread, std::shared_ptr<VersionReader> reader)
    : thread_(thread), reader_(std::move(reader)), is_open_(true), is_released_(true) {}

Task<Status> PinnedReader::Open() {
  if (is_open_) co_return {};
  auto reader = co_await WhenAny(FailWhenClosed(closed_), open_(thread_.core()));
  if (!reader) co_return std::unexpected(reader.error());
  reader_ = *std::move(reader);
  is_open_.store(true, std::memory_order_release);
  if (closed_.is_set()) co_return co_await reader_->Close();
  co_return {};
}

Task<Result<VersionReader*>> PinnedReader::GetReader(ReadOptions& options) {
  if (is_open_) co_return reader_.get();
  Clock& clock = thread_.core().clock();
  const TimePoint start = clock.Now();
  const Duration timeout =
      std::clamp(options.timeout.value_or(kMaxOpenTimeout), Duration::zero(), kMaxOpenTimeout);
  const Status status = co_await WithTimeout(clock, timeout, opens_.Submit({}, {}));
  if (options.timeout) *options.timeout -= std::min(timeout, clock.Now() - start);
  if (status) co_return reader_.get();
  if (!options.timeout || status.error().code != ErrorCode::kDeadlineExceeded)
    co_return std::unexpected(status.error());
  co_return AddContext(status.error(),
                       "waiting for the host's node or the metadata service to pin the version");
}

Task<Result<size_t>> PinnedReader::Read(std::string key, uint64_t offset, MutableByteView buffer,
                                        ReadOptions options) {
  const Result<VersionReader*> reader = co_await GetReader(options);
  if (!reader) co_return std::unexpected(reader.error());
  co_return co_await (*reader)->Read(std::move(key), offset, buffer, options);
}

void PinnedReader::Prefetch(std::vector<PrefetchRange> ranges) {
  if (is_open_) {
    reader_->Prefetch(std::move(ranges));
  } else if (prefetches_.size() < kMaxWaitingPrefetchCount) {
    prefetches_.Spawn([this, ranges = std::move(ranges)]() mutable -> Task<> {
      if (co_await opens_.Submit({}, {})) reader_->Prefetch(std::move(ranges));
    });
  }
}

Task<Status> PinnedReader::Close() {
  closed_.Set();
  if (!is_open_) co_return {};
  co_return co_await reader_->Close();
}

// A release that fails with a retryable error is completed by the next synchronization of pins.
Status PinnedReader::Release() {
  if (is_released_.exchange(true)) return {};
  const auto status = std::make_shared<Status>();
  const OperationPtr release = thread_.Spawn(
      [self = shared_from_this(), status]() -> Task<> { *status = co_await self->Close(); });
  if (thread_.IsCurrentThread()) return {};
  const bool is_done = release->WaitFor(kReleaseTimeout);
  if (is_done && (*status || !status->error().IsRetryable())) return *status;
  if (const VersionReader* reader = FindReader()) {
    LogWarning(
        "the metadata service has not confirmed the release of a pin, which is retried in the "
        "background",
        {{"dataset", reader->info().dataset}, {"pin", reader->pin()}});
  }
  return {};
}

}  // namespace tidepool
