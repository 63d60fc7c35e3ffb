#pragma once

#include <sys/types.h>

#include <span>

#include "base/buffer.h"
#include "base/result.h"
#include "io/address.h"
#include "io/close_on_fork.h"
#include "io/connection_slot.h"
#include "io/network.h"
#include "io/reactor.h"

namespace tidepool {

// A non-blocking socket. It waits for readiness and then transfers synchronously, so the kernel
// never holds the buffer of a cancelled task. Each direction yields to other connections after
// every MiB. Internal to src/io.
class Socket {
 public:
  // `address` names the socket in error messages.
  Socket(Reactor& reactor, CloseOnForkDescriptor descriptor, Address address,
         bool is_outgoing = false);

  // Keeps `slot` until the socket is closed.
  void HoldSlot(ConnectionSlot slot) { slot_ = std::move(slot); }

  // A detached socket belongs to no thread, and can neither wait nor transfer.
  void Detach() { readiness_.reset(); }
  void Attach(Reactor& reactor);

  // Both must directly follow an operation that failed with EAGAIN or EINPROGRESS. An
  // `expected_size` above 1, which needs TCP, lets the wait last until that many bytes have
  // arrived.
  [[nodiscard]] Waiter WaitReadable(size_t expected_size = 1);
  [[nodiscard]] Waiter WaitWritable();

  // Like recv(), but also fails with EAGAIN when the reader must yield.
  ssize_t TryRead(MutableByteView buffer);
  Task<Result<size_t>> ReadSome(MutableByteView buffer, size_t expected_size);
  [[nodiscard]] UnreadInput GetUnreadInput() const;
  [[nodiscard]] bool IsClosed() const;
  // `flags` are those of sendmsg().
  Task<Status> WriteParts(std::span<const ByteView> parts, int flags = 0);
  Task<Status> WriteZeroCopy(ResidentFileRange range);

  [[nodiscard]] std::unexpected<Error> MakeSocketError(int error_number) const;
  [[nodiscard]] int descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const Address& address() const { return address_; }

 private:
  Reactor* reactor_ = nullptr;
  ConnectionSlot slot_;
  CloseOnForkDescriptor descriptor_;
  std::unique_ptr<Readiness> readiness_;
  // The bytes transferred since the last wait in each direction.
  size_t read_bytes_ = 0;
  size_t written_bytes_ = 0;
  int receive_low_water_mark_ = 1;
  Address address_;
  bool is_outgoing_;
};

}  // namespace tidepool
