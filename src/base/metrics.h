// Prometheus metrics. A component keeps Counter, Gauge and LatencyHistogram members in its own
// statistics struct. Nothing is registered: on each scrape, its role passes them to a
// MetricsWriter.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tidepool {

// A number that any thread may update or read. A copy is a snapshot.
template <typename T>
class MetricValue {
 public:
  MetricValue() = default;
  MetricValue(const MetricValue& other) : value_(other.value()) {}
  MetricValue& operator=(const MetricValue& other) {
    Set(other.value());
    return *this;
  }

  void Add(T amount = 1) { value_.fetch_add(amount, std::memory_order_relaxed); }
  void Set(T value) { value_.store(value, std::memory_order_relaxed); }
  [[nodiscard]] T value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<T> value_ = 0;
};

using Counter = MetricValue<uint64_t>;
using Gauge = MetricValue<int64_t>;

// Counts durations in buckets whose bounds double from 4 us to 67 s; the last bucket is unbounded.
// Any thread may update or read it. A copy is a snapshot.
class LatencyHistogram {
 public:
  static constexpr size_t kBucketCount = 26;

  // Returns the inclusive upper bound of the bucket at `index`.
  static std::chrono::nanoseconds GetUpperBound(size_t index);

  void Record(std::chrono::nanoseconds latency, uint64_t sample_count = 1);
  void Merge(const LatencyHistogram& other);

  [[nodiscard]] uint64_t GetSampleCount() const;

  // Interpolates within the bucket that holds `quantile` (0 to 1). Returns zero without samples.
  [[nodiscard]] std::chrono::nanoseconds EstimateQuantile(double quantile) const;

  [[nodiscard]] const std::array<Counter, kBucketCount>& buckets() const { return buckets_; }
  [[nodiscard]] double sum_seconds() const { return sum_seconds_.value(); }

 private:
  std::array<Counter, kBucketCount> buckets_;
  MetricValue<double> sum_seconds_;
};

using MetricLabels = std::vector<std::pair<std::string, std::string>>;

// Gathers the samples of one scrape. Names follow the Prometheus conventions: a "tidepool_" prefix,
// base units ("_bytes", "_seconds"), "_total" on counters and no "_count" suffix.
class MetricsWriter {
 public:
  MetricsWriter();
  ~MetricsWriter();

  template <typename Number>
  void AddCounter(std::string_view name, std::string_view help, Number value,
                  const MetricLabels& labels = {}) {
    AddNumber(Type::kCounter, name, help, static_cast<double>(value), labels);
  }

  template <typename Number>
  void AddGauge(std::string_view name, std::string_view help, Number value,
                const MetricLabels& labels = {}) {
    AddNumber(Type::kGauge, name, help, static_cast<double>(value), labels);
  }

  void AddHistogram(std::string_view name, std::string_view help, const LatencyHistogram& histogram,
                    const MetricLabels& labels = {});

  // Returns the samples in the Prometheus text format, with label values escaped.
  [[nodiscard]] std::string Serialize() const;

 private:
  enum class Type : uint8_t { kCounter, kGauge };
  struct Families;

  void AddNumber(Type type, std::string_view name, std::string_view help, double value,
                 const MetricLabels& labels);

  std::unique_ptr<Families> families_;
};

}  // namespace tidepool
