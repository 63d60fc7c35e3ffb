#include "snapshot/node/replicator.h"

#include <gmock/gmock.h>

#include <deque>
#include <format>

#include "rpc/rpc_server.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

// A node whose fetch of any piece takes `fetch_duration`.
struct ScriptedHolder {
  explicit ScriptedHolder(SimMachine& machine) : process(machine.AddProcess()) {
    server.RegisterStream(kStorePieceMethod, kAllRoles, [this](ServerCall& call) -> Task<Status> {
      ++request_count;
      Clock& clock = process.clock();
      for (const TimePoint end = clock.Now() + fetch_duration; clock.Now() < end;) {
        co_await clock.Sleep(std::min(kStoreStatusInterval, end - clock.Now()));
        if (!is_silent) call.NotifyStatus(Serialize(wire::EmptyT{}));
      }
      co_return {};
    });
    address = server.Listen(machine.name() + ":7500", {}).value();
  }

  SimProcess& process;
  Duration fetch_duration = 50ms;
  bool is_silent = false;
  size_t request_count = 0;
  Address address;
  RpcServer server{process};
};

class ReplicatorTest : public ::testing::Test {
 protected:
  ReplicatorTest() {
    const auto list = std::make_shared<MemberList>();
    for (size_t index = 0; index < 4; ++index) {
      const std::string name = std::format("host-{}", index);
      list->members.push_back({.name = name});
      list->members.back().addresses.Append(
          holders.emplace_back(simulator.AddMachine(name)).address);
    }
    list->members.push_back({.name = "origin"});
    replicator.SetMembers(list);
  }

  // Copies the 8 data pieces of a part of 64 MiB, and returns the duration.
  Duration ReplicatePart() {
    const TimePoint start_time = simulator.clock().Now();
    const auto copy_piece = [&](size_t index) -> Task<Status> {
      const Replicator::Request request{.location = {.layout = {1, 64 << 20, kPartHeaderSize, 9},
                                                     .holders = {{.host = "origin"}}},
                                        .piece = static_cast<uint32_t>(index + 1),
                                        .rotation = index};
      co_return DiscardValue(co_await replicator.AddCopy(request));
    };
    EXPECT_TRUE(simulator.Run(ForEachConcurrently(8, 8, copy_piece)));
    return simulator.clock().Now() - start_time;
  }

  Simulator simulator{1};
  std::deque<ScriptedHolder> holders;
  SimProcess& origin = simulator.AddMachine("origin").AddProcess();
  RpcClient rpc{origin, {}};
  Replicator replicator{origin.clock(), rpc, "origin"};
};

TEST_F(ReplicatorTest, ASlowHolderDelaysOnlyOnePartBriefly) {
  holders[1].fetch_duration = 1min;
  EXPECT_LT(ReplicatePart(), 500ms);
  EXPECT_LT(ReplicatePart(), 60ms);
}

TEST_F(ReplicatorTest, SilentHoldersAreReplacedBeforeTheyFail) {
  for (const size_t index : {0, 1}) {
    holders[index].fetch_duration = 1min;
    holders[index].is_silent = true;
  }
  EXPECT_LT(ReplicatePart(), 700ms);
}

TEST_F(ReplicatorTest, WaitsForSilentHoldersThatNoNodeCanReplace) {
  for (ScriptedHolder& holder : holders) {
    holder.fetch_duration = 4s;
    holder.is_silent = true;
  }
  EXPECT_LT(ReplicatePart(), 5s);
}

TEST_F(ReplicatorTest, FailsOnceAllHoldersHaveTimedOut) {
  for (ScriptedHolder& holder : holders) {
    holder.fetch_duration = 1min;
    holder.is_silent = true;
  }
  const TimePoint start_time = simulator.clock().Now();
  const Replicator::Request request{.location = {.holders = {{.host = "origin"}}}};
  EXPECT_EQ(GetErrorCode(simulator.Run(replicator.AddCopy(request))), ErrorCode::kUnavailable);
  EXPECT_LT(simulator.clock().Now() - start_time, 7s);
}

TEST_F(ReplicatorTest, LearnsThatAllTransfersAreSlow) {
  for (ScriptedHolder& holder : holders) holder.fetch_duration = 5s;
  EXPECT_LT(ReplicatePart(), 6s);
  for (ScriptedHolder& holder : holders) holder.request_count = 0;
  ReplicatePart();
  for (const ScriptedHolder& holder : holders) EXPECT_EQ(holder.request_count, 2);
}

}  // namespace
}  // namespace tidepool
