#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "source/source_store.h"

namespace tidepool {

// A blob's partition is the hexadecimal number in the two characters that follow its dataset's
// prefix: its shard, or the start of its attempt. Every other key has this partition.
inline constexpr uint64_t kLastBlobPartition = 64;

uint64_t GetBlobPartition(std::string_view key);

struct BlobSelection {
  std::string dataset;
  std::set<std::string> attempts;  // Empty selects every attempt.
  uint64_t first_partition = 0;
  uint64_t last_partition = kLastBlobPartition;
};

// Calls `visit` with each page of the selected blobs, concurrently and in any order. A dataset of
// one page costs one request. Otherwise the partitions are listed concurrently.
Task<Status> ForEachBlobPage(SourceStore& source, BlobSelection selection,
                             std::function<Task<Status>(std::vector<SourceObject>)> visit);

}  // namespace tidepool
