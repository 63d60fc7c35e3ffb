#include "format/manifest_encoding.h"

#include <cstring>

#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

using flatbuffers::FlatBufferBuilder;
using flatbuffers::GetStringView;

// PATH_MAX, the longest location of an imported file.
constexpr size_t kMaxLocationLength = 4096;

flatbuffers::Offset<flatbuffers::String> EncodeOptionalString(FlatBufferBuilder& builder,
                                                              const std::string& text) {
  return text.empty() ? 0 : builder.CreateSharedString(text);
}

bool AreChecksumsValid(const flatbuffers::Vector<uint64_t>* checksums, uint32_t byte_count) {
  return checksums != nullptr && checksums->size() == CountBlocks(byte_count) &&
         checksums->size() <= kMaxInlineChecksumCount && HasAlignedElements(*checksums);
}

// The limits bound the memory of a page whose arrays repeat one element.
std::optional<ObjectStatistics> DecodeStatistics(const wire::ChildPage& table) {
  const auto* keys = table.example_keys();
  if (table.size_histogram() == nullptr || keys == nullptr ||
      table.size_histogram()->size() > ObjectStatistics::kMaxHistogramSize ||
      keys->size() > ObjectStatistics::kMaxExtensionCount) {
    return std::nullopt;
  }
  ObjectStatistics statistics{.size_histogram = table.size_histogram()->str()};
  for (const flatbuffers::String* key : *keys)
    statistics.example_keys.emplace_back(key->string_view().substr(0, kMaxKeyLength));
  return statistics;
}

}  // namespace

std::unexpected<Error> MakeMalformedPageError(std::string_view reason) {
  return MakeError(ErrorCode::kMalformedData, "malformed manifest page: {}", reason);
}

flatbuffers::Offset<wire::PageReference> EncodeReference(FlatBufferBuilder& builder,
                                                         const PageReference& reference) {
  const auto blob = builder.CreateSharedString(reference.blob);
  const auto checksums = builder.CreateVector(reference.checksums);
  const auto digest =
      builder.CreateVectorScalarCast<uint8_t>(reference.digest.data(), reference.digest.size());
  return wire::CreatePageReference(builder, blob, reference.offset, reference.length, checksums,
                                   digest);
}

flatbuffers::Offset<wire::Segment> EncodeSegment(FlatBufferBuilder& builder,
                                                 const Segment& segment) {
  const auto store = EncodeOptionalString(builder, segment.blob.store);
  // Only the segments of an imported object share a blob.
  const auto blob = segment.part_size == 0 ? builder.CreateSharedString(segment.blob.key)
                                           : builder.CreateString(segment.blob.key);
  const auto version = EncodeOptionalString(builder, segment.blob.version);
  const auto checksums = segment.checksum_table ? 0 : builder.CreateVector(segment.checksums);
  const auto table = segment.checksum_table ? EncodeReference(builder, *segment.checksum_table) : 0;
  return wire::CreateSegment(builder, store, blob, version, segment.offset, segment.length,
                             segment.part_size, checksums, table);
}

flatbuffers::Offset<wire::ChildPage> EncodeChildPage(FlatBufferBuilder& builder,
                                                     const ChildPage& child) {
  const PageSummary& summary = child.summary;
  const auto first_key = builder.CreateString(summary.first_key);
  flatbuffers::Offset<flatbuffers::String> histogram;
  std::vector<flatbuffers::Offset<flatbuffers::String>> example_keys;
  if (child.statistics) {
    histogram = builder.CreateString(child.statistics->size_histogram);
    for (const std::string& key : child.statistics->example_keys)
      example_keys.push_back(key == summary.first_key ? first_key : builder.CreateString(key));
  }
  const auto example_vector = child.statistics ? builder.CreateVector(example_keys) : 0;
  const auto last_key = builder.CreateString(summary.last_key);
  const auto reference = EncodeReference(builder, child.reference);
  const wire::ManifestTotals totals(summary.totals.object_count, summary.totals.byte_count,
                                    summary.totals.removal_count, summary.totals.content_hash);
  return wire::CreateChildPage(builder, first_key, summary.first_offset, last_key,
                               summary.last_offset, &totals, reference, histogram, example_vector);
}

std::optional<PageReference> DecodeReference(const wire::PageReference& table,
                                             uint32_t max_length) {
  if (table.blob()->size() > kMaxLocationLength || table.offset() > INT64_MAX / 2 ||
      table.length() == 0 || table.length() > max_length ||
      !AreChecksumsValid(table.checksums(), table.length()) ||
      table.sha256()->size() != sizeof(Sha256Digest)) {
    return std::nullopt;
  }
  PageReference reference{.blob = table.blob()->str(),
                          .offset = table.offset(),
                          .length = table.length(),
                          .checksums = {table.checksums()->begin(), table.checksums()->end()}};
  std::memcpy(reference.digest.data(), table.sha256()->data(), reference.digest.size());
  return reference;
}

std::optional<Segment> DecodeSegment(const wire::Segment& table) {
  for (const flatbuffers::String* text : {table.store(), table.blob(), table.blob_version()}) {
    if (GetStringView(text).size() > kMaxLocationLength) return std::nullopt;
  }
  if (table.length() == 0 || table.length() > kMaxSegmentSize || table.offset() > INT64_MAX / 2 ||
      table.part_size() % kChunkSize != 0 || table.part_size() > kMaxSegmentSize) {
    return std::nullopt;
  }
  Segment segment{.blob = {.store = flatbuffers::GetString(table.store()),
                           .key = table.blob()->str(),
                           .version = flatbuffers::GetString(table.blob_version())},
                  .offset = table.offset(),
                  .length = table.length(),
                  .part_size = table.part_size()};
  if (table.checksum_table() == nullptr) {
    if (!AreChecksumsValid(table.checksums(), segment.length)) return std::nullopt;
    segment.checksums.assign(table.checksums()->begin(), table.checksums()->end());
    return segment;
  }
  segment.checksum_table = DecodeReference(*table.checksum_table(), kMaxChecksumTableSize);
  const uint64_t checksum_count =
      segment.HasSectorChecksums() ? CountSectors(segment.length) : CountBlocks(segment.length);
  if (!segment.checksum_table ||
      segment.checksum_table->length != checksum_count * sizeof(uint64_t)) {
    return std::nullopt;
  }
  return segment;
}

std::optional<ChildPage> DecodeChildPage(const wire::ChildPage& table, uint32_t height) {
  const ManifestPosition first(table.first_key()->string_view(), table.first_offset());
  const ManifestPosition last(table.last_key()->string_view(), table.last_offset());
  std::optional<PageReference> reference = DecodeReference(*table.reference());
  if (!reference || !ValidateKey(first.first) || !ValidateKey(last.first) || first > last) {
    return std::nullopt;
  }
  const wire::ManifestTotals& totals = *table.totals();
  return ChildPage{.summary = {.height = height,
                               .first_key = std::string(first.first),
                               .first_offset = first.second,
                               .last_key = std::string(last.first),
                               .last_offset = last.second,
                               .totals = {.object_count = totals.object_count(),
                                          .byte_count = totals.byte_count(),
                                          .removal_count = totals.removal_count(),
                                          .content_hash = totals.content_hash()}},
                   .reference = *std::move(reference),
                   .statistics = DecodeStatistics(table)};
}

}  // namespace tidepool
