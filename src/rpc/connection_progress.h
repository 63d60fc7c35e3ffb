#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidepool {

// Receive progress of a connection over all of its calls, partial frames included.
struct ConnectionProgress {
  bool is_connected = false;
  uint64_t received_bytes = 0;
  TimePoint last_receive_time;
};

}  // namespace tidepool
