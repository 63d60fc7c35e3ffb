#include "io/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cerrno>
#include <climits>
#include <csignal>
#include <system_error>
#include <utility>

namespace tidepool {
namespace {

constexpr size_t kMaxBytesPerTurn = 1 << 20;
// A larger wait saves little more, and delays the processing of the first bytes.
constexpr size_t kMaxReceiveLowWaterMark = 256 << 10;

std::span<iovec> SkipBytes(std::span<iovec> vectors, size_t byte_count) {
  while (!vectors.empty() && byte_count >= vectors.front().iov_len) {
    byte_count -= vectors.front().iov_len;
    vectors = vectors.subspan(1);
  }
  if (!vectors.empty()) {
    vectors.front().iov_base = static_cast<std::byte*>(vectors.front().iov_base) + byte_count;
    vectors.front().iov_len -= byte_count;
  }
  return vectors;
}

// sendfile() has no equivalent of MSG_NOSIGNAL.
void BlockSigpipeOnThread() {
  thread_local bool is_blocked = false;
  if (std::exchange(is_blocked, true)) return;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

Socket::Socket(Reactor& reactor, CloseOnForkDescriptor descriptor, Address address,
               bool is_outgoing)
    : descriptor_(std::move(descriptor)), address_(std::move(address)), is_outgoing_(is_outgoing) {
  Attach(reactor);
}

void Socket::Attach(Reactor& reactor) {
  reactor_ = &reactor;
  readiness_ = std::make_unique<Readiness>(reactor, descriptor(), is_outgoing_);
}

bool Socket::IsClosed() const {
  pollfd closed{descriptor(), POLLRDHUP};
  return poll(&closed, 1, 0) > 0;
}

Waiter Socket::WaitReadable(size_t expected_size) {
  if (std::exchange(read_bytes_, 0) >= kMaxBytesPerTurn) return reactor_->Yield();
  // The kernel reports an edge if the queued bytes already reach a new mark.
  const auto mark = static_cast<int>(std::min(expected_size, kMaxReceiveLowWaterMark));
  if (std::exchange(receive_low_water_mark_, mark) != mark) {
    setsockopt(descriptor(), SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof(mark));
  }
  return readiness_->WaitReadable();
}

Waiter Socket::WaitWritable() {
  if (std::exchange(written_bytes_, 0) >= kMaxBytesPerTurn) return reactor_->Yield();
  return readiness_->WaitWritable();
}

ssize_t Socket::TryRead(MutableByteView buffer) {
  if (readiness_->is_drained() || read_bytes_ >= kMaxBytesPerTurn) {
    errno = EAGAIN;
    return -1;
  }
  const ssize_t size = recv(descriptor(), buffer.data(), buffer.size(), 0);
  if (size > 0) read_bytes_ += size;
  const bool is_short = size > 0 && std::cmp_less(size, buffer.size());
  if (is_short || (size < 0 && errno == EAGAIN)) readiness_->MarkDrained();
  return size;
}

Task<Result<size_t>> Socket::ReadSome(MutableByteView buffer, size_t expected_size) {
  while (true) {
    if (const ssize_t size = TryRead(buffer); size >= 0) co_return size;
    if (errno != EAGAIN) co_return MakeSocketError(errno);
    co_await WaitReadable(expected_size);
  }
}

UnreadInput Socket::GetUnreadInput() const {
  int size = 0;
  if (ioctl(descriptor(), FIONREAD, &size) != 0 || size == 0) return {};
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  getsockopt(descriptor(), IPPROTO_TCP, TCP_INFO, &info, &info_size);
  return {static_cast<size_t>(size), info.tcpi_last_data_recv * 1ms};
}

Task<Status> Socket::WriteParts(std::span<const ByteView> parts, int flags) {
  boost::container::small_vector<iovec, 12> vectors;
  for (const ByteView part : parts) {
    if (!part.empty()) vectors.push_back({const_cast<std::byte*>(part.data()), part.size()});
  }
  std::span<iovec> remaining(vectors.data(), vectors.size());
  while (!remaining.empty()) {
    if (written_bytes_ >= kMaxBytesPerTurn) co_await WaitWritable();
    const msghdr message{.msg_iov = remaining.data(),
                         .msg_iovlen = std::min<size_t>(remaining.size(), IOV_MAX)};
    const ssize_t size = sendmsg(descriptor(), &message, flags | MSG_NOSIGNAL);
    if (size >= 0) {
      written_bytes_ += size;
      remaining = SkipBytes(remaining, size);
    } else if (errno == EAGAIN) {
      co_await WaitWritable();
    } else {
      co_return MakeSocketError(errno);
    }
  }
  co_return Status{};
}

Task<Status> Socket::WriteZeroCopy(ResidentFileRange range) {
  BlockSigpipeOnThread();
  auto offset = static_cast<off_t>(range.offset);
  while (range.size > 0) {
    if (written_bytes_ >= kMaxBytesPerTurn) co_await WaitWritable();
    const ssize_t size = sendfile(descriptor(), range.descriptor, &offset, range.size);
    if (size > 0) {
      written_bytes_ += size;
      range.size -= size;
    } else if (size == 0) {
      co_return MakeError(ErrorCode::kIoError, "the file sent to {} ends {} bytes early", address_,
                          range.size);
    } else if (errno == EAGAIN) {
      co_await WaitWritable();
    } else {
      co_return MakeSocketError(errno);
    }
  }
  co_return Status{};
}

std::unexpected<Error> Socket::MakeSocketError(int error_number) const {
  return MakeError(ErrorCode::kUnavailable, "connection to {}: {}", address_,
                   std::generic_category().message(error_number));
}

}  // namespace tidepool
