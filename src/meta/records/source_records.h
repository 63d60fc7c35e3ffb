// The catalog's durable copy in the source tier:
//
//   control/epochs/NUMBER                          the highest number is the current epoch
//   control/roster/NUMBER                          see pin_session_table.h
//   control/EPOCH_ID/datasets/DATASET/KIND/ID.STAGE
//
// A recovery copies the records to a new epoch, so a delayed write of the old one has no effect.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "meta/records/records.h"
#include "source/source_store.h"

namespace tidepool {

inline constexpr size_t kSourceRecordConcurrency = 32;

std::string GetEpochPath(uint64_t number);
// See record_index.h.
std::string GetIndexMarkerPath(const EpochRecord& epoch);
// Returns the prefix of one dataset's records, or of all if `dataset` is empty.
std::string GetDatasetRecordsPrefix(const EpochRecord& epoch, std::string_view dataset = {});

// The parts of the path of a dataset's record. Among records with one id, the last stage counts.
struct RecordPath {
  std::string dataset;
  std::string kind;
  std::string id;
  int stage = 0;  // The record's state as a number.

  [[nodiscard]] std::string Format(const EpochRecord& epoch) const;
  bool operator==(const RecordPath&) const = default;
};

// Parses "DATASET/KIND/ID.STAGE".
std::optional<RecordPath> ParseRecordPath(std::string_view text);

// Receives the last path of a page, and returns the next id of interest among the records of that
// dataset and kind. An id that is not higher than the path's skips nothing.
using RecordSkipper = std::function<Task<std::string>(const RecordPath&)>;

// Returns the paths of the last stages of one dataset's records, or of all if `dataset` is empty.
Task<Result<std::vector<RecordPath>>> ListRecordPaths(SourceStore& source, const EpochRecord& epoch,
                                                      std::string dataset, RecordSkipper skip = {});

// Calls `visit` with each page of the objects below `prefix`.
Task<Status> ForEachSourcePage(SourceStore& source, std::string prefix,
                               std::function<Task<Status>(std::vector<SourceObject>)> visit,
                               std::string start_after = {});
Task<Result<std::vector<std::string>>> ListSourceKeys(SourceStore& source, std::string prefix,
                                                      std::string start_after = {});

// Returns the keys of the epoch records, in the order of their numbers.
Task<Result<std::vector<std::string>>> ListEpochPaths(SourceStore& source);
// Returns nothing if the source has never belonged to a cluster.
Task<Result<std::optional<EpochRecord>>> ReadCurrentEpoch(SourceStore& source);

// A record in the source ends with a "checksum" field that covers the text before it.
std::string AppendRecordChecksum(std::string json);
bool HasRecordChecksum(std::string_view json);
// Accepts a record without that field, as earlier releases stored it.
Status VerifyRecordChecksum(std::string_view json);

template <typename Record>
Result<Record> DecodeSourceRecord(std::string_view json) {
  return VerifyRecordChecksum(json).and_then([&] { return RecordCodec<Record>::Decode(json); });
}

template <typename Record>
Task<Result<Record>> ReadSourceRecord(SourceStore& source, std::string path) {
  const Result<Record> record = (co_await source.Get(path)).and_then([](const Buffer& bytes) {
    return DecodeSourceRecord<Record>(AsString(bytes.span()));
  });
  if (!record) co_return AddContext(record.error(), path);
  co_return record;
}

template <typename Record>
Task<Status> WriteSourceRecord(SourceStore& source, std::string path, const Record& record,
                               SourcePutOptions options = {}) {
  options.scheduling.priority = Priority::kDemand;
  return source.Put(std::move(path),
                    {Buffer::FromString(AppendRecordChecksum(EncodeRecord(record)))}, options);
}

Task<Result<bool>> HasObject(SourceStore& source, std::string key);

// Writes `record` unless `path` exists. Returns the record that is durably stored there.
template <typename Record>
Task<Result<Record>> CreateSourceRecord(SourceStore& source, std::string path, Record record,
                                        bool needs_identity = false) {
  const Status status = co_await WriteSourceRecord(
      source, path, record, {.if_absent = true, .needs_identity = needs_identity});
  if (status) co_return record;
  if (status.error().code != ErrorCode::kAlreadyExists) co_return AddContext(status.error(), path);
  co_return co_await ReadSourceRecord<Record>(source, std::move(path));
}

template <typename Record>
RecordPath GetRecordPath(std::string dataset, const Record& record) {
  RecordPath path{std::move(dataset), std::string(Record::kKind), record.GetId()};
  if constexpr (requires { record.state; }) path.stage = std::to_underlying(record.state);
  return path;
}

}  // namespace tidepool
