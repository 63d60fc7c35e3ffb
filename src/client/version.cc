#include "tidepool/version.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "client/client_impl.h"
#include "client/manifest_diff.h"
#include "client/pending_read.h"
#include "client/usage_counter.h"

namespace tidepool {
namespace {

// How long a caller waits for a pin's release, which then continues in the background.
constexpr Duration kReleaseTimeout = 2s;

// A VersionReader with its pin, which destruction releases.
struct PinnedReader {
  PinnedReader(IoThread& thread, std::shared_ptr<VersionReader> reader)
      : thread(thread), reader(std::move(reader)) {}
  PinnedReader(PinnedReader&&) = delete;

  ~PinnedReader() {
    std::ignore = Release();
    thread.Post([reader = std::move(reader)] {});  // Only that thread may destroy it.
  }

  // A release that fails with a retryable error is completed by the next synchronization of pins.
  Status Release() {
    if (is_released.exchange(true)) return {};
    const auto status = std::make_shared<Status>();
    const OperationPtr release =
        thread.Spawn([reader = reader, status]() -> Task<> { *status = co_await reader->Close(); });
    if (thread.IsCurrentThread()) return {};
    const bool is_done = release->WaitFor(kReleaseTimeout);
    if (is_done && (*status || !status->error().IsRetryable())) return *status;
    LogWarning(
        "the metadata service has not confirmed the release of a pin, which is retried in the "
        "background",
        {{"dataset", reader->info().dataset}, {"pin", reader->pin()}});
    return {};
  }

  IoThread& thread;
  std::shared_ptr<VersionReader> reader;
  std::atomic<bool> is_released = false;
};

}  // namespace

class Version::Impl {
 public:
  Impl(std::shared_ptr<Client::Impl> client, OpenRequest request, std::string job)
      : client_(std::move(client)), request_(std::move(request)), job_(std::move(job)) {}

  // Takes the first pin. Forked children then pin the same version from it.
  Status Open() {
    return GetReader().transform([&](const PinnedReader* pinned) {
      info_ = pinned->reader->info();
      request_ = {.dataset = info_.dataset,
                  .version = info_.number,
                  .parent_pin = pinned->reader->pin(),
                  .content_id = info_.content_id};
    });
  }

  // Uses `reader`, which has no pin to release or to pass to a forked child.
  void AdoptPreview(IoThread& thread, std::shared_ptr<VersionReader> reader) {
    is_preview_ = true;
    info_ = reader->info();
    std::ignore = pinned_.GetOrCreate([&] {
      auto pinned = std::make_unique<PinnedReader>(thread, std::move(reader));
      pinned->is_released = true;
      return pinned;
    });
  }

  Result<PinnedReader*> GetReader() {
    if (is_closed_.load(std::memory_order_relaxed)) {
      return MakeError(ErrorCode::kCancelled, "the version was closed");
    }
    return pinned_.GetOrCreate([&]() -> Result<std::unique_ptr<PinnedReader>> {
      if (is_preview_)
        return MakeError(ErrorCode::kInvalidArgument, "the preview belongs to the parent process");
      return client_->GetThread().and_then([&](IoThread* thread) {
        return thread->Run([&] { return thread->core().Open(request_, job_); })
            .transform([&](std::shared_ptr<VersionReader> reader) {
              return std::make_unique<PinnedReader>(*thread, std::move(reader));
            })
            .transform_error(std::bind_front(&Impl::ConvertOpenError, this));
      });
    });
  }

  // Returns null if the version is closed, or this process has yet to pin it.
  [[nodiscard]] const PinnedReader* FindReader() const {
    return is_closed_.load(std::memory_order_relaxed) ? nullptr : pinned_.Find();
  }

  // Runs the task of `make_task(reader)` on the I/O thread.
  auto Run(auto make_task) {
    return GetReader().and_then([&](PinnedReader* pinned) {
      return pinned->thread.Run([&] { return make_task(*pinned->reader); });
    });
  }

