#include "format/blob_uploader.h"

#include <gtest/gtest.h>

#include "sim/simulator.h"

namespace tidepool {
namespace {

TEST(BlobUploaderTest, FlushDoesNotWaitForLaterUploads) {
  Simulator simulator(1);
  const auto store_blob = [&](Blob) -> Task<Status> {
    co_await simulator.clock().Sleep(2s);
    co_return {};
  };
  BlobUploader uploader(store_blob, "prefix");
  TaskGroup tasks;
  tasks.Spawn([&]() -> Task<> {
    while (true) {
      uploader.StartUpload({.name = "blob", .buffers = {Buffer::FromString("bytes")}});
      co_await simulator.clock().Sleep(1s);
    }
  });
  simulator.RunFor(500ms);
  EXPECT_FALSE(simulator.Run(WithTimeout(simulator.clock(), 1s, uploader.Flush())));
  EXPECT_TRUE(simulator.Run(WithTimeout(simulator.clock(), 3s, uploader.Flush())));
}

}  // namespace
}  // namespace tidepool
