#include "source/source_rpc.h"

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

// Bounds the arithmetic on times from the wire.
constexpr Duration kMaxLateness = 24h;

}  // namespace

std::unique_ptr<wire::SourceScheduleT> EncodeSchedule(const Urgency& urgency, TimePoint now) {
  const TimePoint needed_at = urgency.needed_at == TimePoint() ? now : urgency.needed_at;
  return std::make_unique<wire::SourceScheduleT>(wire::SourceScheduleT{
      .priority = std::to_underlying(urgency.priority),
      .job_id = urgency.job_id,
      .needed_in_us = (std::clamp(needed_at, now - kMaxLateness, now + kMaxLeadTime) - now) / 1us});
}

Urgency DecodeSchedule(const wire::SourceScheduleT& schedule, TimePoint now) {
  return {.priority = std::min(static_cast<Priority>(schedule.priority), Priority::kPublish),
          .job_id = schedule.job_id,
          .needed_at = now + (1us * std::clamp<int64_t>(schedule.needed_in_us, -kMaxLateness / 1us,
                                                        kMaxLeadTime / 1us))};
}

wire::SourceObjectInfoT EncodeObject(SourceObject object) {
  return {.key = std::move(object.key),
          .size = object.size,
          .modification_time_ns = object.modification_time.time_since_epoch() / 1ns,
          .version = std::move(object.version)};
}

SourceObject DecodeObject(wire::SourceObjectInfoT object) {
  return {.key = std::move(object.key),
          .size = object.size,
          .modification_time = WallTime(object.modification_time_ns * 1ns),
          .version = std::move(object.version)};
}

}  // namespace tidepool
