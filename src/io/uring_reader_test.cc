#include <gtest/gtest.h>

#include <algorithm>

#include "io/event_loop.h"

namespace tidepool {
namespace {

constexpr size_t kSectorSize = kDirectIoAlignment;
constexpr size_t kSectorCount = 200;

// A file opened for direct I/O in which each sector is filled with its index.
class DirectReadTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::string path = testing::TempDir() + GenerateId(loop_->random());
    file_ = loop_->Run(loop_->disk().Open(path, {.create = true, .direct = true})).value();
    ASSERT_TRUE(loop_->Run(loop_->disk().Remove(path)));
    const Buffer content = Buffer::AllocateAligned(kSectorCount * kSectorSize);
    for (size_t index = 0; index < kSectorCount; ++index) {
      std::fill_n(content.data() + (index * kSectorSize), kSectorSize,
                  static_cast<std::byte>(index));
    }
    ASSERT_TRUE(loop_->Run(file_->WriteAt(0, content)));
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::unique_ptr<File> file_;
};

TEST_F(DirectReadTest, MoreConcurrentReadsThanTheRingHolds) {
  const auto read_sector = [&](size_t index) -> Task<Status> {
    const Buffer buffer = Buffer::AllocateAligned(kSectorSize);
    const Result<size_t> size = co_await file_->ReadAt(index * kSectorSize, buffer);
    EXPECT_EQ(size, kSectorSize);
    EXPECT_EQ(std::ranges::count(buffer.span(), static_cast<std::byte>(index)), kSectorSize);
    co_return {};
  };
  EXPECT_TRUE(loop_->Run(ForEachConcurrently(kSectorCount, kSectorCount, read_sector)));
}

TEST_F(DirectReadTest, ReadIsShortAtTheEndOfTheFile) {
  const Buffer buffer = Buffer::AllocateAligned(2 * kSectorSize);
  EXPECT_EQ(loop_->Run(file_->ReadAt((kSectorCount - 1) * kSectorSize, buffer)), kSectorSize);
}

TEST_F(DirectReadTest, CancelledReadHoldsItsBufferUntilItEnds) {
  auto owner = std::make_shared<Buffer>(Buffer::AllocateAligned(kSectorSize));
  TaskGroup tasks;
  tasks.Spawn([&]() -> Task<> { std::ignore = co_await file_->ReadAt(0, {owner, owner->span()}); });
  // Only the reading task runs, because the read can already end during its submission.
  RunReadyTasks(1);
  tasks.CancelAll();
  file_.reset();
  EXPECT_GT(owner.use_count(), 1);
  RunReadyTasks();
  loop_.reset();
  EXPECT_EQ(owner.use_count(), 1);
}

}  // namespace
}  // namespace tidepool
