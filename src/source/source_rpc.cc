#include "source/source_rpc.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"

namespace tidepool {
namespace {

// Bounds the arithmetic on times from the wire.
constexpr Duration kMaxLateness = 24h;

}  // namespace

std::unique_ptr<wire::SourceScheduleT> EncodeSchedule(const SchedulingParameters& scheduling,
                                                      TimePoint now) {
  auto schedule = std::make_unique<wire::SourceScheduleT>();
  schedule->priority = std::to_underlying(scheduling.priority);
  schedule->job_id = scheduling.job_id;
  if (scheduling.needed_at != TimePoint()) {
    schedule->needed_in_us =
        (std::max(scheduling.GetDeadline(now), now - kMaxLateness) - now) / 1us;
  }
  return schedule;
}

SchedulingParameters DecodeSchedule(const wire::SourceScheduleT& schedule, TimePoint now) {
  SchedulingParameters scheduling{
      .priority = std::min(static_cast<Priority>(schedule.priority), Priority::kPublish),
      .job_id = schedule.job_id};
  if (schedule.needed_in_us) {
    scheduling.needed_at =
        now + (1us * std::clamp<int64_t>(*schedule.needed_in_us, -kMaxLateness / 1us,
                                         kMaxLeadTime / 1us));
  }
  return scheduling;
}

Buffer SerializeDeadline(TimePoint deadline, TimePoint now) {
  return Serialize(*EncodeSchedule({.needed_at = deadline}, now));
}

TimePoint ParseDeadline(ByteView header, TimePoint now) {
  const auto schedule = Deserialize<wire::SourceScheduleT>(header);
  return schedule ? DecodeSchedule(*schedule, now).GetDeadline(now) : now;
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
