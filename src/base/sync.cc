#include "base/sync.h"

#include <boost/scope/defer.hpp>

namespace tidepool {

Permit::Permit(Semaphore& semaphore, size_t count) : semaphore_(&semaphore), count_(count) {
  semaphore.used_count_ += count;
}

Permit::~Permit() {
  if (semaphore_ == nullptr) return;
  semaphore_->used_count_ -= count_;
  semaphore_->GrantRequests();
}

Task<Permit> Semaphore::Acquire(size_t count) {
  if (auto permit = TryAcquire(count)) co_return std::move(*permit);
  Request request;
  request.count = count;
  requests_.push_back(request);
  // A cancelled request may have been blocking smaller ones behind it.
  const boost::scope::defer_guard on_exit([&] {
    if (!request.is_linked()) return;
    request.unlink();
    GrantRequests();
  });
  co_await request.waiter;
  co_return std::move(request.permit);
}

std::optional<Permit> Semaphore::TryAcquire(size_t count) {
  if (!requests_.empty() || !CanGrant(count)) return std::nullopt;
  return Permit(*this, count);
}

void Semaphore::SetCapacity(size_t capacity) {
  capacity_ = capacity;
  GrantRequests();
}

bool Semaphore::CanGrant(size_t count) const {
  return used_count_ == 0 || used_count_ + count <= capacity_;
}

void Semaphore::GrantRequests() {
  while (!requests_.empty() && CanGrant(requests_.front().count)) {
    Request& request = requests_.front();
    request.unlink();
    request.permit = Permit(*this, request.count);
    request.waiter.Wake();
  }
}

}  // namespace tidepool
