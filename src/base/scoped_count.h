#pragma once

#include <cstdint>

namespace tidepool {

// Adds `amount` to `total` for its lifetime.
class ScopedCount {
 public:
  ScopedCount(uint64_t& total, uint64_t amount) : total_(total), amount_(amount) {
    total_ += amount_;
  }
  ScopedCount(ScopedCount&&) = delete;
  ~ScopedCount() { total_ -= amount_; }

 private:
  uint64_t& total_;
  uint64_t amount_;
};

}  // namespace tidepool
