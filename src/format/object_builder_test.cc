#include "format/object_builder.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>
#include <map>

#include "io/event_loop.h"

namespace tidepool {
namespace {

constexpr size_t kPartCount = 3;

class ObjectBuilderTest : public ::testing::Test {
 protected:
  // Appends parts that are filled with their indexes. The first waits until the others are filled.
  Task<Result<StoredObject>> BuildOutOfOrder(std::optional<size_t> failing_index) {
    const auto others_filled = std::make_shared<std::latch>(kPartCount - 1);
    ObjectBuilder builder(*loop_, fragment_, "key", [this] { return uploader_.WaitForCapacity(); });
    for (size_t index = 0; index < kPartCount; ++index) {
      const auto fill = [=](std::span<const Buffer> slices, const auto& on_filled) -> Status {
        if (index == 0) others_filled->wait();
        for (const Buffer& slice : slices) {
          std::ranges::fill(slice.span(), static_cast<std::byte>(index));
          on_filled(slice.span());
        }
        if (index > 0) others_filled->count_down();
        if (index == failing_index) return MakeError(ErrorCode::kConflict, "the input changed");
        return {};
      };
      EXPECT_TRUE(co_await builder.AppendPart(kPartSize, fill));
    }
    Result<StoredObject> object = co_await builder.Finish();
    EXPECT_TRUE(co_await uploader_.Flush());
    co_return object;
  }

  Task<Status> StoreBlob(Blob blob) {
    if (blob.checksums) parts_[blob.name] = blob;
    co_return {};
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::map<std::string, Blob> parts_;
  BlobUploader uploader_{[this](Blob blob) { return StoreBlob(std::move(blob)); }, "data/blob-",
                         kPartCount * kPartSize};
  FragmentWriter fragment_{uploader_};
};

TEST_F(ObjectBuilderTest, PartsThatAreFilledOutOfOrderKeepTheirPositions) {
  const Result<StoredObject> object = loop_->Run(BuildOutOfOrder(std::nullopt));
  ASSERT_TRUE(object);
  ObjectHasher hasher;
  for (size_t index = 0; index < kPartCount; ++index) {
    const std::string expected(kPartSize, static_cast<char>(index));
    const Blob& part = parts_.at(object->segments.front()->GetPartName(index));
    EXPECT_EQ(part.buffers.back().span().back(), static_cast<std::byte>(index));
    EXPECT_EQ(part.checksums->content_checksum, ComputeChecksum(AsBytes(expected)));
    hasher.Append(AsBytes(expected));
  }
  EXPECT_EQ(object->checksum, hasher.GetChecksum());
}

TEST_F(ObjectBuilderTest, FailedPartFailsTheObjectAndStopsLaterParts) {
  EXPECT_EQ(GetErrorCode(loop_->Run(BuildOutOfOrder(1))), ErrorCode::kConflict);
  EXPECT_EQ(parts_.size(), 1);
}

}  // namespace
}  // namespace tidepool
