// Every blob that a draft writes is named
// "datasets/DATASET/[SHARD/]ATTEMPT/UPLOADER-[OWNER-]SEQUENCE[.PART]". Blobs of earlier releases,
// and a writer's blobs in a shared directory, have no "SHARD/".
//
// A writer's next names are predictable. OWNER reserves them at a source server for the name in the
// writer's certificate. In a shared directory, where any member of the group can create a name,
// SEQUENCE is random and PART is 0.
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

// Returns the OWNER of the blobs that `certificate_name` writes, or 0 if that is empty.
uint32_t ComputeBlobOwnerId(std::string_view certificate_name);

// Returns whether `key` has an OWNER other than that of `certificate_name`.
bool HasOtherBlobOwner(std::string_view key, std::string_view certificate_name);

// Returns a prefix for one BlobUploader. It is random, so neither a restarted writer nor a
// concurrent merge of the same attempt reuses a name. It has no OWNER if `owner_id` is 0.
std::string GenerateBlobPrefix(std::string_view dataset, std::string_view attempt, Random& random,
                               uint32_t owner_id = 0);

// Appends `sequence` to `prefix`, and inserts the shard if `prefix` is below kDatasetsPrefix.
std::string FormatBlobName(std::string prefix, uint64_t sequence);

}  // namespace tidepool
