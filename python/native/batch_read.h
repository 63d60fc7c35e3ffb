// Batches of reads, which run without the GIL from start to end.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "tidepool/version.h"

namespace tidepool {

struct ReadRequest {
  std::string_view key;
  uint64_t offset = 0;
  std::span<std::byte> buffer;
};

// Like Version::ReadInto for each request, up to 256 at a time. An error cancels the other reads.
Result<std::vector<size_t>> ReadMany(const Version& version, std::span<const ReadRequest> requests,
                                     const ReadOptions& options);
// Like Version::Stat for each key, with concurrent loads of the manifest pages.
Result<std::vector<ObjectInfo>> StatMany(const Version& version,
                                         std::span<const std::string_view> keys,
                                         const ReadOptions& options);

}  // namespace tidepool
