#pragma once

#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "format/fragment_writer.h"
#include "io/disk.h"

namespace tidepool {

// What an in-place import computes by reading an object.
struct ObjectChecksums {
  uint64_t object_checksum = 0;
  std::vector<uint64_t> sector_checksums;  // As in PartChecksums.
};

// An append-only file of imported objects, which lets an interrupted import resume. It is never
// synced: a lost or damaged record only makes the import read that object again. `blob.version` is
// part of a record's identity, so a changed original is not found.
class ImportLog {
 public:
  // Creates a missing file, and refuses an existing one that is not an import log. Copies are found
  // only by the draft `attempt` that stored them, since the blobs of another may be collected.
  static Task<Result<std::unique_ptr<ImportLog>>> Open(Disk& disk, std::string path,
                                                       std::string attempt);

  Task<std::optional<ObjectChecksums>> FindChecksums(const BlobLocation& blob, uint64_t size);
  Task<Status> AppendChecksums(const BlobLocation& blob, uint64_t size,
                               const ObjectChecksums& checksums);

  // A copy is any object with blobs of the attempt, also one in place with its checksum tables.
  // The result has no key.
  Task<std::optional<StoredObject>> FindCopy(const BlobLocation& blob, uint64_t size);
  // The segments of `copy` must be durable.
  Task<Status> AppendCopy(const BlobLocation& blob, const StoredObject& copy);

 private:
  struct Record {
    uint64_t object_checksum = 0;
    Buffer payload;
  };
  struct RecordPosition {
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  Task<Status> IndexRecords();
  Task<std::optional<Record>> FindRecord(Hash128 id);
  Task<Status> AppendRecord(Hash128 id, uint64_t object_checksum, ByteView payload);

  std::unique_ptr<File> file_;
  std::string attempt_;
  uint64_t end_offset_ = 0;
  std::unordered_map<Hash128, RecordPosition> positions_;
};

}  // namespace tidepool
