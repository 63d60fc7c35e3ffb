#pragma once

#include <optional>
#include <utility>

#include "io/network.h"

namespace tidepool {

// Adds one byte of lookahead to an established stream.
class PeekableStream final : public Stream {
 public:
  explicit PeekableStream(Stream& stream) : stream_(stream) {}

  // Returns the byte that the next read starts with. The end of the stream is an error.
  Task<Result<std::byte>> PeekByte() {
    if (!peeked_) {
      std::byte byte{};
      const Status status = co_await stream_.ReadExactly({&byte, 1});
      if (!status) co_return std::unexpected(status.error());
      peeked_ = byte;
    }
    co_return *peeked_;
  }

  Task<Result<size_t>> ReadSome(MutableByteView buffer) override {
    return peeked_ ? TakePeekedByte(buffer) : CountBytes(stream_.ReadSome(buffer));
  }
  Task<Result<size_t>> ReadExpected(MutableByteView buffer) override {
    return peeked_ ? TakePeekedByte(buffer) : CountBytes(stream_.ReadExpected(buffer));
  }
  [[nodiscard]] UnreadInput GetUnreadInput() const override { return stream_.GetUnreadInput(); }
  Task<Status> WriteParts(std::span<const ByteView> parts) override {
    return stream_.WriteParts(parts);
  }
  [[nodiscard]] bool AllowsUnencryptedPayloads() const override {
    return stream_.AllowsUnencryptedPayloads();
  }
  Task<Status> WriteUnencrypted(std::span<const ByteView> parts, ByteView payload) override {
    return stream_.WriteUnencrypted(parts, payload);
  }
  Task<Result<size_t>> ReadUnencrypted(MutableByteView buffer) override {
    return CountBytes(stream_.ReadUnencrypted(buffer));
  }
  Task<Status> Handshake() override { return stream_.Handshake(); }
  [[nodiscard]] const PeerIdentity& peer() const override { return stream_.peer(); }

  // Returns a value that changes whenever bytes arrive, even if no read has returned them.
  [[nodiscard]] uint64_t GetReceivedSize() const { return read_size_ + GetUnreadInput().size; }

 private:
  Task<Result<size_t>> CountBytes(Task<Result<size_t>> read) {
    Result<size_t> size = co_await read;
    read_size_ += size.value_or(0);
    co_return size;
  }

  Task<Result<size_t>> TakePeekedByte(MutableByteView buffer) {
    buffer.front() = std::exchange(peeked_, std::nullopt).value_or(std::byte());
    co_return 1;
  }

  Stream& stream_;
  uint64_t read_size_ = 0;
  std::optional<std::byte> peeked_;
};

}  // namespace tidepool
