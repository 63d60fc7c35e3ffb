// The public handles, which call a JobMember on the client's I/O thread.
#include <algorithm>
#include <mutex>
#include <utility>

#include "base/resource_limits.h"
#include "client/api/client_impl.h"
#include "snapshot/rank/job_member.h"
#include "snapshot/rank/parallel_copy.h"
#include "tidepool/snapshot.h"

namespace tidepool {
namespace {

constexpr size_t kMaxCopyThreadCount = 4;

}  // namespace

class SnapshotJob::Impl {
 public:
  Impl(std::shared_ptr<Client::Impl> client, IoThread& thread, std::string dataset,
       std::unique_ptr<JobMember> member)
      : client_(std::move(client)),
        thread_(thread),
        dataset_(std::move(dataset)),
        member_(member.release()) {}
  Impl(Impl&&) = delete;
  ~Impl() {
    Post([](JobMember& member) { delete &member; });
  }

  // Runs the task that `function(member)` returns, and blocks for its result.
  template <typename Function,
            typename Value = std::invoke_result_t<Function, JobMember&>::ValueType>
  Value Run(Function function, std::optional<std::chrono::nanoseconds> timeout = std::nullopt) {
    if (!IsOwnProcess())
      return MakeError(ErrorCode::kInvalidArgument, "the job belongs to the parent process");
    return thread_.Run([&] {
      if (!timeout) return function(*member_);
      return WithTimeout(thread_.core().clock(),
                         std::clamp<Duration>(*timeout, 0s, std::chrono::years(1)),
                         function(*member_));
    });
  }

  // It does nothing in a forked child, which has no I/O thread for the member.
  void Post(std::function<void(JobMember&)> function) {
    if (IsOwnProcess()) thread_.Post([member = member_, function] { function(*member); });
  }

  void RunOnWorker(std::function<void()> function) {
    if (!IsOwnProcess()) return;
    thread_.Spawn([&core = thread_.core(), function = std::move(function)] {
      return core.runtime().RunOnWorker(function);
    });
  }

  [[nodiscard]] const std::shared_ptr<Client::Impl>& client() const { return client_; }
  [[nodiscard]] IoThread& thread() const { return thread_; }
  [[nodiscard]] const std::string& dataset() const { return dataset_; }

 private:
  [[nodiscard]] bool IsOwnProcess() const { return GetForkGeneration() == fork_generation_; }

  std::shared_ptr<Client::Impl> client_;
  IoThread& thread_;
  std::string dataset_;
  uint64_t fork_generation_ = GetForkGeneration();
  JobMember* member_;  // Owned. Only `thread_` may use or destroy it.
};

class SavedState::Impl {
 public:
  Impl(std::shared_ptr<SnapshotJob::Impl> job, wire::SavedStateT state)
      : job_(std::move(job)),
        state_(std::move(state)),
        info_{.version = state_.version, .name = state_.name} {
    if (state_.version != 0) return;
    info_.step = state_.id.step();
    info_.rank_count = state_.rank_count;
  }

  [[nodiscard]] const SavedStateInfo& info() const { return info_; }

  Result<Version> OpenPart(uint32_t rank, const PartOptions& options) {
    if (state_.version != 0) return OpenVersion();
    return job_->Run([&](JobMember& member) { return member.OpenPart(state_, rank, options); })
        .transform([&](std::shared_ptr<VersionReader> reader) {
          return WrapDraftPreview(job_->client(), job_->thread(), std::move(reader));
        });
  }

 private:
  // Each part has a pin of its own, so that closing one leaves the others readable. All but the
  // first share that one's record in the catalog.
  Result<Version> OpenVersion() {
    const Client client(job_->client());
    std::unique_lock lock(mutex_);
    if (!version_) {
      const Result<Version> version = client.Open(
          job_->dataset(), {.version = state_.version, .content_id = state_.content_id});
      if (!version) return version;
      version_ = *version;
    }
    const std::string handle = version_->GetHandle();
    lock.unlock();
    return client.OpenHandle(handle);
  }

  std::shared_ptr<SnapshotJob::Impl> job_;
  wire::SavedStateT state_;
  SavedStateInfo info_;
  std::mutex mutex_;
  std::optional<Version> version_;
};

class StagedSave::Impl {
 public:
  Impl(std::shared_ptr<SnapshotJob::Impl> job, uint64_t step, Buffer memory,
       std::vector<uint64_t> offsets, std::vector<uint64_t> sizes)
      : memory(std::move(memory)),
        offsets(std::move(offsets)),
        sizes(std::move(sizes)),
        job_(std::move(job)),
        step_(step) {}
  Impl(Impl&&) = delete;
  ~Impl() { std::ignore = End(&JobMember::DiscardSave); }

  Status End(void (JobMember::*method)(uint64_t)) {
    if (std::exchange(has_ended_, true)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the save of step {} was already submitted or discarded", step_);
    }
    job_->Post(std::bind_back(method, step_));
    return {};
  }

