#include "gateway/latest_history.h"

#include "base/checksum.h"

namespace tidepool {

S3ClientId ComputeS3ClientId(std::string_view peer_address, std::string_view user_agent) {
  // After its first word, the User-Agent of an AWS SDK varies between the requests of a download.
  const std::string_view product = user_agent.substr(0, user_agent.find(' '));
  const std::string_view host = peer_address.substr(0, peer_address.rfind(':'));
  return ComputeHash64(AsBytes(product), ComputeHash64(AsBytes(host)));
}

void LatestHistory::RecordUse(const ClientDataset& scope, uint64_t number,
                              const std::string& first_key, const std::string& last_key,
                              IdleTimer::Leases& leases) {
  const std::scoped_lock lock(mutex_);
  VersionUse& use = uses_[scope][number];
  use.keys.add(boost::icl::interval<std::string>::closed(first_key, last_key));
  use.idle_timer.AddLease(leases);
}

std::vector<uint64_t> LatestHistory::FindVersions(const ClientDataset& scope,
                                                  const std::string& key) const {
  std::vector<uint64_t> numbers;
  const std::scoped_lock lock(mutex_);
  if (const auto versions = uses_.find(scope); versions != uses_.end()) {
    for (const auto& [number, use] : versions->second) {
      if (boost::icl::contains(use.keys, key)) numbers.push_back(number);
    }
  }
  return numbers;
}

void LatestHistory::RemoveIdleVersions(const Clock& clock, Duration timeout) {
  const std::scoped_lock lock(mutex_);
  RemoveIdleEntries(uses_, clock, timeout);
}

}  // namespace tidepool
