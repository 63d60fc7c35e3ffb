#include "control/meta_channel.h"

#include <gtest/gtest.h>

#include <list>

#include "sim/simulator.h"

namespace tidepool {
namespace {

class MetaChannelTest : public testing::Test {
 protected:
  MetaChannelTest() { StartServer(server, "meta:7600"); }

  void StartServer(RpcServer& server, const Address& address) {
    RegisterControlMethod(
        server, kControlPing,
        [this](wire::EmptyT, const PeerIdentity&) -> Task<Result<wire::PingReplyT>> {
          ++ping_count;
          co_await simulator.clock().Sleep(ping_delay);
          co_return wire::PingReplyT{.interval_ms =
                                         static_cast<uint32_t>(heartbeat_interval / 1ms)};
        });
    RegisterControlMethod(
        server, kIdentifyCluster,
        [this](wire::EmptyT, const PeerIdentity&) -> Task<Result<wire::ClusterIdentityT>> {
          co_return identity;
        });
    RegisterControlMethod(
        server, kListDatasets,
        [this](wire::EmptyT, const PeerIdentity&) -> Task<Result<wire::DatasetListT>> {
          ++request_count;
          co_await simulator.clock().Sleep(reply_delay);
          co_return reply;
        });
    EXPECT_TRUE(server.Listen(address, {}));
  }

  // Returns the duration of the call.
  Duration CallServer() {
    const TimePoint start = simulator.clock().Now();
    EXPECT_EQ(GetErrorCode(simulator.Run(channel.Call(kListDatasets, {}))), GetErrorCode(reply));
    return simulator.clock().Now() - start;
  }

  Simulator simulator{1};
  Duration heartbeat_interval = kHeartbeatInterval;
  size_t ping_count = 0;
  size_t request_count = 0;
  Duration ping_delay{};
  wire::ClusterIdentityT identity{.cluster_id = "cluster"};
  Duration reply_delay{};
  Result<wire::DatasetListT> reply;
  RpcServer server{simulator.AddMachine("meta").AddProcess()};
  SimProcess& client = simulator.AddMachine("client").AddProcess();
  RpcClient rpc{client, {}};
  MetaChannel channel{client, rpc, {"meta:7600"}, 30s};
};

TEST_F(MetaChannelTest, PingsLessOftenInALargeCluster) {
  reply_delay = 2s;
  CallServer();
  EXPECT_EQ(std::exchange(ping_count, 0), 2);
  heartbeat_interval = 8s;
  CallServer();
  CallServer();
  EXPECT_EQ(ping_count, 1);
}

TEST_F(MetaChannelTest, NamesTheRemedyForAMethodThatTheServerLacks) {
  const auto pins = simulator.Run(channel.Call(kListPins, {}));
  ASSERT_EQ(GetErrorCode(pins), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(pins.error().message.contains("upgrade the metadata nodes")) << pins.error().message;
}

TEST_F(MetaChannelTest, EndsItsRetriesOnlyIfTheServerNeedsARecovery) {
  reply = MakeError(ErrorCode::kUnavailable, "any text; run `tidepool recover`");
  EXPECT_GE(CallServer(), 30s);
  reply = MakeError(ErrorCode::kUnavailable, "any text");
  identity = {.needs_recovery = true};
  EXPECT_LT(CallServer(), 4s);
}

TEST_F(MetaChannelTest, SendsOneRequestIfEveryServerIsSlow) {
  RpcServer second_server(simulator.AddMachine("second").AddProcess());
  StartServer(second_server, "second:7600");
  MetaChannel two_servers(client, rpc, {"meta:7600", "second:7600"}, 30s);
  ping_delay = 6s;
  reply_delay = 20s;
  EXPECT_TRUE(simulator.Run(two_servers.Call(kListDatasets, {})));
  EXPECT_EQ(request_count, 1);
}

TEST_F(MetaChannelTest, OutlastsItsTimeoutOnlyWhileTheServerOfALargeClusterAnswers) {
  const auto call_server = [&] {
    return GetErrorCode(simulator.Run(channel.Call(kListDatasets, {})));
  };
  reply_delay = 5min;
  EXPECT_EQ(call_server(), ErrorCode::kDeadlineExceeded);
  heartbeat_interval = 8s;
  request_count = 0;
  CallServer();
  EXPECT_EQ(request_count, 1);

  ping_delay = 1h;
  const TimePoint start = simulator.clock().Now();
  EXPECT_EQ(call_server(), ErrorCode::kDeadlineExceeded);
  EXPECT_LT(simulator.clock().Now() - start, 35s);
}

TEST_F(MetaChannelTest, LeavesAPausedServerOfALargeClusterWithinOneInterval) {
  heartbeat_interval = 8s;
  SimProcess& second_process = simulator.AddMachine("second").AddProcess();
  RpcServer second_server(second_process);
  StartServer(second_server, "second:7600");
  // Each channel starts at a random server.
  std::list<MetaChannel> channels;
  for (size_t index = 0; index < 8; ++index) {
    MetaChannel& two_servers =
        channels.emplace_back(client, rpc, std::vector<Address>{"meta:7600", "second:7600"}, 30s);
    two_servers.set_heartbeat_interval(heartbeat_interval);
    EXPECT_TRUE(simulator.Run(two_servers.Call(kListDatasets, {})));
  }
  second_process.SetPaused(true);
  Duration max_duration{};
  for (MetaChannel& two_servers : channels) {
    const TimePoint start = simulator.clock().Now();
    EXPECT_TRUE(simulator.Run(two_servers.Call(kListDatasets, {})));
    max_duration = std::max(max_duration, simulator.clock().Now() - start);
  }
  second_process.SetPaused(false);
  EXPECT_GT(max_duration, 1s);
  EXPECT_LT(ToSeconds(max_duration), ToSeconds(heartbeat_interval));
}

}  // namespace
}  // namespace tidepool
