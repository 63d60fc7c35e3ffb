#include "gateway/latest_history.h"

#include <ranges>

#include "base/checksum.h"

namespace tidepool {

S3ClientId ComputeS3ClientId(std::string_view peer_address, std::string_view user_agent) {
  // After its first word, the User-Agent of an AWS SDK varies between the requests of a download.
  const std::string_view product = user_agent.substr(0, user_agent.find(' '));
  const std::string_view host = peer_address.substr(0, peer_address.rfind(':'));
  return static_cast<S3ClientId>(ComputeHash64(AsBytes(product), ComputeHash64(AsBytes(host))));
}

void LatestHistory::RecordUse(S3ClientId client_id, const std::string& dataset, uint64_t number,
                              TimePoint now) {
  const std::scoped_lock lock(mutex_);
  last_use_times_[{client_id, dataset, number}] = now;
}

std::vector<uint64_t> LatestHistory::GetVersions(S3ClientId client_id,
                                                 const std::string& dataset) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::subrange(last_use_times_.lower_bound({client_id, dataset, 0}),
                               last_use_times_.upper_bound({client_id, dataset, UINT64_MAX})) |
         std::views::keys | std::views::elements<2> | std::ranges::to<std::vector>();
}

void LatestHistory::ExpireBefore(TimePoint cutoff) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(last_use_times_, [&](const auto& entry) { return entry.second < cutoff; });
}

}  // namespace tidepool
