#include "tidepool/version.h"

#include <algorithm>
#include <utility>

#include "client/api/client_impl.h"
#include "client/api/pending_read.h"
#include "client/api/pinned_reader.h"
#include "client/manifest/manifest_diff.h"
#include "client/manifest/usage_counter.h"

namespace tidepool {
namespace {

// Releases the pin of `pinned` on destruction.
struct ScopedPin {
  explicit ScopedPin(std::shared_ptr<PinnedReader> pinned, std::vector<std::string> ancestors = {})
      : pinned(std::move(pinned)), ancestor_pins(std::move(ancestors)) {}
  ScopedPin(ScopedPin&&) = delete;

  ~ScopedPin() {
    std::ignore = pinned->Release();
    IoThread& thread = pinned->thread();
    thread.Post([pinned = std::move(pinned)] {});  // Only that thread may destroy it.
  }

  // Returns the pins from which a forked child can pin the version, nearest process first.
  [[nodiscard]] std::vector<std::string> ListPinsForChild() const {
    std::vector<std::string> pins = ancestor_pins;
    if (const VersionReader* reader = pinned->FindReader())
      pins.insert(pins.begin(), reader->pin());
    return pins;
  }

  std::shared_ptr<PinnedReader> pinned;
  std::vector<std::string> ancestor_pins;
};

Task<Result<std::shared_ptr<VersionReader>>> OpenInCore(ClientCore& core, OpenRequest request,
                                                        std::string job,
                                                        std::vector<std::string> ancestor_pins) {
  if (ancestor_pins.empty()) co_return co_await core.Open(std::move(request), std::move(job));
  Result<std::shared_ptr<VersionReader>> reader;
  for (const std::string& pin : ancestor_pins) {
    request.parent_pin = pin;
    reader = co_await core.Open(request, job);
    if (GetErrorCode(reader) != ErrorCode::kNotFound) co_return reader;
  }
  // A forked child pins during its first call, whose kNotFound would mean that a key is absent.
  co_return MakeError(ErrorCode::kConflict, "cannot pin the version of the parent process: {}",
                      reader.error().message);
}

}  // namespace

class Version::Impl {
 public:
  Impl(std::shared_ptr<Client::Impl> client, OpenRequest request, std::string job)
      : client_(std::move(client)), request_(std::move(request)), job_(std::move(job)) {}

  // Takes the first pin. Forked children then pin the same version from it.
  Status Open() {
    return GetReader().transform([&](const OpenReader& open) {
      info_ = open.reader->info();
      request_ = {.dataset = info_.dataset,
                  .version = info_.number,
                  .parent_pin = open.reader->pin(),
                  .content_id = info_.content_id};
    });
  }

  // Uses `reader`, which has no pin to release or to pass to a forked child.
  void AdoptPreview(IoThread& thread, std::shared_ptr<VersionReader> reader) {
    is_preview_ = true;
    info_ = reader->info();
    std::ignore = pin_.GetOrCreate([&] {
      return std::make_unique<ScopedPin>(std::make_shared<PinnedReader>(thread, std::move(reader)));
    });
  }

  // Returns this process's reader, which may have yet to open. It never waits for a server.
  Result<PinnedReader*> GetPinnedReader() {
    if (is_closed_.load(std::memory_order_relaxed)) {
      return MakeError(ErrorCode::kCancelled, "the version was closed");
    }
    const auto create_pin = [&]() -> Result<std::unique_ptr<ScopedPin>> {
      if (is_preview_)
        return MakeError(ErrorCode::kInvalidArgument, "the preview belongs to the parent process");
      std::vector<std::string> pins;
      if (const ScopedPin* inherited = pin_.FindInherited()) pins = inherited->ListPinsForChild();
      return client_->GetThread().transform([&](IoThread* thread) {
        return std::make_unique<ScopedPin>(
            std::make_shared<PinnedReader>(*thread,
                                           std::bind_back(OpenInCore, request_, job_, pins)),
            pins);
      });
    };
    return pin_.GetOrCreate(create_pin).transform([](ScopedPin* pin) { return pin->pinned.get(); });
  }

