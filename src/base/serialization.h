#pragma once

#include <flatbuffers/flatbuffers.h>

#include <memory>

#include "base/buffer.h"
#include "base/result.h"

namespace tidepool {

// Takes the bytes of a finished `builder` without copying them.
inline Buffer ReleaseBuffer(flatbuffers::FlatBufferBuilder& builder) {
  auto owner = std::make_shared<flatbuffers::DetachedBuffer>(builder.Release());
  const MutableByteView bytes = std::as_writable_bytes(std::span(owner->data(), owner->size()));
  return {std::move(owner), bytes};
}

// Serializes a FlatBuffers object-API value, such as a wire::MemberT.
template <typename Object>
Buffer Serialize(const Object& object) {
  flatbuffers::FlatBufferBuilder builder;
  builder.Finish(Object::TableType::Pack(builder, &object));
  return ReleaseBuffer(builder);
}

// Verifies untrusted `bytes`, which must be 8-byte aligned, and returns the root table inside them.
template <typename Table>
Result<const Table*> VerifyTable(ByteView bytes) {
  // A table occupies at least 4 bytes. The limit stops input whose tables reference each other
  // many times from multiplying the work.
  const flatbuffers::Verifier::Options options{
      .max_tables = static_cast<flatbuffers::uoffset_t>(bytes.size() / 4)};
  flatbuffers::Verifier verifier(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(),
                                 options);
  if (!verifier.VerifyBuffer<Table>(nullptr)) {
    return MakeError(ErrorCode::kMalformedData, "malformed message of {} bytes", bytes.size());
  }
  return flatbuffers::GetRoot<Table>(bytes.data());
}

// Verifies untrusted `bytes` and copies them into an object-API value.
template <typename Object>
Result<Object> Deserialize(ByteView bytes) {
  return VerifyTable<typename Object::TableType>(bytes).transform([](const auto* table) {
    Object object;
    table->UnPackTo(&object);
    return object;
  });
}

}  // namespace tidepool
