#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "read/protocol.h"
#include "rpc/rpc_client.h"

namespace tidepool {

// The nodes whose latest batch failed or was late. Such a node gets single requests for a time that
// doubles with each failure, and those alone decide whether it is hedged past or suspected.
class BatchFailures {
 public:
  BatchFailures(Clock& clock, RpcClient& rpc) : clock_(clock), rpc_(rpc) {}

  // The node has sent nothing since `silence_start_time`, if that is set.
  void RecordFailure(const Address& address, TimePoint silence_start_time = kNever) {
    const TimePoint now = clock_.Now();
    Failure& failure = failures_[address];
    if (now >= failure.resume_time) {
      failure.backoff = std::clamp(2 * failure.backoff, kStatusInterval, kFaultMemoryTime);
      failure.resume_time = now + failure.backoff;
    }
    if (silence_start_time == kNever || now < failure.silence_expiry_time) return;
    failure.silence_start_time = silence_start_time;
    failure.silence_expiry_time = now + kPollInterval;
  }

  void RecordSuccess(const Address& address) {
    if (!failures_.empty() && !IsSkipped(address)) failures_.erase(address);
  }

  [[nodiscard]] bool IsSkipped(const Address& address) const {
    const Failure* failure = FindFailure(address);
    return failure != nullptr && clock_.Now() < failure->resume_time;
  }

  // Returns since when a request that starts now counts as unanswered. The requests that replace a
  // batch inherit its wait, so that the batch does not extend the failover bound.
  [[nodiscard]] TimePoint GetWaitStartTime(const Address& address) const {
    const TimePoint now = clock_.Now();
    const Failure* failure = FindFailure(address);
    const bool is_silent =
        failure != nullptr && now < failure->silence_expiry_time &&
        rpc_.GetProgress(address).last_receive_time <= failure->silence_start_time;
    return is_silent ? failure->silence_start_time : now;
  }

 private:
  struct Failure {
    Duration backoff{};
    TimePoint resume_time = kNever;
    TimePoint silence_start_time = kNever;
    TimePoint silence_expiry_time = kNever;
  };

  [[nodiscard]] const Failure* FindFailure(const Address& address) const {
    const auto entry = failures_.empty() ? failures_.end() : failures_.find(address);
    return entry == failures_.end() ? nullptr : &entry->second;
  }

  Clock& clock_;
  RpcClient& rpc_;
  boost::unordered_flat_map<Address, Failure> failures_;
};

}  // namespace tidepool
