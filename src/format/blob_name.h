// Every blob that a draft writes is named "datasets/DATASET/ATTEMPT/UPLOADER-SEQUENCE[.PART]".
#pragma once

#include <format>
#include <string>
#include <string_view>

#include "base/random.h"

namespace tidepool {

inline constexpr std::string_view kDatasetsPrefix = "datasets/";

inline std::string GetDatasetPrefix(std::string_view dataset) {
  return std::format("{}{}/", kDatasetsPrefix, dataset);
}

inline std::string GetAttemptPrefix(std::string_view dataset, std::string_view attempt) {
  return std::format("{}{}/", GetDatasetPrefix(dataset), attempt);
}

// Returns a prefix for one BlobUploader. It is random, so neither a restarted writer nor a
// concurrent merge of the same attempt reuses a name.
inline std::string GenerateBlobPrefix(std::string_view dataset, std::string_view attempt,
                                      Random& random) {
  return std::format("{}{:016x}-", GetAttemptPrefix(dataset, attempt), random());
}

}  // namespace tidepool