  // The handle is "DATASET@VERSION/CONTENT_ID/PIN/JOB".
  [[nodiscard]] std::string GetHandle() const {
    const PinnedReader* pinned = pinned_.Find();
    const std::string& pin = pinned == nullptr ? request_.parent_pin : pinned->reader->pin();
    return FormatDatasetPath({.dataset = info_.dataset,
                              .version = info_.number,
                              .key = std::format("{}/{}/{}", info_.content_id, pin, job_)});
  }

  Status Close() {
    is_closed_ = true;
    PinnedReader* pinned = pinned_.Find();
    return pinned == nullptr ? Status() : pinned->Release();
  }

  [[nodiscard]] const VersionInfo& info() const { return info_; }

 private:
  // A forked child pins during its first call, whose kNotFound would mean that a key is absent.
  [[nodiscard]] Error ConvertOpenError(Error error) const {
    if (info_.number == 0 || error.code != ErrorCode::kNotFound) return error;
    return {.code = ErrorCode::kConflict,
            .message = "cannot pin the version of the parent process: " + error.message};
  }

  std::shared_ptr<Client::Impl> client_;
  OpenRequest request_;
  std::string job_;
  VersionInfo info_;
  bool is_preview_ = false;
  std::atomic<bool> is_closed_ = false;
  ProcessLocal<PinnedReader> pinned_;
};

Result<Version> OpenVersion(std::shared_ptr<Client::Impl> client, const OpenRequest& request,
                            std::string job) {
  auto impl = std::make_shared<Version::Impl>(std::move(client), request, std::move(job));
  return impl->Open().transform([&] { return Version(impl); });
}

Result<Version> OpenVersionHandle(std::shared_ptr<Client::Impl> client, std::string_view handle) {
  const Result<DatasetPath> path = ParseDatasetPath(handle);
  if (!path || path->version == kLatestVersion || std::ranges::count(path->key, '/') < 2 ||
      path->key.starts_with('/')) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a version handle", handle);
  }
  const size_t pin_start = path->key.find('/') + 1;
  const size_t job_start = path->key.find('/', pin_start) + 1;
  return OpenVersion(std::move(client),
                     {.dataset = path->dataset,
                      .version = path->version,
                      .parent_pin = path->key.substr(pin_start, job_start - pin_start - 1),
                      .content_id = path->key.substr(0, pin_start - 1)},
                     path->key.substr(job_start));
}

Version WrapDraftPreview(std::shared_ptr<Client::Impl> client, IoThread& thread,
                         std::shared_ptr<VersionReader> reader) {
  auto impl = std::make_shared<Version::Impl>(std::move(client), OpenRequest(), "");
  impl->AdoptPreview(thread, std::move(reader));
  return Version(std::move(impl));
}

Status AddVersionUsage(UsageCounter& counter, const Version& version) {
  return version.impl_->Run([&](VersionReader& reader) {
    return counter.AddVersion(reader.GetPageLoader(), reader.root(), reader.info().number);
  });
}

