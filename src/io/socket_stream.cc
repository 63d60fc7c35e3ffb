#include "io/socket_stream.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <optional>
#include <utility>

#include "io/close_on_fork.h"
#include "io/tls.h"

namespace tidepool {
namespace {

// Both ends of a Unix stream send this once. It is longer than a TLS record header, so a mismatch
// in credentials fails at once.
constexpr std::string_view kGreeting = "tidepool";

// A greeting with room for one SCM_RIGHTS descriptor.
struct GreetingMessage {
  std::string text{kGreeting};
  iovec vector{text.data(), text.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

class SocketStream final : public Stream {
 public:
  SocketStream(std::unique_ptr<Socket> socket, RecordBufferPool& record_buffers,
               SocketStreamOptions options)
      : socket_(std::move(socket)), record_buffers_(&record_buffers), options_(std::move(options)) {
    peer_.address = socket_->address();
    if (options_.tls) CreateTlsSession(socket_->address());
  }

  Task<Result<size_t>> ReadSome(MutableByteView buffer) override {
    return tls_ ? tls_->ReadSome(buffer, 1) : socket_->ReadSome(buffer, 1);
  }

  Task<Result<size_t>> ReadExpected(MutableByteView buffer) override {
    const size_t size = IsUnix() ? 1 : buffer.size();
    return tls_ ? tls_->ReadSome(buffer, size) : socket_->ReadSome(buffer, size);
  }

  [[nodiscard]] UnreadInput GetUnreadInput() const override {
    return IsUnix() ? UnreadInput() : socket_->GetUnreadInput();
  }

  Task<Status> WriteParts(std::span<const ByteView> parts) override {
    return tls_ ? tls_->WriteParts(parts) : socket_->WriteParts(parts);
  }

  [[nodiscard]] bool SupportsZeroCopy() const override { return !tls_; }

  Task<Status> WriteZeroCopy(std::span<const ByteView> parts, ResidentFileRange range) override {
    if (tls_ && options_.encrypt_payloads) co_return co_await Stream::WriteZeroCopy(parts, range);
    if (Status status = co_await WritePayloadHeader(parts); !status) co_return status;
    co_return co_await socket_->WriteZeroCopy(range);
  }

  [[nodiscard]] bool AllowsUnencryptedPayloads() const override {
    return tls_ && !options_.encrypt_payloads;
  }

  Task<Status> WriteUnencrypted(std::span<const ByteView> parts, ByteView payload) override {
    if (Status status = co_await WritePayloadHeader(parts); !status) co_return status;
    co_return co_await socket_->WriteParts({&payload, 1});
  }

  Task<Result<size_t>> ReadUnencrypted(MutableByteView buffer) override {
    return tls_ ? tls_->ReadUnencrypted(buffer) : ReadExpected(buffer);
  }

  Task<Status> Handshake() override {
    if (tls_) {
      // A client that gave up while it waited in the listen backlog costs no signature.
      if (options_.is_server && IsClosed()) co_return MakeClosedError();
      if (Status status = co_await tls_->Handshake(peer_); !status) co_return status;
    }
    if (!IsUnix()) co_return Status{};
    tls_.reset();
    ucred credentials{};
    socklen_t size = sizeof(credentials);
    if (getsockopt(socket_->descriptor(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) {
      co_return socket_->MakeSocketError(errno);
    }
    peer_.process = {.pid = credentials.pid, .uid = credentials.uid};
    if (Status status = SendGreeting(); !status) co_return status;
    co_return co_await ReceiveGreeting();
  }

  Task<Status> StartTls(Security security, Address server_address) override {
    options_.tls = std::move(security.tls);
    options_.encrypt_payloads = security.encrypt_payloads;
    CreateTlsSession(server_address);
    return Handshake();
  }

  [[nodiscard]] const PeerIdentity& peer() const override { return peer_; }

  void DetachFromThread() override {
    socket_->Detach();
    if (tls_) tls_->Detach();
  }

  void AttachToThread(Reactor& reactor, RecordBufferPool& record_buffers) {
    socket_->Attach(reactor);
    record_buffers_ = &record_buffers;
    if (tls_) tls_->Attach(record_buffers);
  }

  [[nodiscard]] bool IsClosed() const override { return socket_->IsClosed(); }

 private:
  [[nodiscard]] bool IsUnix() const { return peer_.address.starts_with(kUnixAddressPrefix); }

  // The bytes share a packet with the payload that follows.
  Task<Status> WritePayloadHeader(std::span<const ByteView> parts) {
    return tls_ ? tls_->WriteParts(parts, MSG_MORE) : socket_->WriteParts(parts, MSG_MORE);
  }

  void CreateTlsSession(const Address& peer_address) {
    tls_.emplace(*options_.tls, *socket_, *record_buffers_, options_.is_server, peer_address);
  }

  Status SendGreeting() {
    GreetingMessage message;
    if (options_.shared_descriptor) {
      auto* control = reinterpret_cast<cmsghdr*>(message.control.data());
      control->cmsg_len = CMSG_LEN(sizeof(int));
      control->cmsg_level = SOL_SOCKET;
      control->cmsg_type = SCM_RIGHTS;
      std::memcpy(CMSG_DATA(control), &options_.shared_descriptor->get(), sizeof(int));
    } else {
      message.header.msg_controllen = 0;
    }
    if (sendmsg(socket_->descriptor(), &message.header, MSG_NOSIGNAL) < 0) {
      return socket_->MakeSocketError(errno);
    }
    return {};
  }

  Task<Status> ReceiveGreeting() {
    GreetingMessage message;
    ssize_t size = 0;
    while ((size = recvmsg(socket_->descriptor(), &message.header, MSG_CMSG_CLOEXEC)) < 0) {
      if (errno != EAGAIN) co_return socket_->MakeSocketError(errno);
      co_await socket_->WaitReadable();
    }
    if (size == 0) co_return socket_->MakeSocketError(ECONNRESET);
    const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
    if (control != nullptr && control->cmsg_type == SCM_RIGHTS) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(control), sizeof(int));
      const auto owner =
          std::make_shared<CloseOnForkDescriptor>(OpenCloseOnFork([&] { return descriptor; }));
      peer_.shared_descriptor = {owner, &owner->get()};
    }
    message.text.resize(size);
    if (message.text != kGreeting) {
      co_return MakeError(ErrorCode::kPermissionDenied,
                          "{} refused the connection: check the [security] credentials",
                          peer_.address);
    }
    co_return Status{};
  }

  std::unique_ptr<Socket> socket_;
  RecordBufferPool* record_buffers_;
  SocketStreamOptions options_;
  std::optional<TlsSession> tls_;
  PeerIdentity peer_;
};

}  // namespace

std::unique_ptr<Stream> MakeSocketStream(std::unique_ptr<Socket> socket,
                                         RecordBufferPool& record_buffers,
                                         SocketStreamOptions options) {
  return std::make_unique<SocketStream>(std::move(socket), record_buffers, std::move(options));
}

void AttachSocketStream(Stream& stream, Reactor& reactor, RecordBufferPool& record_buffers) {
  dynamic_cast<SocketStream&>(stream).AttachToThread(reactor, record_buffers);
}

}  // namespace tidepool
