// Each endpoint of a source holds the objects that prove whose source it is, and how current:
//
//   control/endpoints/INDEX/identity           the cluster id and the endpoint count
//   control/endpoints/INDEX/EPOCH_ID/STAMP     empty; one is added for each acknowledged change
//
// These keys are routed by INDEX instead of by hash. An empty, foreign or reordered disk lacks the
// identity, and an old disk lacks the newest stamp.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "source/source_store.h"

namespace tidepool {

inline constexpr std::string_view kEndpointsPrefix = "control/endpoints/";

// Returns the key of `name` on the endpoint with `endpoint_index`.
std::string GetEndpointKey(size_t endpoint_index, std::string_view name);
// Returns the endpoint index of a result of GetEndpointKey, and nothing for other keys.
std::optional<size_t> ParseEndpointIndex(std::string_view key);

// Returns the identity record of an endpoint, which has no stamp, or nothing if it is absent.
Task<Result<std::optional<SourceIdentity>>> ReadEndpointIdentity(SourceStore& source,
                                                                 size_t endpoint_index);
// Keeps an existing identity record.
Task<Status> CreateEndpointIdentity(SourceStore& source, size_t endpoint_index,
                                    SourceIdentity identity);

// Fails with kConflict, naming the endpoint and the cause, unless every endpoint of `source` has
// `expected.stamp`, or the identity record if that is empty. `config` is the one that opened
// `source`. A successful check with a stamp costs one concurrent HEAD request per endpoint.
Task<Status> CheckSourceIdentity(SourceStore& source, const SourceConfig& config,
                                 SourceIdentity expected);

}  // namespace tidepool
