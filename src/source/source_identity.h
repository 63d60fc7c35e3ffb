// Each endpoint of a source holds the objects that prove whose source it is, and how current:
//
//   control/endpoints/INDEX/identity                     the cluster id and the endpoint count
//   control/endpoints/INDEX/EPOCH_ID/SEQUENCE-RANDOM     an empty watermark for each acknowledged
//   change control/endpoints/INDEX/successors/EPOCH_ID/INTERVAL the name of a later, permanent
//   watermark
//
// These keys are routed by INDEX instead of by hash. An empty, foreign or reordered disk lacks the
// identity, and an old disk lacks the newest watermark. A watermark never expires: it is deleted
// only after the successor record of its interval names a later watermark, which proves at least as
// much.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "source/source_store.h"

namespace tidepool {

// The keys below kControlPrefix are on one endpoint, except for those below kEndpointsPrefix.
inline constexpr std::string_view kControlPrefix = "control/";
inline constexpr size_t kControlEndpointIndex = 0;
inline constexpr std::string_view kEndpointsPrefix = "control/endpoints/";
inline constexpr uint64_t kWatermarksPerInterval = 256;

// The parts of SourceIdentity::stamp that order it. The sequence of an empty watermark is 0.
struct WatermarkPosition {
  std::string epoch_id;
  uint64_t sequence = 0;
};

WatermarkPosition ParseWatermark(std::string_view watermark);
// Returns whether both watermarks are of one epoch, and `watermark` has the lower sequence.
bool IsEarlierWatermark(std::string_view watermark, std::string_view other);
// Returns the name of the successor record for the interval that contains `position`.
std::string GetSuccessorName(const WatermarkPosition& position);

// Returns the key of `name` on the endpoint with `endpoint_index`.
std::string GetEndpointKey(size_t endpoint_index, std::string_view name);
// Returns the index of the endpoint that holds all keys with `prefix`, if their names fix it.
std::optional<size_t> FindFixedEndpointIndex(std::string_view prefix);
// Returns the index of the endpoint that holds `key`.
size_t GetEndpointIndex(std::string_view key, size_t endpoint_count);

// Returns the identity record of an endpoint, which has no watermark, or nothing if it is absent.
Task<Result<std::optional<SourceIdentity>>> ReadEndpointIdentity(SourceStore& source,
                                                                 size_t endpoint_index);
// Keeps an existing identity record.
Task<Status> CreateEndpointIdentity(SourceStore& source, size_t endpoint_index,
                                    SourceIdentity identity);

// An error that is not retryable means that the watermark is absent: a reader that may not list the
// bucket gets kPermissionDenied for a missing key.
Task<Status> FindWatermarkOrSuccessor(SourceStore& source, size_t endpoint_index,
                                      const std::string& watermark);
// Fails with kConflict, naming the endpoint and the cause, unless the endpoint has
// `expected.stamp` or its successor, or the identity record if that is empty. `config` is the
// one that opened `source`. A successful check with a recent watermark costs one HEAD request.
Task<Status> CheckEndpointIdentity(SourceStore& source, const SourceConfig& config,
                                   SourceIdentity expected, size_t endpoint_index);
// Checks all endpoints concurrently. It is not for work that every host repeats.
Task<Status> CheckSourceIdentity(SourceStore& source, const SourceConfig& config,
                                 SourceIdentity expected);
// Turns the kConflict of a check into kUnavailable, for callers that outlast a wrong disk.
Status MakeMismatchRetryable(Status check);

}  // namespace tidepool
