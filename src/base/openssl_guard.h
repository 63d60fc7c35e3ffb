#pragma once

#include <shared_mutex>

namespace tidepool {

// Delays fork() on other threads while it exists. OpenSSL has process-wide locks and no fork
// handler, so a child would inherit them held. Every call of OpenSSL in the client library needs a
// guard. Guards may nest, but must not span a suspension or a callback of the application.
class OpenSslGuard {
 public:
  OpenSslGuard();

 private:
  std::shared_lock<std::shared_timed_mutex> lock_;
};

auto CallOpenSsl(auto function, auto... arguments) {
  const OpenSslGuard guard;
  return function(arguments...);
}

}  // namespace tidepool
