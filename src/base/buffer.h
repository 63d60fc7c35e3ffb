#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace tidepool {

using ByteView = std::span<const std::byte>;
using MutableByteView = std::span<std::byte>;

// Alignment of the addresses, offsets and lengths of direct I/O.
inline constexpr size_t kDirectIoAlignment = 4096;

inline ByteView AsBytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view AsString(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Returns `bytes` as lowercase hexadecimal.
std::string EncodeHex(ByteView bytes);

// A reference-counted range of memory. Copies and slices share the bytes.
class Buffer {
 public:
  Buffer() = default;
  // `bytes` must stay valid for as long as `owner` lives.
  Buffer(std::shared_ptr<const void> owner, MutableByteView bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  // Both return uninitialized memory; the latter aligns it to kDirectIoAlignment.
  static Buffer Allocate(size_t size);
  static Buffer AllocateAligned(size_t size);
  static Buffer Copy(ByteView bytes);
  static Buffer FromString(std::string text);

  [[nodiscard]] Buffer Slice(size_t offset, size_t length = std::dynamic_extent) const {
    return {owner_, bytes_.subspan(offset, length)};
  }

  [[nodiscard]] std::byte* data() const { return bytes_.data(); }
  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  [[nodiscard]] MutableByteView span() const { return bytes_; }

 private:
  std::shared_ptr<const void> owner_;
  MutableByteView bytes_;
};

inline size_t GetTotalSize(std::span<const Buffer> buffers) {
  size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  return size;
}

}  // namespace tidepool