  // Waits until this process has pinned the version, and subtracts that wait from `options`.
  Result<OpenReader> GetReader(ReadOptions& options) {
    return GetPinnedReader().and_then([&](PinnedReader* pinned) {
      IoThread& thread = pinned->thread();
      Result<VersionReader*> reader = pinned->FindReader();
      if (*reader == nullptr) reader = thread.Run([&] { return pinned->GetReader(options); });
      return reader.transform([&](VersionReader* open) { return OpenReader{thread, open}; });
    });
  }

  Result<OpenReader> GetReader() {
    ReadOptions options;
    return GetReader(options);
  }

  // Returns null if this process has yet to pin the version.
  [[nodiscard]] const VersionReader* FindReader() const {
    const ScopedPin* pin = pin_.Find();
    return pin == nullptr ? nullptr : pin->pinned->FindReader();
  }

  // Runs the task of `make_task(reader)` on the I/O thread.
  auto Run(auto make_task) {
    return GetReader().and_then([&](const OpenReader& open) {
      return open.thread.Run([&] { return make_task(*open.reader); });
    });
  }

  // The handle is "DATASET@VERSION/CONTENT_ID/PIN/JOB".
  [[nodiscard]] std::string GetHandle() const {
    const VersionReader* reader = FindReader();
    const std::string& pin = reader == nullptr ? request_.parent_pin : reader->pin();
    return FormatDatasetPath({.dataset = info_.dataset,
                              .version = info_.number,
                              .key = std::format("{}/{}/{}", info_.content_id, pin, job_)});
  }

  Status Close() {
    is_closed_ = true;
    const ScopedPin* pin = pin_.Find();
    return pin == nullptr ? Status() : pin->pinned->Release();
  }

  [[nodiscard]] const VersionInfo& info() const { return info_; }
  [[nodiscard]] bool is_closed() const { return is_closed_.load(std::memory_order_relaxed); }

