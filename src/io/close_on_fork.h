#pragma once

#include <utility>

namespace tidepool {

// While it lives, `descriptor` is closed in forked children, as by FD_CLOFORK, which Linux lacks.
// A child therefore cannot keep its parent's connections open. Thread-safe.
class CloseOnFork {
 public:
  explicit CloseOnFork(int descriptor);
  CloseOnFork(CloseOnFork&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~CloseOnFork();

 private:
  int descriptor_;
};

}  // namespace tidepool
