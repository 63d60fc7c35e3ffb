#include "cache/rate_ranked_policy.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

namespace tidepool {
namespace {

// Times are bytes read, in multiples of the capacity.
constexpr double kCountHalfLife = 12;
constexpr double kActivityHalfLife = 0.5;
constexpr double kAveragingTime = 0.5;
constexpr double kMinIdleTime = 1.0 / 32;
constexpr double kTickTime = 1.0 / 1024;

// The activity of a dataset whose reads have stopped, relative to its decayed read rate.
constexpr double kIdleActivityFactor = 1.0 / 32;
// The score of a dataset in its first pass, which may never be repeated, relative to its read rate.
constexpr double kFirstPassFactor = 1.0 / 8;
constexpr double kMaxFirstPassPriorCount = 0.01;
// An extent is abandoned once it is unread for this multiple of the longest expected time.
constexpr double kAbandonmentMargin = 1.25;
// The best stable rank scores this much above the worst. Datasets whose rates differ by less share
// the cache, and do not displace each other as their rates fluctuate.
constexpr double kRankSpread = 1;
// An extent that has waited a whole pass for its next read scores this much above one just read,
// whose eviction wastes none of the time for which it was retained.
constexpr double kAgeSpread = 1;
// Above this Dataset::skew, extents rank by their own counts. A scan has a skew of 0 or less.
constexpr double kMinSkew = 0.005;
// They start to once it is this many standard errors above that. A small cache has few samples, and
// ranking a scan by count evicts exactly the extents that it has yet to read.
constexpr double kSkewErrorCount = 3;
constexpr size_t kSkewSampleAttemptCount = 8;
constexpr uint64_t kMaxSkewSizeRatio = 4;  // Between two extents whose counts are compared.
// A reuse window must beat the hit rate of a fixed subset by this factor.
constexpr double kMinReuseAdvantage = 1.5;
// Exceeds every other score: a known read precedes any that the policy can only expect.
constexpr double kAnnouncedReadScore = 1e6;
constexpr size_t kSampleCount = 64;       // Residents that one eviction compares.
constexpr size_t kMaxSearchCount = 1024;  // Residents that EvictIf examines.
constexpr size_t kHistoryEntriesPerResident = 8;
constexpr double kMaxCountWeight = 2;  // All counts are rescaled at this weight.
// The part of their capacity that downstream caches are assumed to retain; buffers take the rest.
constexpr double kDownstreamRetainedFraction = 0.75;

double GetRankFraction(const CacheExtent& extent, bool reverse_rank) {
  return static_cast<double>(GetStableRank(extent.stripe_hash, reverse_rank)) * 0x1p-64;
}

}  // namespace

RateRankedPolicy::RateRankedPolicy(PolicyOptions options)
    : options_(std::move(options)), random_(options_.seed) {
  resident_indexes_.reserve(GetExpectedExtentCount(options_.capacity));
  history_.Reserve(kHistoryEntriesPerResident * GetExpectedExtentCount(options_.capacity));
}

void RateRankedPolicy::RecordHit(const CacheExtent& extent, double fraction) {
  const double byte_count = fraction * static_cast<double>(extent.size());
  AdvanceTime(byte_count);
  Resident& resident = residents_[resident_indexes_.at(extent.id())];
  resident.extent = extent;
  Dataset& dataset = CountRead(extent, fraction, resident.reads);
  // Small sequential reads would find their extent's count raised by the reads just before them.
  if (fraction == 1 || GetAge(resident.reads) > kTickTime)
    UpdateSkew(dataset, resident, byte_count);
  resident.last_read_pass = dataset.pass_count;
  resident.reads = {resident.reads.count + static_cast<float>(fraction * count_weight_), GetTick()};
}

void RateRankedPolicy::RecordMiss(const CacheExtent& extent, double fraction) {
  const double byte_count = fraction * static_cast<double>(extent.size());
  AdvanceTime(byte_count);
  const ExtentReads reads = history_.GetReads(extent.id());
  Dataset& dataset = CountRead(extent, fraction, reads);
  // Without this decay, a scan that is ranked by count would get no hit that could correct that.
  dataset.AddSkewSample(0, GetSampleWeight(byte_count));
  const double read_rate = GetActivity(dataset) * GetTypicalCount(dataset) / GetScorePerReadRate();
  dataset.reuse_window = dataset.reuse_times.FindBestWindow(kMinReuseAdvantage * read_rate);
  history_.Reserve(kHistoryEntriesPerResident * residents_.size());
  history_.SetReads(extent.id(),
                    {reads.count + static_cast<float>(fraction * count_weight_), GetTick()});
}

std::optional<CacheExtent> RateRankedPolicy::Evict(const CacheExtent* candidate) {
  if (candidate != nullptr && IsRetainedDownstream(*candidate)) return std::nullopt;
  const Resident* victim = FindVictim(candidate);
  return victim == nullptr ? std::nullopt : Remove(victim->extent.id());
}

// The fixed subset takes equal parts of the dataset, so its unread part gets this much space.
uint64_t RateRankedPolicy::GetReplaceableSize(uint64_t dataset_tag) const {
  const auto found = datasets_.find(dataset_tag);
  if (found == datasets_.end() || !IsInFirstPass(found->second)) return 0;
  const double size = std::min(GetOwnedSize(found->second), static_cast<double>(options_.capacity));
  return static_cast<uint64_t>(size * std::max(1 - found->second.pass_count, 0.0));
}

bool RateRankedPolicy::WasRead(const CacheExtent& extent) const {
  return residents_[resident_indexes_.at(extent.id())].reads.count > 0;
}

// Space for k extents that takes any of n misses admits about k * ln(n / k) of them, as each better
// rank displaces a worse. That is harmless only for whole chunks, of which it holds few.
bool RateRankedPolicy::IsLikelyToStay(const CacheExtent& extent) {
  const double better_ranked_size = (1 - GetRankFraction(extent, options_.reverse_rank)) *
                                    static_cast<double>(extent.dataset_size) *
                                    share_.owned_fraction;
  return extent.size() == kChunkSize ||
         better_ranked_size <= static_cast<double>(options_.capacity) ||
         FindVictim(&extent) != nullptr;
}

const RateRankedPolicy::Resident* RateRankedPolicy::FindVictim(const CacheExtent* candidate) {
  double lowest_score = candidate == nullptr ? std::numeric_limits<double>::infinity()
                                             : ComputeScore(MakeResident(*candidate));
  const Resident* victim = nullptr;
  const bool is_exhaustive = residents_.size() <= kSampleCount;
  for (size_t index = 0; index < std::min(kSampleCount, residents_.size()); ++index) {
    const Resident& resident = residents_[is_exhaustive ? index : random_() % residents_.size()];
    double score = ComputeScore(resident);
    if (score < lowest_score && options_.has_announced_read &&
        options_.has_announced_read(resident.extent)) {
      score += kAnnouncedReadScore;
    }
    if (score < lowest_score) {
      lowest_score = score;
      victim = &resident;
    }
  }
  return victim;
}

std::optional<CacheExtent> RateRankedPolicy::EvictIf(const ExtentPredicate& predicate) {
  const Resident* victim = nullptr;
  const size_t first_index = random_();
  for (size_t count = 0;
       count < std::min(residents_.size(), victim == nullptr ? kMaxSearchCount : kSampleCount);
       ++count) {
    const bool is_exhaustive = residents_.size() <= kMaxSearchCount;
    const Resident& resident =
        residents_[(is_exhaustive ? first_index + count : random_()) % residents_.size()];
    if (predicate(resident.extent) &&
        (victim == nullptr || ComputeScore(resident) < ComputeScore(*victim))) {
      victim = &resident;
    }
  }
  return victim == nullptr ? std::nullopt : Remove(victim->extent.id());
}

void RateRankedPolicy::Insert(const CacheExtent& extent) {
  resident_indexes_[extent.id()] = static_cast<uint32_t>(residents_.size());
  residents_.push_back(MakeResident(extent));
  history_.SetReads(extent.id(), {});
}

std::optional<CacheExtent> RateRankedPolicy::Remove(uint64_t id) {
  const auto found = resident_indexes_.find(id);
  if (found == resident_indexes_.end()) return std::nullopt;
  const uint32_t index = found->second;
  const Resident removed = std::exchange(residents_[index], Resident(residents_.back()));
  resident_indexes_.at(residents_[index].extent.id()) = index;
  residents_.pop_back();
  resident_indexes_.erase(found);
  history_.SetReads(id, removed.reads);
  return removed.extent;
}

// A restarted job repeats the steps since its checkpoint, which is no sign of a further epoch.
bool RateRankedPolicy::WasReadTwice(const CacheExtent& extent) const {
  const auto dataset = datasets_.find(extent.dataset_tag);
  if (dataset == datasets_.end() || dataset->second.prior_count.value < 0.5) return false;
  const auto found = resident_indexes_.find(extent.id());
  const ExtentReads reads = found == resident_indexes_.end() ? history_.GetReads(extent.id())
                                                             : residents_[found->second].reads;
  return reads.count > 1.25 * count_weight_;  // Above one read, with a margin for rounding.
}

RateRankedPolicy::Dataset& RateRankedPolicy::CountRead(const CacheExtent& extent, double fraction,
                                                       ExtentReads prior_reads) {
  const double byte_count = fraction * static_cast<double>(extent.size());
  Dataset& dataset =
      datasets_.try_emplace(extent.dataset_tag, Dataset{.last_read_time = time_}).first->second;
  dataset.size = extent.dataset_size;
  dataset.read_bytes += byte_count * count_weight_;
  dataset.recent_read_bytes += byte_count * recent_weight_;
  const double gap = time_ - std::exchange(dataset.last_read_time, time_);
  dataset.longest_read_gap = std::max(dataset.longest_read_gap, gap * count_weight_);
  if (prior_reads.count > 0) {
    dataset.longest_reuse_time =
        std::max(dataset.longest_reuse_time, GetAge(prior_reads) * count_weight_);
  }
  if (!IsOutlier(dataset, prior_reads.count)) {
    dataset.ordinary_read_bytes += byte_count * count_weight_;
    dataset.pass_count += byte_count / GetOwnedSize(dataset);
    // Reads of the extent's other blocks are no evidence that these blocks were read before.
    dataset.prior_count.Add(std::max((prior_reads.count / count_weight_) - (1 - fraction), 0.0),
                            GetSampleWeight(byte_count));
    dataset.reuse_times.AddSample(GetAge(fraction > 0.5 ? prior_reads : ExtentReads()),
                                  byte_count / static_cast<double>(options_.capacity));
  }
  return dataset;
}

// Compares the extent that was hit with a random one of its dataset. The spread of the counts
// would be no evidence: interrupted epochs also leave unequal counts, which predict nothing.
void RateRankedPolicy::UpdateSkew(Dataset& dataset, const Resident& hit, double byte_count) {
  if (IsOutlier(dataset, hit.reads.count)) return;
  for (size_t attempt = 0; attempt < kSkewSampleAttemptCount; ++attempt) {
    const Resident& other = residents_[random_() % residents_.size()];
    // Hits favor large extents and samples small ones, whose counts differ by when they came in.
    const uint64_t size = other.extent.size();
    if (other.extent.dataset_tag != hit.extent.dataset_tag ||
        size > kMaxSkewSizeRatio * hit.extent.size() ||
        hit.extent.size() > kMaxSkewSizeRatio * size || IsOutlier(dataset, other.reads.count)) {
      continue;
    }
    const double difference = (hit.reads.count - other.reads.count) / count_weight_;
    dataset.AddSkewSample(std::clamp(difference, -1.0, 1.0), GetSampleWeight(byte_count));
    return;
  }
}

// A few very popular extents, such as index files, must not make a scan look skewed.
bool RateRankedPolicy::IsOutlier(const Dataset& dataset, float read_count) const {
  return read_count / count_weight_ > (3 * dataset.prior_count.value) + 4;
}

double RateRankedPolicy::GetSampleWeight(double byte_count) const {
  return byte_count / static_cast<double>(options_.capacity) / kAveragingTime;
}

void RateRankedPolicy::MovingAverage::Add(double sample, double sample_weight) {
  weight = std::min(weight, 1.0) + sample_weight;
  const double share = sample_weight / weight;
  variance = std::pow(1 - share, 2) * variance + std::pow(share * (sample - value), 2);
  value = std::lerp(value, sample, share);
}

void RateRankedPolicy::Dataset::AddSkewSample(double sample, double sample_weight) {
  skew.Add(sample, sample_weight);
  is_skewed = skew.value > kMinSkew + (is_skewed ? 0 : kSkewErrorCount * std::sqrt(skew.variance));
}

void RateRankedPolicy::AdvanceTime(double byte_count) {
  const double elapsed = byte_count / static_cast<double>(options_.capacity);
  time_ += elapsed;
  count_weight_ *= std::exp2(elapsed / kCountHalfLife);
  recent_weight_ *= std::exp2(elapsed / kActivityHalfLife);
  if (count_weight_ < kMaxCountWeight) return;

  // Rescale, so that the weights cannot overflow.
  const auto count_factor = static_cast<float>(1 / count_weight_);
  history_.ScaleCounts(count_factor);
  erase_if(datasets_,
           [&](const auto& entry) { return time_ - entry.second.last_read_time > kCountHalfLife; });
  for (Resident& resident : residents_) {
    resident.reads.count *= count_factor;
    if (!datasets_.contains(resident.extent.dataset_tag)) resident.last_read_pass = 0;
  }
  for (auto& [tag, dataset] : datasets_) {
    dataset.read_bytes /= count_weight_;
    dataset.ordinary_read_bytes /= count_weight_;
    dataset.longest_read_gap /= count_weight_;
    dataset.longest_reuse_time /= count_weight_;
    dataset.recent_read_bytes /= recent_weight_;
  }
  count_weight_ = recent_weight_ = 1;
}

uint32_t RateRankedPolicy::GetTick() const {
  return static_cast<uint32_t>(static_cast<uint64_t>(time_ / kTickTime));
}

double RateRankedPolicy::GetAge(ExtentReads reads) const {
  if (reads.count == 0) return std::numeric_limits<double>::infinity();
  return (GetTick() - reads.last_tick) * kTickTime;
}

// Returns the ratio of the dataset's recent read rate to its long-term rate, up to a common factor.
double RateRankedPolicy::GetActivity(const Dataset& dataset) const {
  const double idle_threshold = kMinIdleTime + (2 * dataset.longest_read_gap / count_weight_);
  const bool is_idle = time_ - dataset.last_read_time > idle_threshold;
  return (is_idle ? kIdleActivityFactor : 1) * dataset.recent_read_bytes / dataset.read_bytes;
}

double RateRankedPolicy::GetOwnedSize(const Dataset& dataset) const {
  return std::max<double>(static_cast<double>(dataset.size) * share_.owned_fraction, kBlockSize);
}

double RateRankedPolicy::GetMeanCount(const Dataset& dataset) const {
  return dataset.ordinary_read_bytes / count_weight_ / GetOwnedSize(dataset);
}

bool RateRankedPolicy::IsInFirstPass(const Dataset& dataset) const {
  return dataset.prior_count.value < kMaxFirstPassPriorCount && GetMeanCount(dataset) < 1;
}

// The mean of prior counts is the higher one if the reads cover only part of the dataset.
double RateRankedPolicy::GetTypicalCount(const Dataset& dataset) const {
  return std::max(GetMeanCount(dataset), dataset.prior_count.value);
}

// Returns the product of activity and count for an extent that is read once per unit of time.
double RateRankedPolicy::GetScorePerReadRate() const {
  return recent_weight_ / count_weight_ * kActivityHalfLife / std::numbers::ln2;
}

// Predicts from its rank that the downstream tier keeps a missed extent, until a second miss shows
// otherwise. A restore would else displace its own size in both tiers.
bool RateRankedPolicy::IsRetainedDownstream(const CacheExtent& extent) const {
  const double better_ranked_size =
      GetRankFraction(extent, options_.reverse_rank) * static_cast<double>(extent.dataset_size);
  return better_ranked_size <
             kDownstreamRetainedFraction * static_cast<double>(share_.downstream_capacity) &&
         history_.GetReads(extent.id()).count <= static_cast<float>(count_weight_);
}

// Returns whether the scan skips `resident`, as when its stripe has moved to another owner. Reads
// of an extent in shuffled epochs are at most two passes apart, and more only if jobs follow each
// other.
bool RateRankedPolicy::IsAbandoned(const Dataset& dataset, const Resident& resident) const {
  return dataset.pass_count - resident.last_read_pass > kAbandonmentMargin * 2 &&
         GetAge(resident.reads) > kAbandonmentMargin * dataset.longest_reuse_time / count_weight_;
}

RateRankedPolicy::Resident RateRankedPolicy::MakeResident(const CacheExtent& extent) const {
  const auto found = datasets_.find(extent.dataset_tag);
  return {extent, history_.GetReads(extent.id()),
          found == datasets_.end() ? 0 : found->second.pass_count};
}

double RateRankedPolicy::ComputeScore(const Resident& resident) const {
  const CacheExtent& extent = resident.extent;
  const ExtentReads reads = resident.reads;
  const double rank = GetRankFraction(extent, options_.reverse_rank);
  const auto found = datasets_.find(extent.dataset_tag);
  if (found == datasets_.end()) return rank - 1;
  const Dataset& dataset = found->second;
  const double count = reads.count / count_weight_;
  if (dataset.is_skewed) return GetActivity(dataset) * count * (1 + (kRankSpread / 2));

  if (GetAge(reads) < dataset.reuse_window.length) {
    return dataset.reuse_window.hit_rate * GetScorePerReadRate() * (1 + kRankSpread + rank);
  }

  const double expected_count = std::clamp(GetTypicalCount(dataset), count - 2, count + 2);
  // In the first pass, age would favor the start of the epoch and concentrate the later misses.
  const double age =
      std::clamp(dataset.pass_count - std::max(resident.last_read_pass, 1.0), 0.0, 1.0);
  return GetActivity(dataset) * expected_count * (IsInFirstPass(dataset) ? kFirstPassFactor : 1) *
         (IsAbandoned(dataset, resident) ? kIdleActivityFactor : 1) *
         (1 + (kRankSpread * rank) + (kAgeSpread * age));
}

}  // namespace tidepool
