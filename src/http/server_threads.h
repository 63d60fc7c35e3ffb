#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "io/event_loop.h"

namespace tidepool {

// Threads whose listeners share one TCP port. Destroying it cancels their tasks and joins them.
struct ServerThreads {
  Address address;
  std::vector<std::jthread> threads;
};

// Serves one listener until it is cancelled. It is called on each thread.
using ServeFunction = std::function<Task<>(EventLoop&, std::unique_ptr<Listener>)>;

// A `thread_count` of 0 starts one thread per core, up to 8. See ListenOptions::peer_timeout.
Result<ServerThreads> StartServerThreads(const Address& address, const Security& security,
                                         size_t thread_count, const ServeFunction& serve,
                                         Duration peer_timeout = kDefaultPeerTimeout,
                                         size_t extra_worker_count = 0);

}  // namespace tidepool
