#include "io/reactor.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <span>
#include <system_error>
#include <utility>

namespace tidepool {
namespace {

constexpr size_t kMaxEventCount = 128;
constexpr Duration kMaxPollTimeout = 1h;
constexpr uint32_t kFailureEvents = EPOLLERR | EPOLLHUP;

int CheckSystemCall(int result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

}  // namespace

Readiness::Readiness(Reactor& reactor, int descriptor, bool is_outgoing)
    : epoll_((is_outgoing && reactor.outgoing_epoll_ ? reactor.outgoing_epoll_ : reactor.epoll_)
                 .get()),
      descriptor_(descriptor) {
  UpdateRegistration(EPOLL_CTL_ADD);
}

// Closing the descriptor would not end the registration while a forked child has a copy.
Readiness::~Readiness() { epoll_ctl(epoll_, EPOLL_CTL_DEL, descriptor_, nullptr); }

Waiter Readiness::WaitWritable() {
  if (!std::exchange(watches_writes_, true)) UpdateRegistration(EPOLL_CTL_MOD);
  return writable_.Wait();
}

void Readiness::HandleEvents(uint32_t events) {
  is_closed_ |= (events & (EPOLLRDHUP | kFailureEvents)) != 0;
  if (events != EPOLLOUT) {
    is_drained_ = false;
    readable_.NotifyAll();
  } else if (!writable_.has_waiters()) {
    // A Unix socket reports an edge whenever its peer reads, which would wake this thread.
    watches_writes_ = false;
    UpdateRegistration(EPOLL_CTL_MOD);
  }
  if ((events & (EPOLLOUT | kFailureEvents)) != 0) writable_.NotifyAll();
}

void Readiness::UpdateRegistration(int operation) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = this}};
  if (watches_writes_) event.events |= EPOLLOUT;
  CheckSystemCall(epoll_ctl(epoll_, operation, descriptor_, &event), "epoll_ctl");
}

Reactor::Reactor(bool prioritizes_outgoing_connections)
    : epoll_(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      post_event_(CheckSystemCall(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  // Each write to the eventfd is an edge, so it is never read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  CheckSystemCall(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, post_event_.get(), &event), "epoll_ctl");
  if (!prioritizes_outgoing_connections) return;
  outgoing_epoll_.reset(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
  event = {.events = EPOLLIN, .data = {.ptr = this}};  // It only ends the wait of Poll().
  CheckSystemCall(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, outgoing_epoll_.get(), &event),
                  "epoll_ctl");
}

void Reactor::Poll(Duration timeout) {
  timeout = yielded_.empty() ? std::clamp(timeout, Duration(), kMaxPollTimeout) : Duration();
  const bool has_posted_functions = DispatchEvents(epoll_.get(), timeout);
  if (outgoing_epoll_) DispatchEvents(outgoing_epoll_.get(), Duration());
  while (!yielded_.empty()) yielded_.front().Wake();
  // They run last, because they can destroy the objects that the events point to.
  if (has_posted_functions) RunPostedFunctions();
}

bool Reactor::DispatchEvents(int epoll, Duration timeout) {
  std::array<epoll_event, kMaxEventCount> events;
  const int count =
      epoll_wait(epoll, events.data(), events.size(),
                 static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
  bool has_posted_functions = false;
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.ptr == nullptr) {
      has_posted_functions = true;
    } else if (event.data.ptr != this) {
      static_cast<Readiness*>(event.data.ptr)->HandleEvents(event.events);
    }
  }
  return has_posted_functions;
}

void Reactor::Post(std::move_only_function<void()> function) {
  std::unique_lock lock(mutex_);
  const bool is_first = posted_functions_.empty();
  posted_functions_.push_back(std::move(function));
  const int descriptor = post_event_.get();
  lock.unlock();
  if (is_first) eventfd_write(descriptor, 1);
}

void Reactor::RunPostedFunctions() {
  std::unique_lock lock(mutex_);
  FunctionList functions = std::exchange(posted_functions_, {});
  lock.unlock();
  for (auto& function : functions) std::exchange(function, nullptr)();
}

}  // namespace tidepool
