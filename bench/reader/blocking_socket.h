#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "io/file_descriptor.h"

namespace tidepool::bench {

// Returns `result`, or throws std::system_error with errno if it is negative.
int CheckSystemCall(int result, const std::string& operation);

// A blocking stream socket. An address is "IPV4:PORT", or the absolute path of a Unix socket.
class BlockingSocket {
 public:
  static BlockingSocket Listen(const std::string& address);
  // Waits for a listener to appear at `address`.
  static BlockingSocket Connect(const std::string& address);

  [[nodiscard]] BlockingSocket Accept() const;
  [[nodiscard]] int GetDescriptor() const { return descriptor_.get(); }

  // A failed send is not reported: the next receive fails too.
  void SendBytes(std::span<const std::byte> data) const;
  void SendInteger(int64_t value) const;

  // These return false or nothing if the connection ends first.
  [[nodiscard]] bool ReceiveBytes(std::span<std::byte> buffer) const;
  [[nodiscard]] std::optional<int64_t> ReceiveInteger() const;

 private:
  explicit BlockingSocket(int descriptor) : descriptor_(descriptor) {}

  FileDescriptor descriptor_;
};

}  // namespace tidepool::bench
