#pragma once

#include <cstdint>
#include <set>

#include "meta/epoch/service_context.h"

namespace tidepool {

// Must succeed before a collection frees any blob of `state`. It checks that the source is the
// current one and, if retention deleted any of `versions`, that it holds every blob of the visible
// versions that replaced them.
Task<Status> CheckCollectionIsSafe(ServiceContext& context, const DatasetState& state,
                                   const std::set<uint64_t>& versions);

}  // namespace tidepool
