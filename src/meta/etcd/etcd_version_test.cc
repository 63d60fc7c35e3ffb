#include "meta/etcd/etcd_version.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

TEST(EtcdVersionTest, ComparesWithTheFirstFixedReleaseOfEachSeries) {
  for (const char* version : {"3.4.42", "3.5.28", "3.5.100", "3.6.9", "3.7.0", "4.0.0"})
    EXPECT_TRUE(IsSupportedEtcdVersion(version)) << version;
  for (const char* version : {"3.3.99", "3.4.5", "3.4.41", "3.5.27", "3.6.8", "unknown"})
    EXPECT_FALSE(IsSupportedEtcdVersion(version)) << version;
}

}  // namespace
}  // namespace tidepool
