#include "source_server/throttled_request.h"

#include "source/control_scheduling.h"

namespace tidepool {

ThrottledRequest::~ThrottledRequest() {
  if (is_admitted_) limiter_.FinishRequest(scheduling_);
}

Task<Status> ThrottledRequest::WaitForAdmission() {
  const Status status =
      limiter_.AdmitRequest(scheduling_, runtime_.clock().Now(), runtime_.random());
  if (!status) co_return status;
  is_admitted_ = true;
  co_await wait_for_rate_(RateKind::kRequest, scheduling_, 1, demanded_);
  const Duration latency = limiter_.SampleLatency(runtime_.random());
  if (latency > 0s) co_await runtime_.clock().Sleep(latency);
  co_return {};
}

Task<> ThrottledRequest::WaitForBytes(RateKind direction, uint64_t byte_count) {
  for (const RateKind kind : {direction, RateKind::kShared}) {
    // Even the head of a queue waits for the reservation of the request before it.
    if (IsControlJob(scheduling_.job_id)) {
      limiter_.Reserve(kind, byte_count, runtime_.clock().Now());
    } else {
      co_await wait_for_rate_(kind, scheduling_, byte_count, demanded_);
    }
  }
}

void ThrottledRequest::RaiseToDemand(TimePoint deadline) {
  scheduling_.RaiseToDemand(deadline);
  demanded_.Advance(deadline);
}

}  // namespace tidepool
