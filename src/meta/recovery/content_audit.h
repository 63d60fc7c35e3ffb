// A restore can leave a blob with the right size and wrong bytes, which only its checksums reveal.
#pragma once

#include <bitset>
#include <span>
#include <string>
#include <unordered_map>

#include "format/segment.h"
#include "meta/epoch/service_context.h"

namespace tidepool {

using SegmentBlocks = std::bitset<kMaxSegmentSize / kBlockSize>;
using VerifiedBlocks = std::unordered_map<Hash128, SegmentBlocks>;  // By GetSegmentStorageId().

// Verifies the inherited data of the versions `used`, and returns the first damaged one, with the
// errors of FindUnreadableVersions. It omits the data that all of `used` and `deleted` share,
// because none of them is an intact substitute for another if that is damaged. It also omits
// `verified_blocks` and adds to them, so a repeated call continues where a failed one ended.
Task<Result<UnreadableVersions>> FindCorruptVersion(ServiceContext& context, std::string dataset,
                                                    std::span<const VersionRecord* const> used,
                                                    std::span<const VersionRecord* const> deleted,
                                                    VerifiedBlocks& verified_blocks);

}  // namespace tidepool
