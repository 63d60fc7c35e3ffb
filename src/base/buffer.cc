#include "base/buffer.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <iterator>
#include <new>

namespace tidepool {

std::string EncodeHex(ByteView bytes) {
  std::string text;
  boost::algorithm::hex_lower(AsString(bytes), std::back_inserter(text));
  return text;
}

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
  // The element type gives the 8-byte alignment that FlatBuffers needs.
  auto owner = std::make_shared_for_overwrite<uint64_t[]>((size + 7) / 8);
  const MutableByteView bytes(reinterpret_cast<std::byte*>(owner.get()), size);
  return {std::move(owner), bytes};
}

Buffer Buffer::AllocateAligned(size_t size) {
  static constexpr std::align_val_t kAlignment{kDirectIoAlignment};
  void* memory = ::operator new(size, kAlignment);
  std::shared_ptr<void> owner(memory,
                              [](void* pointer) { ::operator delete(pointer, kAlignment); });
  return {std::move(owner), {static_cast<std::byte*>(memory), size}};
}

Buffer Buffer::Copy(ByteView bytes) {
  Buffer buffer = Allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

Buffer Buffer::FromString(std::string text) {
  auto owner = std::make_shared<std::string>(std::move(text));
  const MutableByteView bytes = std::as_writable_bytes(std::span(*owner));
  return {std::move(owner), bytes};
}

}  // namespace tidepool
