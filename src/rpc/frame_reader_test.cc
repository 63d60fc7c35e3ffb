#include "rpc/frame_reader.h"

#include <gtest/gtest.h>

#include "io/event_loop.h"

namespace tidepool {
namespace {

// Stall detection depends on this, although the reader sleeps until most of a payload has arrived.
TEST(FrameReaderTest, ProgressIncludesThePartOfAPayloadThatIsInTheSocket) {
  constexpr size_t kPieceSize = 10'000;
  constexpr size_t kPieceCount = 5;
  const auto loop = EventLoop::Create();
  Clock& clock = loop->clock();
  const auto listener = loop->network().Listen("127.0.0.1:0", {}).value();
  const auto client = loop->Run(loop->network().Connect(listener->address(), {})).value();
  const auto server = loop->Run(listener->Accept());
  FramePrefix prefix{.payload_size = kPieceCount * kPieceSize};
  prefix.checksum = ComputeFrameChecksum(prefix, {});
  ASSERT_TRUE(loop->Run(server->Write(std::as_bytes(std::span(&prefix, 1)))));
  FrameReader reader(*client, clock);
  ASSERT_TRUE(loop->Run(reader.ReadHeader()));

  const Buffer payload = Buffer::Allocate(prefix.payload_size);
  TaskGroup receiver;
  receiver.Spawn([&]() -> Task<> { EXPECT_TRUE(co_await reader.ReadPayload(payload.span())); });
  const TimePoint start_time = clock.Now();
  loop->Run(clock.Sleep(50ms));
  for (size_t count = 1; count <= kPieceCount; ++count) {
    ASSERT_TRUE(loop->Run(server->Write(AsBytes(std::string(kPieceSize, 'x')))));
    const uint64_t expected_bytes = sizeof(prefix) + (count * kPieceSize);
    while (reader.SampleProgress().received_bytes < expected_bytes &&
           clock.Now() < start_time + 30s) {
      loop->Run(clock.Sleep(1ms));
    }
    EXPECT_EQ(reader.SampleProgress().received_bytes, expected_bytes);
    EXPECT_GT(reader.SampleProgress().last_receive_time, start_time);
  }
  loop->Run(receiver.Join());
  EXPECT_EQ(AsString(payload.span()), std::string(payload.size(), 'x'));
}

}  // namespace
}  // namespace tidepool
