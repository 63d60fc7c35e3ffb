#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "reader/blocking_socket.h"
#include "tidepool/error.h"

// The network's roofline: a request is a byte count, and the reply is that many bytes.

namespace tidepool::bench {

[[noreturn]] void RunByteServer(const std::string& address);

// Fetches from the servers in rotation, over pooled connections. Thread-safe.
class ByteClient {
 public:
  explicit ByteClient(std::vector<std::string> addresses) : addresses_(std::move(addresses)) {}

  Status FetchBytes(std::span<std::byte> buffer);

 private:
  const std::vector<std::string> addresses_;
  std::mutex mutex_;
  size_t request_count_ = 0;
  std::multimap<std::string, BlockingSocket> idle_connections_;
};

}  // namespace tidepool::bench
