#pragma once

#include <memory>
#include <string>
#include <vector>

namespace tidepool {

// The large buffers in which the TLS sessions of one event loop batch records. A session holds one
// only while it has records to send or decrypt, and transfers single records if none is free, so
// memory does not grow with the number of blocked connections. Not thread-safe. It must outlive its
// leases. Internal to src/io.
class RecordBufferPool {
 private:
  struct Releaser {
    void operator()(std::string* buffer) const {
      buffer->clear();
      pool->free_buffers_.emplace_back(buffer);
    }
    RecordBufferPool* pool;
  };

 public:
  using Lease = std::unique_ptr<std::string, Releaser>;

  // Holds the records of a frame with 256 KiB of payload.
  static constexpr size_t kBufferSize = 288 << 10;
  static constexpr size_t kMaxBufferCount = 16;

  // Returns an empty string with a capacity of kBufferSize, or null.
  Lease TryAcquire() {
    if (free_buffers_.empty()) {
      if (buffer_count_ == kMaxBufferCount) return {};
      ++buffer_count_;
      free_buffers_.emplace_back(std::make_unique<std::string>())->reserve(kBufferSize);
    }
    Lease lease(free_buffers_.back().release(), {this});
    free_buffers_.pop_back();
    return lease;
  }

 private:
  size_t buffer_count_ = 0;
  std::vector<std::unique_ptr<std::string>> free_buffers_;
};

}  // namespace tidepool
