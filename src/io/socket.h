#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <memory>
#include <span>

#include "base/buffer.h"
#include "base/result.h"
#include "base/sync.h"
#include "io/address.h"
#include "io/close_on_fork.h"
#include "io/file_descriptor.h"

namespace tidepool {

// A non-blocking socket. It waits for readiness and then transfers synchronously, so the kernel
// never holds the buffer of a cancelled task. Internal to src/io.
class Socket {
 public:
  // `address` names the socket in error messages.
  Socket(boost::asio::io_context& context, FileDescriptor descriptor, Address address);

  [[nodiscard]] Waiter WaitReadable();
  [[nodiscard]] Waiter WaitWritable();
  Task<Result<size_t>> ReadSome(MutableByteView buffer);
  Task<Status> WriteParts(std::span<const ByteView> parts);

  // Records a read of `size` bytes. A reader that always finds data must await YieldRead()
  // whenever ShouldYieldRead(), so that other connections are served.
  void CountRead(size_t size) { readable_->transferred_bytes += size; }
  [[nodiscard]] bool ShouldYieldRead() const;
  [[nodiscard]] Waiter YieldRead();

  [[nodiscard]] std::unexpected<Error> MakeSocketError(int error_number) const;
  int descriptor() { return descriptor_.native_handle(); }
  [[nodiscard]] const Address& address() const { return address_; }

 private:
  using Descriptor =
      boost::asio::posix::basic_stream_descriptor<boost::asio::io_context::executor_type>;
  // Shared with the reactor's callback, which can outlive the socket.
  struct Readiness {
    bool is_armed = false;
    size_t transferred_bytes = 0;  // Since the last wait.
    Signal signal;
  };

  Waiter Wait(Descriptor::wait_type type, const std::shared_ptr<Readiness>& readiness);

  Descriptor descriptor_;
  CloseOnFork close_on_fork_{descriptor()};
  Address address_;
  std::shared_ptr<Readiness> readable_ = std::make_shared<Readiness>();
  std::shared_ptr<Readiness> writable_ = std::make_shared<Readiness>();
  bool is_drained_ = false;  // The last read was short, so another would fail with EAGAIN.
};

}  // namespace tidepool
