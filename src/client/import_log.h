#pragma once

#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "format/chunk.h"
#include "io/disk.h"

namespace tidepool {

// What an in-place import computes by reading an object.
struct ObjectChecksums {
  uint64_t object_checksum = 0;
  std::vector<uint64_t> block_checksums;
};

// An append-only file of the checksums of imported objects, which lets an interrupted import
// resume. It is never synced: a lost or damaged record only makes the import read that object
// again.
class ImportLog {
 public:
  // Creates a missing file, and refuses an existing one that is not an import log.
  static Task<Result<std::unique_ptr<ImportLog>>> Open(Disk& disk, std::string path);

  // `blob.version` is part of a record's identity, so a changed original is not found.
  Task<std::optional<ObjectChecksums>> Find(const BlobLocation& blob, uint64_t size);
  Task<Status> Append(const BlobLocation& blob, uint64_t size, const ObjectChecksums& checksums);

 private:
  Task<Status> IndexRecords();

  std::unique_ptr<File> file_;
  uint64_t end_offset_ = 0;
  std::unordered_map<Hash128, uint64_t> record_offsets_;
};

}  // namespace tidepool
