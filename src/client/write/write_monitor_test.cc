#include "client/write/write_monitor.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <format>

#include "io/file_status.h"

namespace tidepool {
namespace {

constexpr size_t kFileSize = 4096;

class WriteMonitorTest : public ::testing::Test {
 protected:
  WriteMonitorTest() {
    const FileDescriptor file(mkstemp(path_.data()));
    EXPECT_EQ(ftruncate(file.get(), kFileSize), 0);
  }
  ~WriteMonitorTest() override { unlink(path_.c_str()); }

  std::unique_ptr<WriteMonitor::Watch> StartWatch(const std::string& path) {
    struct stat status{};
    EXPECT_EQ(stat(path.c_str(), &status), 0);
    return monitor_->StartWatch(path, ConvertStat(status));
  }

  // Only the mapping keeps the file open.
  [[nodiscard]] std::shared_ptr<void> MapForWriting() const {
    const FileDescriptor file(open(path_.c_str(), O_RDWR | O_NONBLOCK));
    EXPECT_TRUE(file);
    return {mmap(nullptr, kFileSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0),
            [](void* mapping) { munmap(mapping, kFileSize); }};
  }

  std::string path_ = "/dev/shm/tidepool-test-XXXXXX";
  std::shared_ptr<WriteMonitor> monitor_ = std::make_shared<WriteMonitor>();
};

TEST_F(WriteMonitorTest, ReadersAreNoWriters) {
  const auto watch = StartWatch(path_);
  ASSERT_TRUE(watch);
  const FileDescriptor reader(open(path_.c_str(), O_RDONLY));
  EXPECT_FALSE(watch->MayHaveChanged());
}

TEST_F(WriteMonitorTest, EarlierMappingPreventsAWatch) {
  const auto mapping = MapForWriting();
  EXPECT_FALSE(StartWatch(path_));
}

TEST_F(WriteMonitorTest, DetectsALaterMappingAlsoAfterItsEnd) {
  const auto watch = StartWatch(path_);
  ASSERT_TRUE(watch);
  auto mapping = MapForWriting();
  EXPECT_TRUE(watch->MayHaveChanged());
  mapping.reset();
  EXPECT_TRUE(watch->MayHaveChanged());
}

TEST_F(WriteMonitorTest, WatchOutlastsAnotherOfTheSameFile) {
  auto first = StartWatch(path_);
  const auto second = StartWatch(path_);
  ASSERT_TRUE(first && second);
  first.reset();
  MapForWriting().reset();
  EXPECT_TRUE(second->MayHaveChanged());
}

TEST_F(WriteMonitorTest, RefusesAMemoryFileAndAReplacedFile) {
  const FileDescriptor file(memfd_create("input", 0));
  EXPECT_FALSE(StartWatch(std::format("/proc/self/fd/{}", file.get())));
  EXPECT_FALSE(monitor_->StartWatch(path_, {.size = kFileSize}));
}

}  // namespace
}  // namespace tidepool
