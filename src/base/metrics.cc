#include "base/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <bit>
#include <limits>

namespace tidepool {
namespace {

constexpr int64_t kFirstBoundNanoseconds = 4000;

}  // namespace

std::chrono::nanoseconds LatencyHistogram::GetUpperBound(size_t index) {
  return std::chrono::nanoseconds(kFirstBoundNanoseconds << index);
}

void LatencyHistogram::Record(std::chrono::nanoseconds latency, uint64_t sample_count) {
  const uint64_t multiple = std::max<int64_t>(latency.count() - 1, 0) / kFirstBoundNanoseconds;
  buckets_[std::min<size_t>(std::bit_width(multiple), kBucketCount - 1)].Add(sample_count);
  sum_seconds_.Add((std::chrono::duration<double>(latency) * sample_count).count());
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  for (size_t index = 0; index < kBucketCount; ++index) {
    buckets_[index].Add(other.buckets_[index].value());
  }
  sum_seconds_.Add(other.sum_seconds());
}

uint64_t LatencyHistogram::GetSampleCount() const {
  uint64_t sample_count = 0;
  for (const Counter& bucket : buckets_) sample_count += bucket.value();
  return sample_count;
}

std::chrono::nanoseconds LatencyHistogram::EstimateQuantile(double quantile) const {
  double rank = quantile * static_cast<double>(GetSampleCount());
  std::chrono::nanoseconds lower_bound{};
  for (size_t index = 0; index < kBucketCount; ++index) {
    const auto sample_count = static_cast<double>(buckets_[index].value());
    if (sample_count > 0 && rank <= sample_count) {
      const auto width = GetUpperBound(index) - lower_bound;
      return lower_bound +
             std::chrono::round<std::chrono::nanoseconds>(width * rank / sample_count);
    }
    rank -= sample_count;
    lower_bound = GetUpperBound(index);
  }
  return {};
}

struct MetricsWriter::Families {
  std::vector<prometheus::MetricFamily> list;

  prometheus::ClientMetric& AddMetric(prometheus::MetricType type, std::string_view name,
                                      std::string_view help, const MetricLabels& labels) {
    auto family = std::ranges::find(list, name, &prometheus::MetricFamily::name);
    if (family == list.end()) {
      family =
          list.insert(family, {.name = std::string(name), .help = std::string(help), .type = type});
    }
    prometheus::ClientMetric& metric = family->metric.emplace_back();
    for (const auto& [label, value] : labels) metric.label.push_back({label, value});
    return metric;
  }
};

MetricsWriter::MetricsWriter() : families_(std::make_unique<Families>()) {}
MetricsWriter::~MetricsWriter() = default;

void MetricsWriter::AddNumber(Type type, std::string_view name, std::string_view help, double value,
                              const MetricLabels& labels) {
  if (type == Type::kCounter) {
    families_->AddMetric(prometheus::MetricType::Counter, name, help, labels).counter.value = value;
  } else {
    families_->AddMetric(prometheus::MetricType::Gauge, name, help, labels).gauge.value = value;
  }
}

void MetricsWriter::AddHistogram(std::string_view name, std::string_view help,
                                 const LatencyHistogram& histogram, const MetricLabels& labels) {
  auto& output =
      families_->AddMetric(prometheus::MetricType::Histogram, name, help, labels).histogram;
  output.sample_sum = histogram.sum_seconds();
  for (size_t index = 0; index < LatencyHistogram::kBucketCount; ++index) {
    output.sample_count += histogram.buckets()[index].value();
    const std::chrono::duration<double> bound = LatencyHistogram::GetUpperBound(index);
    output.bucket.push_back(
        {.cumulative_count = output.sample_count, .upper_bound = bound.count()});
  }
  output.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
}

std::string MetricsWriter::Serialize() const {
  return prometheus::TextSerializer().Serialize(families_->list);
}

}  // namespace tidepool
