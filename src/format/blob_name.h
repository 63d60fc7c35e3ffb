// Every blob that a draft writes is named
// "datasets/DATASET/SHARD/ATTEMPT/UPLOADER-SEQUENCE[.PART]". Blobs of earlier releases have no
// "SHARD/".
//
// S3 limits the request rate of each key range that it has learned to be busy. SHARD spreads one
// version over many ranges, and precedes ATTEMPT so that the next version uses the same ranges.
#pragma once

#include <cstdint>
#include <format>
#include <string>
#include <string_view>
#include <vector>

#include "base/random.h"

namespace tidepool {

inline constexpr std::string_view kDatasetsPrefix = "datasets/";

inline std::string GetDatasetPrefix(std::string_view dataset) {
  return std::format("{}{}/", kDatasetsPrefix, dataset);
}

// Returns the prefixes below which an attempt's blobs can lie, sorted.
std::vector<std::string> GetAttemptPrefixes(std::string_view dataset, std::string_view attempt);

// Returns the segment of a key below kDatasetsPrefix that would be a blob's ATTEMPT.
std::string_view GetBlobAttempt(std::string_view key);

// Returns whether a key below kDatasetsPrefix has a blob's ATTEMPT and UPLOADER.
bool IsBlobName(std::string_view key);

// Returns a prefix for one BlobUploader. It is random, so neither a restarted writer nor a
// concurrent merge of the same attempt reuses a name.
inline std::string GenerateBlobPrefix(std::string_view dataset, std::string_view attempt,
                                      Random& random) {
  return std::format("{}{}/{:016x}-", GetDatasetPrefix(dataset), attempt, random());
}

// Appends `sequence` to `prefix`, and inserts the shard if `prefix` is below kDatasetsPrefix.
std::string FormatBlobName(std::string prefix, uint64_t sequence);

}  // namespace tidepool
