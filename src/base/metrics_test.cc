#include "base/metrics.h"

#include <gmock/gmock.h>

namespace tidepool {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Gt;
using testing::HasSubstr;
using testing::Le;

TEST(MetricsTest, QuantilesFallInTheBucketOfTheirSample) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.EstimateQuantile(0.5), 0ns);
  histogram.Record(1ms, 990);
  histogram.Record(2s, 10);
  EXPECT_THAT(histogram.EstimateQuantile(0.5), AllOf(Gt(512us), Le(1024us)));
  EXPECT_THAT(histogram.EstimateQuantile(0.999), AllOf(Gt(1s), Le(2100ms)));
}

TEST(MetricsTest, GroupsSamplesByFamilyAndEscapesLabels) {
  LatencyHistogram histogram;
  histogram.Record(4us);
  histogram.Record(1h);
  MetricsWriter writer;
  writer.AddCounter("reads_total", "Reads.", 1, {{"job", "a\"\n"}});
  writer.AddHistogram("read_seconds", "Latency.", histogram);
  writer.AddCounter("reads_total", "Reads.", 2, {{"job", "b"}});
  const std::string text = writer.Serialize();
  EXPECT_THAT(text, HasSubstr("reads_total{job=\"a\\\"\\n\"} 1\nreads_total{job=\"b\"} 2\n"));
  EXPECT_THAT(text, HasSubstr("read_seconds_bucket{le=\"4e-06\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("read_seconds_bucket{le=\"+Inf\"} 2\n"));
}

}  // namespace
}  // namespace tidepool