  [[nodiscard]] SnapshotJob::Impl& job() const { return *job_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

  const Buffer memory;
  const std::vector<uint64_t> offsets;
  const std::vector<uint64_t> sizes;

 private:
  std::shared_ptr<SnapshotJob::Impl> job_;
  uint64_t step_;
  bool has_ended_ = false;
};

SavedState::SavedState(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

const SavedStateInfo& SavedState::GetInfo() const { return impl_->info(); }

Result<Version> SavedState::OpenPart(uint32_t rank, const PartOptions& options) const {
  return impl_->OpenPart(rank, options);
}

StagedSave::StagedSave(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

std::shared_ptr<std::span<std::byte>> StagedSave::GetMemory() const {
  const auto owner =
      std::make_shared<std::pair<Buffer, MutableByteView>>(impl_->memory, impl_->memory.span());
  return {owner, &owner->second};
}

const std::vector<uint64_t>& StagedSave::GetOffsets() const { return impl_->offsets; }

std::span<std::byte> StagedSave::GetObject(size_t index) const {
  return impl_->memory.span().subspan(impl_->offsets.at(index), impl_->sizes.at(index));
}

Status StagedSave::Write(size_t index, std::span<const std::byte> bytes) const {
  if (impl_->has_ended() || index >= impl_->sizes.size() || bytes.size() != impl_->sizes[index]) {
    return MakeError(ErrorCode::kInvalidArgument, "no open save has an object {} of {} bytes",
                     index, bytes.size());
  }
  static const size_t kHelperCount =
      std::clamp<size_t>(ReadResourceLimits().core_count, 1, kMaxCopyThreadCount) - 1;
  CopyInParallel(bytes, GetObject(index).data(), kHelperCount,
                 std::bind_front(&SnapshotJob::Impl::RunOnWorker, &impl_->job()));
  return {};
}

Status StagedSave::Submit() { return impl_->End(&JobMember::SubmitSave); }

void StagedSave::Discard() { std::ignore = impl_->End(&JobMember::DiscardSave); }

SnapshotJob::SnapshotJob(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

Result<SnapshotJob> SnapshotJob::Join(const Client& client, std::string_view dataset,
                                      const SnapshotJobOptions& options) {
  return client.impl_->GetThread().and_then([&](IoThread* thread) {
    return thread
        ->Run([&] { return JobMember::Join(thread->core(), std::string(dataset), options); })
        .transform([&](std::unique_ptr<JobMember> member) {
          return SnapshotJob(std::make_shared<Impl>(client.impl_, *thread, std::string(dataset),
                                                    std::move(member)));
        });
  });
}

Result<std::optional<SavedState>> SnapshotJob::GetState() {
  const auto get_state = [](JobMember& member) -> Task<Result<std::optional<wire::SavedStateT>>> {
    co_return member.GetState();
  };
  return impl_->Run(get_state).transform([&](const std::optional<wire::SavedStateT>& state) {
    return state.transform([&](const wire::SavedStateT& offered) {
      return SavedState(std::make_shared<SavedState::Impl>(impl_, offered));
    });
  });
}

Result<bool> SnapshotJob::Vote(bool is_loaded, std::optional<std::chrono::nanoseconds> timeout) {
  return impl_->Run([&](JobMember& member) { return member.Vote(is_loaded); }, timeout);
}

void SnapshotJob::Reserve(uint64_t size) { impl_->Post(std::bind_back(&JobMember::Reserve, size)); }

Result<std::optional<StagedSave>> SnapshotJob::BeginSave(const SaveOptions& options,
                                                         std::vector<ObjectSize> objects) {
  Result<ObjectLayout> layout = ComputeObjectLayout(std::move(objects));
  if (!layout) return std::unexpected(layout.error());
  std::vector<uint64_t> offsets;
  std::vector<uint64_t> sizes;
  for (const wire::StagedObjectT& object : layout->objects) {
    offsets.push_back(object.offset);
    sizes.push_back(object.size);
  }
  return impl_
      ->Run([&](JobMember& member) { return member.BeginSave(options, *std::move(layout)); })
      .transform([&](const std::optional<Buffer>& staging) {
        return staging.transform([&](const Buffer& memory) {
          return StagedSave(std::make_shared<StagedSave::Impl>(
              impl_, options.step, memory, std::move(offsets), std::move(sizes)));
        });
      });
}

Result<uint64_t> SnapshotJob::WaitForVersion(std::optional<std::chrono::nanoseconds> timeout) {
  return impl_->Run([](JobMember& member) { return member.WaitForVersion(); }, timeout);
}

Result<SnapshotJobStatus> SnapshotJob::WaitForSnapshot(
    std::optional<std::chrono::nanoseconds> timeout) {
  return impl_->Run([](JobMember& member) { return member.WaitForSnapshot(); }, timeout);
}

Result<SnapshotJobStatus> SnapshotJob::GetStatus() const {
  return impl_->Run(
      [](JobMember& member) -> Task<Result<SnapshotJobStatus>> { co_return member.GetStatus(); });
}

Status SnapshotJob::Close() {
  return impl_->Run([](JobMember& member) { return member.Close(); });
}

}  // namespace tidepool