 private:
  std::shared_ptr<Client::Impl> client_;
  OpenRequest request_;
  std::string job_;
  VersionInfo info_;
  bool is_preview_ = false;
  std::atomic<bool> is_closed_ = false;
  ProcessLocal<ScopedPin> pin_;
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

Result<OpenReader> GetOpenReader(const Version& version, ReadOptions& options) {
  return version.impl_->GetReader(options);
}

Status AddVersionUsage(UsageCounter& counter, const Version& version) {
  return version.impl_->Run([&](VersionReader& reader) {
    return counter.AddVersion(reader.GetPageLoader(), reader.root(), reader.info().number);
  });
}

Version::Version(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

const VersionInfo& Version::GetInfo() const { return impl_->info(); }

Result<ObjectInfo> Version::Stat(std::string_view key, const ReadOptions& options) const {
  ReadOptions remaining = options;
  return impl_->GetReader(remaining).and_then([&](const OpenReader& open) -> Result<ObjectInfo> {
    if (std::optional<ObjectInfo> info = open.reader->StatCached(key)) return *std::move(info);
    return open.thread.Run([&] { return open.reader->Stat(std::string(key), remaining); });
  });
}

std::optional<ObjectInfo> Version::TryStat(std::string_view key) const {
  const VersionReader* reader = impl_->FindReader();
  return reader == nullptr || impl_->is_closed() ? std::nullopt : reader->StatCached(key);
}

Result<ListPage> Version::List(const ListOptions& options) const {
  return impl_->GetReader().and_then([&](const OpenReader& open) -> Result<ListPage> {
    // A file system asks this for each file, to learn that it is no directory.
    if (options.limit > 0 && open.reader->manifest().IsPrefixKnownAbsent(options.prefix)) {
      return ListPage();
    }
    return open.thread.Run([&] { return open.reader->List(options); });
  });
}

Result<DiffPage> Version::Diff(const Version& new_version, const DiffOptions& options) const {
  return new_version.impl_->GetReader().and_then([&](const OpenReader& other) {
    return impl_->Run([&](VersionReader& reader) {
      return DiffManifests(reader.GetPageLoader(), reader.root(), other.reader->root(), options);
    });
  });
}

Result<size_t> Version::ReadInto(std::string_view key, uint64_t offset, std::span<std::byte> buffer,
                                 const ReadOptions& options) const {
  ReadOptions remaining = options;
  return impl_->GetReader(remaining).and_then([&](const OpenReader& open) -> Result<size_t> {
    const LocalRead local = open.reader->ReadLocal(key, offset, buffer);
    if (local.is_complete) return local.length;
    return open.thread.Run([&] {
      return open.reader->FinishRead(std::string(key), offset, buffer, local, remaining);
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
  const Result<PinnedReader*> pinned = impl_->GetPinnedReader();
  if (!pinned) return MakeCompletedRead(std::unexpected(pinned.error()), std::move(callback));
  VersionReader* reader = (*pinned)->FindReader();
  const LocalRead local = reader == nullptr ? LocalRead() : reader->ReadLocal(key, offset, buffer);
  if (local.is_complete && callback && IsCallbackDepthExhausted()) {
    const auto get_length = [length = local.length]() -> Task<Result<size_t>> { co_return length; };
    return StartPendingRead(*this, (*pinned)->thread(), get_length, std::move(callback));
  }
  if (local.is_complete) return MakeCompletedRead(local.length, std::move(callback));
  auto finish_read = [owner = (*pinned)->shared_from_this(), reader, key = std::string(key), offset,
                      buffer, local, options] {
    return reader == nullptr ? owner->Read(key, offset, buffer, options)
                             : reader->FinishRead(key, offset, buffer, local, options);
  };
  return StartPendingRead(*this, (*pinned)->thread(), std::move(finish_read), std::move(callback));
}

void Version::Prefetch(std::vector<PrefetchRange> ranges) const {
  if (const Result<PinnedReader*> pinned = impl_->GetPinnedReader()) {
    (*pinned)->thread().Post(
        [owner = (*pinned)->shared_from_this(), ranges = std::move(ranges)]() mutable {
          owner->Prefetch(std::move(ranges));
        });
  }
}

Result<std::string> Version::GetNodeName() const {
  return impl_->GetReader().transform(
      [](const OpenReader& open) { return open.reader->node_name(); });
}

Status Version::DeclareReaderGroup(std::vector<std::string> node_names) const {
  return impl_->Run(
      [&](VersionReader& reader) { return reader.DeclareReaderGroup(std::move(node_names)); });
}

Status Version::Warm(std::string_view key, const ProgressCallback& on_progress,
                     KeyMatch match) const {
  return impl_->GetReader().and_then([&](const OpenReader& open) {
    return open.thread.RunWithProgress(
        std::bind_front(&VersionReader::Warm, open.reader, std::string(key), match), on_progress);
  });
}

Result<DamageReport> Version::Verify(std::string_view key, const ProgressCallback& on_progress,
                                     KeyMatch match, KeyShard shard) const {
  DamageReport report;
  return impl_->GetReader()
      .and_then([&](const OpenReader& open) {
        return open.thread.RunWithProgress(
            std::bind_front(&VersionReader::Verify, open.reader, std::string(key), match, shard,
                            std::ref(report)),
            on_progress);
      })
      .transform([&] { return std::move(report); });
}

Result<ListPage> Version::ListIntact(const ListOptions& options, DamageReport& report) const {
  if (!options.delimiter.empty())
    return MakeError(ErrorCode::kInvalidArgument, "ListIntact requires an empty `delimiter`");
  return impl_->Run([&](VersionReader& reader) { return reader.ListIntact(options, report); });
}

Result<uint64_t> Version::CountCachedBytes(std::string_view key,
                                           const ProgressCallback& on_progress,
                                           KeyMatch match) const {
  uint64_t byte_count = 0;
  return impl_->GetReader()
      .and_then([&](const OpenReader& open) {
        return open.thread.RunWithProgress(
            std::bind_front(&VersionReader::CountCachedBytes, open.reader, std::string(key), match,
                            std::ref(byte_count)),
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
