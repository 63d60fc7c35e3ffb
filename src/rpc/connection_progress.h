#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidepool {

// Receive progress of a connection over all of its calls, partial frames included.
struct ConnectionProgress {
  bool is_connected = false;
  uint64_t received_bytes = 0;
  TimePoint last_receive_time;
  // Payloads were recently arriving for most of the time, at a low rate. A server that queues or
  // paces its replies sends each frame at once, so this shows that a link is the limit.
  bool is_link_slow = false;
};

}  // namespace tidepool
