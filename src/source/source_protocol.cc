#include "source/source_protocol.h"

#include <algorithm>
#include <string>
#include <utility>

#include "http/syntax.h"

namespace tidepool {
namespace {

constexpr const char* kPriorityHeader = "x-tidepool-priority";
constexpr const char* kJobHeader = "x-tidepool-job";
constexpr const char* kLeadTimeHeader = "x-tidepool-needed-in-ms";

}  // namespace

void AddUrgencyHeaders(HttpHeaders& headers, const Urgency& urgency, TimePoint now) {
  headers.Add(kPriorityHeader, std::to_string(std::to_underlying(urgency.priority)));
  headers.Add(kJobHeader, std::to_string(urgency.job_id));
  headers.Add(kLeadTimeHeader, std::to_string((std::max(urgency.needed_at, now) - now) / 1ms));
}

Urgency ParseUrgencyHeaders(const HttpHeaders& headers, Priority default_priority, TimePoint now) {
  const auto parse_header = [&](const char* name, uint64_t default_value, uint64_t max_value) {
    return std::min(ParseDecimal(headers.Get(name)).value_or(default_value), max_value);
  };
  return {
      .priority =
          static_cast<Priority>(parse_header(kPriorityHeader, std::to_underlying(default_priority),
                                             std::to_underlying(Priority::kPublish))),
      .job_id = parse_header(kJobHeader, 0, UINT64_MAX),
      .needed_at =
          now + std::chrono::milliseconds(parse_header(kLeadTimeHeader, 0, kMaxLeadTime / 1ms))};
}

}  // namespace tidepool
