#pragma once

#include <memory>

namespace tidepool {

struct ConnectionSlotReleaser {
  void operator()(const void* slot) const;
};

// One of the process's outgoing sockets. There are half as many slots as the soft RLIMIT_NOFILE,
// so the other half of the descriptors stays with the application. Thread-safe.
using ConnectionSlot = std::unique_ptr<const void, ConnectionSlotReleaser>;

// Returns null if every slot is in use.
ConnectionSlot TryAcquireConnectionSlot();

// Returns the fraction of the slots that is in use.
double GetConnectionSlotUsage();

}  // namespace tidepool
