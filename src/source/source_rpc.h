// The RPC methods of `tidepool source`. Keys are relative to kSourceBucket.
#pragma once

#include <memory>

#include "base/units.h"
#include "rpc/method.h"
#include "source/source_generated.h"
#include "source/source_store.h"

namespace tidepool {

// SourceReadRequest, answered by payloads in order. Any update makes the request due. A last reply
// with a nonempty header asks the client to keep fewer requests in flight.
inline constexpr Method kSourceReadMethod{kSourceMethodBase + 0};
// SourcePutRequest, answered by a stream of SourcePutCredit. The client sends payloads up to each.
inline constexpr Method kSourcePutMethod{kSourceMethodBase + 1};
// SourceKeyRequest, answered by SourceObjectInfo.
inline constexpr Method kSourceStatMethod{kSourceMethodBase + 2};
// SourceListRequest, answered by SourceListReply, which is full unless the listing ends.
inline constexpr Method kSourceListMethod{kSourceMethodBase + 3};
// SourceKeyRequest, answered by an empty message.
inline constexpr Method kSourceDeleteMethod{kSourceMethodBase + 4};
// SourceDeleteBatchRequest, answered by SourceDeleteBatchReply.
inline constexpr Method kSourceDeleteBatchMethod{kSourceMethodBase + 5};

// The largest payload in either direction, and so the longest delay of a more urgent one.
inline constexpr size_t kMaxSourcePayloadSize = 256 * kKiB;
// The largest payload of an upload whose connection carries no reads.
inline constexpr size_t kMaxBulkPayloadSize = kMiB;
inline constexpr size_t kMaxInlineContentSize = 16 * kKiB;
inline constexpr size_t kMaxSourcePageSize = 1000;
// A connection with a pending request receives something at least this often.
inline constexpr Duration kSourceHeartbeatInterval = 100ms;

std::unique_ptr<wire::SourceScheduleT> EncodeSchedule(const SchedulingParameters& scheduling,
                                                      TimePoint now);
SchedulingParameters DecodeSchedule(const wire::SourceScheduleT& schedule, TimePoint now);

// The update of a call whose Demand has advanced. A malformed one means `now`.
Buffer SerializeDeadline(TimePoint deadline, TimePoint now);
TimePoint ParseDeadline(ByteView header, TimePoint now);

wire::SourceObjectInfoT EncodeObject(SourceObject object);
SourceObject DecodeObject(wire::SourceObjectInfoT object);

}  // namespace tidepool
