#include "http/listener_group.h"

#include <atomic>
#include <deque>
#include <utility>

#include "base/task_group.h"

namespace tidepool {

class ListenerGroup::Member final : public Listener {
 public:
  Member(std::shared_ptr<ListenerGroup> group, Runtime& runtime, std::unique_ptr<Listener> listener)
      : group_(std::move(group)), runtime_(runtime), listener_(std::move(listener)) {
    const std::scoped_lock lock(group_->mutex_);
    group_->members_.push_back(this);
  }

  ~Member() override {
    const std::scoped_lock lock(group_->mutex_);
    std::erase(group_->members_, this);
  }

  Task<std::unique_ptr<Stream>> Accept() override {
    while (inbox_->streams.empty()) {
      is_waiting_ = true;
      std::unique_ptr<Stream> stream = co_await WhenAny(WaitForInbox(), listener_->Accept());
      is_waiting_ = false;
      if (stream) group_->TryPassStream(*this, stream);
      if (stream) co_return stream;
    }
    std::unique_ptr<Stream> stream = std::move(inbox_->streams.front());
    inbox_->streams.pop_front();
    runtime_.network().AttachStream(*stream);
    co_return stream;
  }

  [[nodiscard]] const Address& address() const override { return listener_->address(); }

  // Runs on the thread of `stream`.
  void TryTakeStream(std::unique_ptr<Stream>& stream) {
    if (!is_waiting_.exchange(false)) return;
    stream->DetachFromThread();
    runtime_.Post([inbox = inbox_, stream = std::move(stream)]() mutable {
      inbox->streams.push_back(std::move(stream));
      inbox->filled.NotifyAll();
    });
  }

 private:
  struct Inbox {
    std::deque<std::unique_ptr<Stream>> streams;  // Detached.
    Signal filled;
  };

  // Returns null.
  Task<std::unique_ptr<Stream>> WaitForInbox() {
    while (inbox_->streams.empty()) co_await inbox_->filled.Wait();
    co_return nullptr;
  }

  std::shared_ptr<ListenerGroup> group_;
  Runtime& runtime_;
  std::unique_ptr<Listener> listener_;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  std::atomic<bool> is_waiting_ = false;
};

std::unique_ptr<Listener> ListenerGroup::AddListener(Runtime& runtime,
                                                     std::unique_ptr<Listener> listener) {
  return std::make_unique<Member>(shared_from_this(), runtime, std::move(listener));
}

void ListenerGroup::TryPassStream(const Member& acceptor, std::unique_ptr<Stream>& stream) {
  const std::scoped_lock lock(mutex_);
  Member* member = members_[turn_count_++ % members_.size()];
  if (member != &acceptor) member->TryTakeStream(stream);
}

}  // namespace tidepool
