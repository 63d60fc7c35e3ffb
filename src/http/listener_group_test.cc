#include "http/listener_group.h"

#include <gtest/gtest.h>

#include <array>

#include "base/task_group.h"
#include "io/event_loop.h"

namespace tidepool {
namespace {

constexpr size_t kMemberCount = 4;

// The members share one thread, so that each has certainly returned to Accept() between two
// connections.
TEST(ListenerGroupTest, WaitingMembersTakeTurns) {
  const auto loop = EventLoop::Create();
  const auto group = std::make_shared<ListenerGroup>();
  std::array<size_t, kMemberCount> counts{};
  Address address = "127.0.0.1:0";
  TaskGroup servers;
  for (size_t& count : counts) {
    auto listener = loop->network().Listen(address, {.reuse_port = true}).value();
    address = listener->address();
    servers.Spawn([&count, member = group->AddListener(*loop, std::move(listener))]() -> Task<> {
      while (true) {
        const std::unique_ptr<Stream> stream = co_await member->Accept();
        ++count;
        EXPECT_TRUE(co_await stream->Write(AsBytes("x")));
      }
    });
  }
  for (size_t round = 1; round <= 8; ++round) {
    for (size_t index = 0; index < kMemberCount; ++index) {
      const auto stream = loop->Run(loop->network().Connect(address, {})).value();
      std::array<std::byte, 1> reply{};
      ASSERT_TRUE(loop->Run(stream->ReadExactly(reply)));
      ASSERT_EQ(counts[index], round);
    }
  }
}

}  // namespace
}  // namespace tidepool
