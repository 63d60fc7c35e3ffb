#pragma once

namespace tidepool {

// While it lives, `descriptor` is closed in forked children, as by FD_CLOFORK, which Linux lacks.
// A child therefore cannot keep its parent's connections open. Thread-safe.
class CloseOnFork {
 public:
  explicit CloseOnFork(int descriptor);
  CloseOnFork(CloseOnFork&&) = delete;
  ~CloseOnFork();

 private:
  int descriptor_;
};

}  // namespace tidepool
