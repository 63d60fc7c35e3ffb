#include "client/api/pending_read.h"

#include <utility>

#include "base/scoped_count.h"
#include "client/runtime/process_local.h"

namespace tidepool {
namespace {

using ResultSlot = std::optional<Result<size_t>>;

constexpr uint64_t kMaxCallbackDepth = 16;
thread_local uint64_t callback_depth = 0;

}  // namespace

class PendingRead::Impl {
 public:
  // In a forked child, a read that the parent had not finished counts as cancelled.
  [[nodiscard]] bool IsRunning() const {
    return !HasEnded() && fork_generation == GetForkGeneration();
  }
  [[nodiscard]] bool HasEnded() const { return !operation || operation->is_done(); }

  std::optional<Version> version;
  IoThread* thread = nullptr;
  OperationPtr operation;  // Null if the read ended at once.
  std::shared_ptr<ResultSlot> result = std::make_shared<ResultSlot>();
  uint64_t fork_generation = GetForkGeneration();
};

bool IsCallbackDepthExhausted() { return callback_depth >= kMaxCallbackDepth; }

PendingRead MakeCompletedRead(Result<size_t> result, ReadCallback callback) {
  const ScopedCount nesting(callback_depth, uint64_t{1});
  if (callback) callback(result);
  auto impl = std::make_shared<PendingRead::Impl>();
  *impl->result = std::move(result);
  return PendingRead(std::move(impl));
}

PendingRead StartPendingRead(Version version, IoThread& thread,
                             std::move_only_function<Task<Result<size_t>>()> make_task,
                             ReadCallback callback) {
  auto impl = std::make_shared<PendingRead::Impl>();
  impl->version = std::move(version);
  impl->thread = &thread;
  impl->operation = thread.Spawn([slot = impl->result, make_task = std::move(make_task),
                                  callback = std::move(callback)]() mutable -> Task<> {
    const Result<size_t>& result = slot->emplace(co_await make_task());
    if (callback) callback(result);
  });
  return PendingRead(std::move(impl));
}

PendingRead::PendingRead(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

PendingRead& PendingRead::operator=(PendingRead&& other) noexcept {
  const PendingRead replaced(std::exchange(impl_, std::exchange(other.impl_, nullptr)));
  return *this;
}

PendingRead::~PendingRead() { Cancel(); }

bool PendingRead::IsDone() const { return !impl_ || !impl_->IsRunning(); }

Result<size_t> PendingRead::Wait() {
  if (!IsDone()) {
    const Status status = impl_->thread->Wait(impl_->operation);
    if (!status) return std::unexpected(status.error());
  }
  const ResultSlot result = impl_ && impl_->HasEnded() ? *impl_->result : std::nullopt;
  if (!result) return MakeError(ErrorCode::kCancelled, "the read was cancelled");
  return *result;
}

void PendingRead::Cancel() {
  if (!IsDone()) impl_->thread->Cancel(impl_->operation);
}

void PendingRead::Detach() { impl_.reset(); }

}  // namespace tidepool
