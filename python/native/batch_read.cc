#include "batch_read.h"

#include <algorithm>

namespace tidepool {

constexpr size_t kBatchConcurrency = 256;

Result<std::vector<size_t>> ReadMany(const Version& version, std::span<const ReadRequest> requests,
                                     const ReadOptions& options) {
  std::vector<size_t> lengths(requests.size());
  std::vector<PendingRead> reads;
  reads.reserve(requests.size());
  const auto wait_for_read = [&](size_t index) {
    return reads[index].Wait().transform([&](size_t length) { lengths[index] = length; });
  };
  for (const ReadRequest& request : requests) {
    if (reads.size() >= kBatchConcurrency) {
      const Status status = wait_for_read(reads.size() - kBatchConcurrency);
      if (!status) return std::unexpected(status.error());
    }
    reads.push_back(version.ReadAsync(request.key, request.offset, request.buffer, options));
  }
  // The newest read tends to end last, so this order needs the fewest wake-ups.
  for (size_t count = 1; count <= std::min(reads.size(), kBatchConcurrency); ++count) {
    const Status status = wait_for_read(reads.size() - count);
    if (!status) return std::unexpected(status.error());
  }
  return lengths;
}

Result<std::vector<ObjectInfo>> StatMany(const Version& version,
                                         std::span<const std::string_view> keys,
                                         const ReadOptions& options) {
  std::vector<ObjectInfo> objects(keys.size());
  std::vector<size_t> missing_indexes;
  std::vector<ReadRequest> empty_reads;  // Each loads the pages of its key, and no data.
  for (size_t index = 0; index < keys.size(); ++index) {
    if (std::optional<ObjectInfo> object = version.TryStat(keys[index])) {
      objects[index] = *std::move(object);
    } else {
      missing_indexes.push_back(index);
      empty_reads.push_back({.key = keys[index]});
    }
  }
  if (const auto lengths = ReadMany(version, empty_reads, options); !lengths) {
    return std::unexpected(lengths.error());
  }
  for (const size_t index : missing_indexes) {
    Result<ObjectInfo> object = version.Stat(keys[index], options);
    if (!object) return std::unexpected(object.error());
    objects[index] = *std::move(object);
  }
  return objects;
}

}  // namespace tidepool
