// Blocking calls that index and locate the samples of a Version. All are thread-safe.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/manifest/sample_indexing.h"
#include "tidepool/version.h"

namespace tidepool {

// See IndexPrefix and IndexKeys.
Result<IndexedSelection> IndexVersionPrefix(const Version& version, std::string prefix,
                                            std::vector<SampleLayout> layouts);
Result<IndexedSelection> IndexVersionKeys(const Version& version, std::vector<std::string> keys,
                                          std::vector<SampleLayout> layouts);

// Returns, in order, one range for each object that has samples of each of `spans`. `index` must
// be of this version. A span beyond its samples is kOutOfRange.
Result<std::vector<SampleRange>> LocateSamples(const Version& version, const SampleIndex& index,
                                               std::span<const SampleSpan> spans,
                                               ReadOptions options = {});

}  // namespace tidepool
