#include "gateway/latest_history.h"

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
  Entry& entry = entries_[{client_id, dataset}];
  if (std::exchange(entry.is_expired, false)) entry.last_use_times.clear();
  entry.last_use_times[number] = now;
}

LatestHistory::Entry LatestHistory::GetEntry(S3ClientId client_id,
                                             const std::string& dataset) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find({client_id, dataset});
  return entry == entries_.end() ? Entry() : entry->second;
}

void LatestHistory::ExpireBefore(TimePoint cutoff) {
  const std::scoped_lock lock(mutex_);
  for (auto& [key, entry] : entries_) {
    const auto newest = *entry.last_use_times.rbegin();
    std::erase_if(entry.last_use_times, [&](const auto& use) { return use.second < cutoff; });
    entry.is_expired = entry.last_use_times.empty();
    if (entry.is_expired) entry.last_use_times.insert(newest);
  }
}

}  // namespace tidepool
