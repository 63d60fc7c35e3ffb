#pragma once

#include <string>

#include "reader/run_clock.h"

namespace tidepool::bench {

// Reads packets from the TUN device `device_name` and writes each back after `delay`. This adds
// link latency without the netem queueing discipline, which many kernels omit.
[[noreturn]] void RunPacketDelay(const std::string& device_name, Duration delay);

}  // namespace tidepool::bench
