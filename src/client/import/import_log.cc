#include "client/import/import_log.h"

#include <cstring>
#include <utility>

#include "base/serialization.h"
#include "format/manifest_encoding.h"

namespace tidepool {
namespace {

constexpr std::string_view kSignature = "tidepool import log, version 1\n";

// Followed by the payload: block checksums, or wire::ObjectSegments for a copy.
struct RecordHeader {
  uint64_t header_checksum;  // Of the other fields.
  uint64_t id_high;
  uint64_t id_low;
  uint64_t object_checksum;
  uint64_t payload_size;
  uint64_t payload_checksum;

  static RecordHeader FromBytes(const Buffer& bytes) {
    RecordHeader header{};
    std::memcpy(&header, bytes.data(), sizeof(header));
    return header;
  }

  [[nodiscard]] uint64_t ComputeHeaderChecksum() const {
    return ComputeHash64(std::as_bytes(std::span(this, 1)).subspan(sizeof(header_checksum)));
  }
};

// `attempt` is empty for an object that stays in place.
Hash128 GetRecordId(const BlobLocation& blob, uint64_t size, const std::string& attempt = {}) {
  return ComputeHash128(
      AsBytes(attempt + '\0' + blob.store + '\0' + blob.key + '\0' + blob.version), size);
}

}  // namespace

Task<Result<std::unique_ptr<ImportLog>>> ImportLog::Open(Disk& disk, std::string path,
                                                         std::string attempt) {
  auto file = co_await disk.Open(path, {.create = true, .lock = true});
  if (!file) co_return std::unexpected(file.error());
  auto log = std::make_unique<ImportLog>();
  log->file_ = *std::move(file);
  log->attempt_ = std::move(attempt);
  const Status status = co_await log->IndexRecords();
  if (!status) co_return AddContext(status.error(), std::format("resume file {:?}", path));
  co_return log;
}

Task<Status> ImportLog::IndexRecords() {
  end_offset_ = kSignature.size();
  const Buffer signature = Buffer::Allocate(kSignature.size());
  Result<size_t> count = co_await file_->ReadAt(0, signature);
  if (!count) co_return std::unexpected(count.error());
  if (*count == 0) co_return co_await file_->WriteAt(0, Buffer::Copy(AsBytes(kSignature)));
  if (AsString(signature.span().first(*count)) != kSignature) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the file exists and is not an import log");
  }
  const Buffer bytes = Buffer::Allocate(sizeof(RecordHeader));
  while (true) {
    count = co_await file_->ReadAt(end_offset_, bytes);
    if (!count) co_return std::unexpected(count.error());
    if (*count < bytes.size()) co_return {};
    const RecordHeader header = RecordHeader::FromBytes(bytes);
    if (header.header_checksum != header.ComputeHeaderChecksum()) co_return {};
    const RecordPosition position{.offset = end_offset_,
                                  .size = sizeof(header) + header.payload_size};
    positions_[{.high = header.id_high, .low = header.id_low}] = position;
    end_offset_ += position.size;
  }
}

Task<std::optional<ObjectChecksums>> ImportLog::FindChecksums(const BlobLocation& blob,
                                                              uint64_t size) {
  const std::optional<Record> record = co_await FindRecord(GetRecordId(blob, size));
  if (!record || record->payload.size() != CountSectors(size) * sizeof(uint64_t)) {
    co_return std::nullopt;
  }
  std::vector<uint64_t> sector_checksums(CountSectors(size));
  std::ranges::copy(record->payload.span(),
                    std::as_writable_bytes(std::span(sector_checksums)).begin());
  co_return ObjectChecksums{.object_checksum = record->object_checksum,
                            .sector_checksums = std::move(sector_checksums)};
}

Task<Status> ImportLog::AppendChecksums(const BlobLocation& blob, uint64_t size,
                                        const ObjectChecksums& checksums) {
  return AppendRecord(GetRecordId(blob, size), checksums.object_checksum,
                      std::as_bytes(std::span(checksums.sector_checksums)));
}

Task<std::optional<StoredObject>> ImportLog::FindCopy(const BlobLocation& blob, uint64_t size) {
  const std::optional<Record> record = co_await FindRecord(GetRecordId(blob, size, attempt_));
  if (!record) co_return std::nullopt;
  const auto table = VerifyTable<wire::ObjectSegments>(record->payload.span());
  if (!table) co_return std::nullopt;
  StoredObject copy{.size = size,
                    .checksum = record->object_checksum,
                    .segment_offset = (*table)->segment_offset()};
  for (const wire::Segment* encoded : *(*table)->segments()) {
    std::optional<Segment> segment = DecodeSegment(*encoded);
    if (!segment) co_return std::nullopt;
    copy.segments.push_back(std::make_shared<const Segment>(*std::move(segment)));
  }
  co_return copy;
}

Task<Status> ImportLog::AppendCopy(const BlobLocation& blob, const StoredObject& copy) {
  flatbuffers::FlatBufferBuilder builder;
  std::vector<flatbuffers::Offset<wire::Segment>> segments;
  segments.reserve(copy.segments.size());
  for (const SegmentPtr& segment : copy.segments)
    segments.push_back(EncodeSegment(builder, *segment));
  builder.Finish(wire::CreateObjectSegmentsDirect(builder, &segments, copy.segment_offset));
  return AppendRecord(GetRecordId(blob, copy.size, attempt_), copy.checksum,
                      ReleaseBuffer(builder).span());
}

Task<std::optional<ImportLog::Record>> ImportLog::FindRecord(Hash128 id) {
  const auto position = positions_.find(id);
  if (position == positions_.end()) co_return std::nullopt;
  const Buffer bytes = Buffer::Allocate(position->second.size);
  const Result<size_t> count = co_await file_->ReadAt(position->second.offset, bytes);
  if (count != bytes.size()) co_return std::nullopt;
  const RecordHeader header = RecordHeader::FromBytes(bytes);
  Buffer payload = bytes.Slice(sizeof(header), bytes.size() - sizeof(header));
  if (header.payload_checksum != ComputeHash64(payload.span())) co_return std::nullopt;
  co_return Record{.object_checksum = header.object_checksum, .payload = std::move(payload)};
}

Task<Status> ImportLog::AppendRecord(Hash128 id, uint64_t object_checksum, ByteView payload) {
  RecordHeader header{.id_high = id.high,
                      .id_low = id.low,
                      .object_checksum = object_checksum,
                      .payload_size = payload.size(),
                      .payload_checksum = ComputeHash64(payload)};
  header.header_checksum = header.ComputeHeaderChecksum();
  std::string record(AsString(std::as_bytes(std::span(&header, 1))));
  record += AsString(payload);
  const uint64_t offset = std::exchange(end_offset_, end_offset_ + record.size());
  return file_->WriteAt(offset, Buffer::FromString(std::move(record)));
}

}  // namespace tidepool
