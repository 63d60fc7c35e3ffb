// Conversions between the parts of a manifest page and their FlatBuffers tables.
#pragma once

#include <cstdint>
#include <optional>

#include "format/manifest_generated.h"
#include "format/manifest_page.h"

namespace tidepool {

// A page is closed when it reaches this size, which normally keeps it within two blocks.
inline constexpr size_t kTargetPageSize = (2 * kBlockSize) - 1024;

std::unexpected<Error> MakeMalformedPageError(std::string_view reason);

flatbuffers::Offset<wire::PageReference> EncodeReference(flatbuffers::FlatBufferBuilder& builder,
                                                         const PageReference& reference);
flatbuffers::Offset<wire::Segment> EncodeSegment(flatbuffers::FlatBufferBuilder& builder,
                                                 const Segment& segment);
flatbuffers::Offset<wire::ChildPage> EncodeChildPage(flatbuffers::FlatBufferBuilder& builder,
                                                     const ChildPage& child);

// All take a verified table, and return nullopt if its values are inconsistent or out of range.
std::optional<PageReference> DecodeReference(const wire::PageReference& table,
                                             uint32_t max_length = kMaxPageSize);
std::optional<Segment> DecodeSegment(const wire::Segment& table);
std::optional<ChildPage> DecodeChildPage(const wire::ChildPage& table, uint32_t height);

// The FlatBuffers verifier checks the alignment of a vector's length, but not of 8-byte elements.
template <typename T>
bool HasAlignedElements(const flatbuffers::Vector<T>& vector) {
  return vector.empty() || reinterpret_cast<uintptr_t>(vector.Data()) % alignof(uint64_t) == 0;
}

}  // namespace tidepool
