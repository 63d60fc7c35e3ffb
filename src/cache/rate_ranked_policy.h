#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <random>

#include "cache/eviction_policy.h"
#include "cache/read_history.h"
#include "cache/reuse_histogram.h"

namespace tidepool {

// Retains the extents with the highest expected read rate. See docs/cache.md.
//
// The extents of a scanned dataset all have the dataset's recent reads per byte as their rate, and
// GetStableRank breaks the tie, so the retained subset is fixed and spread evenly. In a dataset
// with skewed reads, an extent's own read count decides. If jobs follow each other through a
// dataset, the extents that were just read rank higher. Time is measured in bytes read, so an idle
// cache forgets nothing.
class RateRankedPolicy final : public EvictionPolicy {
 public:
  explicit RateRankedPolicy(PolicyOptions options);

  void RecordHit(const CacheExtent& extent, double fraction) override;
  void RecordMiss(const CacheExtent& extent, double fraction) override;
  std::optional<CacheExtent> Evict(const CacheExtent* candidate) override;
  std::optional<CacheExtent> EvictIf(const ExtentPredicate& predicate) override;
  [[nodiscard]] uint64_t GetReplaceableSize(uint64_t dataset_tag) const override;
  [[nodiscard]] bool WasRead(const CacheExtent& extent) const override;
  bool IsLikelyToStay(const CacheExtent& extent) override;
  void Insert(const CacheExtent& extent) override;
  std::optional<CacheExtent> Remove(uint64_t id) override;
  [[nodiscard]] bool WasReadTwice(const CacheExtent& extent) const override;
  void SetTierShare(const TierShare& share) override { share_ = share; }

 private:
  // Counts decay by forward weighting: a read adds the current weight, which grows exponentially
  // with time, and a stored value divided by that weight is the decayed count.
  struct Resident {
    CacheExtent extent;
    ExtentReads reads;          // The count is weighted by `count_weight_`.
    double last_read_pass = 0;  // Dataset::pass_count at its last read or its insertion.
  };

  // An exponential average over the latest samples whose weights sum to about 1.
  struct MovingAverage {
    double value = 0;
    double weight = 0;
    double variance = 0;  // Of `value`, as an estimate of the mean.

    void Add(double sample, double sample_weight);
  };

  struct Dataset {
    void AddSkewSample(double sample, double sample_weight);

    uint64_t size = 0;
    double last_read_time = 0;
    double pass_count = 0;         // Bytes read, without outliers, in multiples of the owned size.
    double recent_read_bytes = 0;  // Weighted by `recent_weight_`.
    // These four are weighted by `count_weight_`.
    double read_bytes = 0;
    double ordinary_read_bytes = 0;  // Excludes outliers, as do the averages.
    double longest_read_gap = 0;
    double longest_reuse_time = 0;  // Between two reads of one extent.
    MovingAverage prior_count;      // The count that an extent has before a read.
    MovingAverage skew;             // Positive if extents with higher counts are hit more often.
    bool is_skewed = false;
    ReuseHistogram reuse_times;
    ReuseWindow reuse_window;
  };

  // Returns the sampled resident with the lowest score, or null if `candidate` scores lower still.
  const Resident* FindVictim(const CacheExtent* candidate);
  Dataset& CountRead(const CacheExtent& extent, double fraction, ExtentReads prior_reads);
  void UpdateSkew(Dataset& dataset, const Resident& hit, double byte_count);
  [[nodiscard]] bool IsOutlier(const Dataset& dataset, float read_count) const;
  [[nodiscard]] double GetSampleWeight(double byte_count) const;
  void AdvanceTime(double byte_count);
  [[nodiscard]] uint32_t GetTick() const;
  [[nodiscard]] double GetAge(ExtentReads reads) const;
  [[nodiscard]] double GetActivity(const Dataset& dataset) const;
  [[nodiscard]] double GetOwnedSize(const Dataset& dataset) const;
  [[nodiscard]] double GetMeanCount(const Dataset& dataset) const;
  [[nodiscard]] bool IsInFirstPass(const Dataset& dataset) const;
  [[nodiscard]] double GetTypicalCount(const Dataset& dataset) const;
  [[nodiscard]] double GetScorePerReadRate() const;
  [[nodiscard]] bool IsRetainedDownstream(const CacheExtent& extent) const;
  [[nodiscard]] bool IsAbandoned(const Dataset& dataset, const Resident& resident) const;
  [[nodiscard]] Resident MakeResident(const CacheExtent& extent) const;
  [[nodiscard]] double ComputeScore(const Resident& resident) const;

  PolicyOptions options_;
  std::minstd_rand random_;
  TierShare share_;
  double time_ = 0;  // Bytes read, in multiples of the capacity.
  double count_weight_ = 1;
  double recent_weight_ = 1;
  std::deque<Resident> residents_;
  boost::unordered_flat_map<uint64_t, uint32_t> resident_indexes_;  // By extent id.
  boost::unordered_flat_map<uint64_t, Dataset> datasets_;           // By tag.
  ReadHistory history_;
};

}  // namespace tidepool
