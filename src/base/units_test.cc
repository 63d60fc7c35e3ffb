#include "base/units.h"

#include <gmock/gmock.h>

namespace tidepool {
namespace {

using namespace std::chrono_literals;

TEST(UnitsTest, ParsesBinaryAndDecimalSizes) {
  for (const char* text :
       {"64 MiB", "64MiB", "64mib", "64\u00a0MiB", " 64 Mi ", "67108864", "0.0625 GiB"}) {
    EXPECT_EQ(ParseSize(text), 64 * kMiB) << text;
  }
  for (const char* text : {"64MB", "64 mb", "64000 kB", "64e6", "64000000 bytes"}) {
    EXPECT_EQ(ParseSize(text), 64'000'000U) << text;
  }
}

TEST(UnitsTest, RejectsAmbiguousAndInvalidSizes) {
  for (const char* text : {"64M", "1,024 MiB", "-1 MiB", "MiB", "", "inf", "nan", "99999 PiB"}) {
    const Result<uint64_t> size = ParseSize(text);
    ASSERT_FALSE(size) << text;
    EXPECT_THAT(size.error().message, testing::HasSubstr(text));
  }
}

TEST(UnitsTest, DistinguishesBitRatesFromByteRates) {
  for (const char* text :
       {"8 Gbit/s", "8Gbps", "8 gbps", "8 Gb/s", "1 GB/s", "1gb/s", "1 GBps", "1 GB"}) {
    EXPECT_EQ(ParseRate(text), 1e9) << text;
  }
  EXPECT_FALSE(ParseRate("10 G/s"));
  EXPECT_FALSE(ParseRate("10 MiB/h"));
}

TEST(UnitsTest, ParsesDurations) {
  for (const char* text : {"90m", "90 min", "1.5 Hours", "1h30m", "1 h 30 min", "5400000ms"}) {
    EXPECT_EQ(ParseDuration(text), 90min) << text;
  }
  EXPECT_EQ(ParseDuration("0"), 0s);
  for (const char* text : {"30", "", "-1s", "1h30", "s", "1 000 s", "999999 days"}) {
    EXPECT_FALSE(ParseDuration(text)) << text;
  }
}

TEST(UnitsTest, FormatsThreeSignificantDigits) {
  EXPECT_EQ(FormatSize(0), "0 B");
  EXPECT_EQ(FormatSize(1536 * kMiB), "1.50 GiB");
  EXPECT_EQ(FormatRate(120.4 * kMiB), "120 MiB/s");
  EXPECT_EQ(FormatDuration(12340us), "12.3 ms");
}

}  // namespace
}  // namespace tidepool
