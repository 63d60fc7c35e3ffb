#include "client/import_log.h"

#include <cstring>
#include <utility>

namespace tidepool {
namespace {

constexpr std::string_view kSignature = "tidepool import log, version 1\n";

// Followed by the block checksums.
struct RecordHeader {
  uint64_t header_checksum;  // Of the other fields.
  uint64_t id_high;
  uint64_t id_low;
  uint64_t object_checksum;
  uint64_t table_size;
  uint64_t table_checksum;

  static RecordHeader FromBytes(const Buffer& bytes) {
    RecordHeader header{};
    std::memcpy(&header, bytes.data(), sizeof(header));
    return header;
  }

  [[nodiscard]] uint64_t ComputeHeaderChecksum() const {
    return ComputeHash64(std::as_bytes(std::span(this, 1)).subspan(sizeof(header_checksum)));
  }
};

Hash128 GetRecordId(const BlobLocation& blob, uint64_t size) {
  return ComputeHash128(AsBytes(blob.store + '\0' + blob.key + '\0' + blob.version), size);
}

}  // namespace

Task<Result<std::unique_ptr<ImportLog>>> ImportLog::Open(Disk& disk, std::string path) {
  auto file = co_await disk.Open(path, {.create = true, .lock = true});
  if (!file) co_return std::unexpected(file.error());
  auto log = std::make_unique<ImportLog>();
  log->file_ = *std::move(file);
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
    record_offsets_[{.high = header.id_high, .low = header.id_low}] = end_offset_;
    end_offset_ += sizeof(header) + header.table_size;
  }
}

Task<std::optional<ObjectChecksums>> ImportLog::Find(const BlobLocation& blob, uint64_t size) {
  const auto entry = record_offsets_.find(GetRecordId(blob, size));
  if (entry == record_offsets_.end()) co_return std::nullopt;
  std::vector<uint64_t> block_checksums(CountBlocks(size));
  const MutableByteView table = std::as_writable_bytes(std::span(block_checksums));
  const Buffer record = Buffer::Allocate(sizeof(RecordHeader) + table.size());
  const Result<size_t> count = co_await file_->ReadAt(entry->second, record);
  if (count != record.size()) co_return std::nullopt;
  const RecordHeader header = RecordHeader::FromBytes(record);
  std::ranges::copy(record.span().subspan(sizeof(header)), table.begin());
  if (header.table_checksum != ComputeHash64(table)) co_return std::nullopt;
  co_return ObjectChecksums{.object_checksum = header.object_checksum,
                            .block_checksums = std::move(block_checksums)};
}

Task<Status> ImportLog::Append(const BlobLocation& blob, uint64_t size,
                               const ObjectChecksums& checksums) {
  const ByteView table = std::as_bytes(std::span(checksums.block_checksums));
  const Hash128 id = GetRecordId(blob, size);
  RecordHeader header{.id_high = id.high,
                      .id_low = id.low,
                      .object_checksum = checksums.object_checksum,
                      .table_size = table.size(),
                      .table_checksum = ComputeHash64(table)};
  header.header_checksum = header.ComputeHeaderChecksum();
  std::string record(AsString(std::as_bytes(std::span(&header, 1))));
  record += AsString(table);
  const uint64_t offset = std::exchange(end_offset_, end_offset_ + record.size());
  return file_->WriteAt(offset, Buffer::FromString(std::move(record)));
}

}  // namespace tidepool
