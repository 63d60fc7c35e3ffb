#include "base/resource_limits.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <random>
#include <thread>

#include "base/units.h"

namespace tidepool {
namespace {

class CgroupLimitsTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root_directory_); }

  void WriteFile(const std::string& path, const std::string& text) const {
    std::filesystem::create_directories((root_directory_ / path).parent_path());
    std::ofstream(root_directory_ / path) << text << '\n';
  }

  void ExpectLimits(uint64_t memory_size, uint32_t core_count) const {
    const ResourceLimits limits =
        ApplyCgroupLimits({.memory_size = 128 * kGiB, .core_count = 32}, root_directory_);
    EXPECT_EQ(limits.memory_size, memory_size);
    EXPECT_EQ(limits.core_count, core_count);
  }

  std::filesystem::path root_directory_ =
      testing::TempDir() + "cgroups-" + std::to_string(std::random_device()());
};

TEST_F(CgroupLimitsTest, Version2TakesTheLowestLimitOfAllAncestors) {
  ExpectLimits(128 * kGiB, 32);
  WriteFile("proc/self/cgroup", "0::/pods/a:b");
  WriteFile("sys/fs/cgroup/pods/a:b/memory.max", "max");
  WriteFile("sys/fs/cgroup/pods/a:b/cpu.max", "max 100000");
  ExpectLimits(128 * kGiB, 32);
  WriteFile("sys/fs/cgroup/pods/memory.max", "8589934592");
  WriteFile("sys/fs/cgroup/pods/a:b/memory.high", "17179869184");
  WriteFile("sys/fs/cgroup/pods/a:b/cpu.max", "250000 100000");
  ExpectLimits(8 * kGiB, 3);
}

TEST_F(CgroupLimitsTest, Version1FindsAContainerThatIsMountedAsTheRoot) {
  WriteFile("proc/self/cgroup", "4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n0::/");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  ExpectLimits(128 * kGiB, 32);
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000");
  ExpectLimits(kGiB, 1);
}

TEST(ResourceLimitsTest, CoreCountFollowsTheAffinity) {
  std::jthread([] {
    cpu_set_t affinity = {};
    CPU_SET(sched_getcpu(), &affinity);
    ASSERT_EQ(sched_setaffinity(0, sizeof(affinity), &affinity), 0);
    EXPECT_EQ(ReadResourceLimits().core_count, 1);
  }).join();
}

}  // namespace
}  // namespace tidepool
