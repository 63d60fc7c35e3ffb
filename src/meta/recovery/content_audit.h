// A restore can leave a blob with the right size and wrong bytes, which only its checksums reveal.
#pragma once

#include <span>
#include <string>

#include "meta/epoch/service_context.h"

namespace tidepool {

// Verifies the inherited data of the versions `used`, and returns the first damaged one, with the
// errors of FindUnreadableVersions. It omits the data that all of `used` and `deleted` share,
// because none of them is an intact substitute for another if that is damaged.
Task<Result<UnreadableVersions>> FindCorruptVersion(ServiceContext& context, std::string dataset,
                                                    std::span<const VersionRecord* const> used,
                                                    std::span<const VersionRecord* const> deleted);

}  // namespace tidepool