Version::Version(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

const VersionInfo& Version::GetInfo() const { return impl_->info(); }

Result<ObjectInfo> Version::Stat(std::string_view key, const ReadOptions& options) const {
  return impl_->GetReader().and_then([&](PinnedReader* pinned) -> Result<ObjectInfo> {
    if (std::optional<ObjectInfo> info = pinned->reader->StatCached(key)) return *std::move(info);
    return pinned->thread.Run([&] { return pinned->reader->Stat(std::string(key), options); });
  });
}

std::optional<ObjectInfo> Version::TryStat(std::string_view key) const {
  const PinnedReader* pinned = impl_->FindReader();
  return pinned == nullptr ? std::nullopt : pinned->reader->StatCached(key);
}

Result<ListPage> Version::List(const ListOptions& options) const {
  return impl_->Run([&](VersionReader& reader) { return reader.List(options); });
}

Result<DiffPage> Version::Diff(const Version& new_version, const DiffOptions& options) const {
  return new_version.impl_->GetReader().and_then([&](const PinnedReader* other) {
    return impl_->Run([&](VersionReader& reader) {
      return DiffManifests(reader.GetPageLoader(), reader.root(), other->reader->root(), options);
    });
  });
}

Result<size_t> Version::ReadInto(std::string_view key, uint64_t offset, std::span<std::byte> buffer,
                                 const ReadOptions& options) const {
  return impl_->GetReader().and_then([&](PinnedReader* pinned) -> Result<size_t> {
    const LocalRead local = pinned->reader->ReadLocal(key, offset, buffer);
    if (local.is_complete) return local.length;
    return pinned->thread.Run([&] {
      return pinned->reader->FinishRead(std::string(key), offset, buffer, local, options);
    });
  });
}

Result<std::vector<std::byte>> Version::Read(std::string_view key, uint64_t offset, uint64_t length,
                                             const ReadOptions& options) const {
  const TimePoint start = std::chrono::steady_clock::now();
  const Result<ObjectInfo> object = Stat(key, options);
  if (!object) return std::unexpected(object.error());
  ReadOptions remaining = options;
  if (remaining.timeout) *remaining.timeout -= std::chrono::steady_clock::now() - start;
  std::vector<std::byte> bytes(std::min(length, object->size - std::min(offset, object->size)));
  return ReadInto(key, offset, bytes, remaining).transform([&](size_t) {
    return std::move(bytes);
  });
}

PendingRead Version::ReadAsync(std::string_view key, uint64_t offset, std::span<std::byte> buffer,
                               const ReadOptions& options, ReadCallback callback) const {
  const Result<PinnedReader*> pinned = impl_->GetReader();
  if (!pinned) return MakeCompletedRead(std::unexpected(pinned.error()), std::move(callback));
  const LocalRead local = (*pinned)->reader->ReadLocal(key, offset, buffer);
  if (local.is_complete) return MakeCompletedRead(local.length, std::move(callback));
  auto finish_read = [reader = (*pinned)->reader, key = std::string(key), offset, buffer, local,
                      options] { return reader->FinishRead(key, offset, buffer, local, options); };
  return StartPendingRead(*this, (*pinned)->thread, std::move(finish_read), std::move(callback));
}

void Version::Prefetch(std::vector<PrefetchRange> ranges) const {
  if (const Result<PinnedReader*> pinned = impl_->GetReader()) {
    (*pinned)->thread.Post([reader = (*pinned)->reader, ranges = std::move(ranges)]() mutable {
      reader->Prefetch(std::move(ranges));
    });
  }
}

Status Version::Warm(std::string_view key, const ProgressCallback& on_progress,
                     KeyMatch match) const {
  return impl_->GetReader().and_then([&](PinnedReader* pinned) {
    return pinned->thread.RunWithProgress(
        std::bind_front(&VersionReader::Warm, pinned->reader.get(), std::string(key), match),
        on_progress);
  });
}

Result<DamageReport> Version::Verify(std::string_view key, const ProgressCallback& on_progress,
                                     KeyMatch match) const {
  DamageReport report;
  return impl_->GetReader()
      .and_then([&](PinnedReader* pinned) {
        return pinned->thread.RunWithProgress(
            std::bind_front(&VersionReader::Verify, pinned->reader.get(), std::string(key), match,
                            std::ref(report)),
            on_progress);
      })
      .transform([&] { return std::move(report); });
}

Result<uint64_t> Version::CountCachedBytes(std::string_view key,
                                           const ProgressCallback& on_progress,
                                           KeyMatch match) const {
  uint64_t byte_count = 0;
  return impl_->GetReader()
      .and_then([&](PinnedReader* pinned) {
        return pinned->thread.RunWithProgress(
            std::bind_front(&VersionReader::CountCachedBytes, pinned->reader.get(),
                            std::string(key), match, std::ref(byte_count)),
            on_progress);
      })
      .transform([&] { return byte_count; });
}

Result<std::vector<PlannedRange>> Version::Plan(std::string_view key, uint64_t offset,
                                                uint64_t length) const {
  return impl_->Run(
      [&](VersionReader& reader) { return reader.Plan(std::string(key), offset, length); });
}

std::string Version::GetHandle() const { return impl_->GetHandle(); }

Status Version::Close() { return impl_->Close(); }

}  // namespace tidepool
