#include "io/connection_slot.h"

#include <pthread.h>
#include <sys/resource.h>

#include <atomic>
#include <cstdint>

namespace tidepool {
namespace {

std::atomic<int64_t>& GetUsedCount() {
  static std::atomic<int64_t> used_count = [] {
    // A forked child closes the sockets of its parent, and never destroys their owners.
    pthread_atfork(nullptr, nullptr, [] { GetUsedCount() = 0; });
    return 0;
  }();
  return used_count;
}

// The application may change its limit at any time, so each new connection reads it again.
std::atomic<double>& GetSlotCount() {
  static std::atomic<double> slot_count = 1;
  return slot_count;
}

}  // namespace

void ConnectionSlotReleaser::operator()(const void* /*slot*/) const { --GetUsedCount(); }

ConnectionSlot TryAcquireConnectionSlot() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  GetSlotCount() = static_cast<double>(limit.rlim_cur) / 2;

  ConnectionSlot slot(&GetUsedCount());
  if (static_cast<double>(++GetUsedCount()) > GetSlotCount()) slot.reset();
  return slot;
}

double GetConnectionSlotUsage() { return static_cast<double>(GetUsedCount()) / GetSlotCount(); }

}  // namespace tidepool
