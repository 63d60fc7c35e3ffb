#include "rpc/rpc_connection_pool.h"

#include <gtest/gtest.h>

#include <deque>
#include <latch>
#include <thread>

#include "io/event_loop.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

constexpr Method kGetPort{1};  // The request's header is the delay of the reply in milliseconds.
constexpr Method kSendLargePayload{2};
constexpr uint16_t kFirstPort = 7000;
constexpr size_t kThreadCount = 4;
constexpr size_t kMaxConnectionCount = 3;  // So low that even the first connection is shared.

// Each RpcClient and RpcServer stands for one thread of its process.
class RpcConnectionPoolTest : public ::testing::Test {
 protected:
  struct ServerProcess {
    ServerGroup group;
    std::deque<RpcServer> servers;
  };

  RpcConnectionPoolTest() {
    for (size_t index = 0; index < kThreadCount; ++index) {
      clients_.emplace_back(
          client_process_, Security(),
          RpcClientOptions{.max_connection_count = kMaxConnectionCount, .pool = &pool_});
    }
    cleanup_.Spawn(pool_.RunCleanup(client_process_.clock()));
    StartServers("server");
  }

  void StartServers(const std::string& host, bool has_group = true) {
    SimProcess*& process = processes_[host];
    if (process == nullptr) process = &simulator_.AddMachine(host, 10e6).AddProcess();
    hosts_.erase(host);
    ServerProcess& started = hosts_[host];
    for (uint16_t port = kFirstPort; port < kFirstPort + kThreadCount; ++port) {
      RpcServer& server = started.servers.emplace_back(
          *process, RpcServerOptions{.group = has_group ? &started.group : nullptr});
      server.RegisterUnary(kGetPort, kAllRoles,
                           [process, port](ServerCall& call) -> Task<Result<Message>> {
                             const std::string delay(AsString(call.request().header.span()));
                             co_await process->clock().Sleep(std::stoi(delay) * 1ms);
                             co_return Message{Buffer::FromString(std::to_string(port))};
                           });
      server.RegisterUnary(kSendLargePayload, kAllRoles, [](ServerCall&) -> Task<Result<Message>> {
        co_return Message{.payload = Buffer::FromString(std::string(1 << 20, 'x'))};
      });
      ASSERT_TRUE(server.Listen(FormatHostPort(host, port), {}));
    }
  }

  // Fails unless the server with the index `server_index` answers.
  Task<Status> CallServer(size_t client_index, size_t server_index, int delay_ms = 0,
                          std::string host = "server") {
    const auto port = static_cast<uint16_t>(kFirstPort + server_index);
    const auto reply = co_await clients_[client_index].CallUnary(
        FormatHostPort(host, port), kGetPort, {Buffer::FromString(std::to_string(delay_ms))}, 5s);
    EXPECT_EQ(reply ? AsString(reply->header.span()) : "", std::to_string(port));
    co_return DiscardValue(reply);
  }

  void CallAllConcurrently(int delay_ms) {
    std::vector<Task<Status>> calls;
    for (size_t index = 0; index < kThreadCount; ++index) {
      calls.push_back(CallServer(index, index, delay_ms));
    }
    for (const Status& status : simulator_.Run(WhenAll(std::move(calls)))) EXPECT_TRUE(status);
  }

  size_t CountAcceptedConnections(const std::string& host = "server") {
    Sleep(10ms);
    size_t count = 0;
    for (const RpcServer& server : hosts_[host].servers) count += server.connection_count();
    return count;
  }

  void Sleep(Duration duration) { simulator_.Run(client_process_.clock().Sleep(duration)); }

  Simulator simulator_;
  SimProcess& client_process_ = simulator_.AddMachine("client").AddProcess();
  std::map<std::string, SimProcess*> processes_;
  std::map<std::string, ServerProcess> hosts_;
  RpcConnectionPool pool_{client_process_.clock(), "client", kThreadCount, kMaxConnectionCount};
  std::deque<RpcClient> clients_;
  TaskGroup cleanup_;
};

TEST_F(RpcConnectionPoolTest, OneConnectionServesEveryPairOfThreads) {
  for (size_t index = 0; index < kThreadCount * kThreadCount; ++index) {
    ASSERT_TRUE(simulator_.Run(CallServer(index % kThreadCount, index / kThreadCount)));
    ASSERT_EQ(pool_.GetConnectionCount(), 1);
  }
  EXPECT_EQ(CountAcceptedConnections(), 1);
  EXPECT_TRUE(clients_[0].GetProgress("server:7001").is_connected);
  EXPECT_FALSE(clients_[0].GetProgress("server:7004").is_connected);
}

TEST_F(RpcConnectionPoolTest, ConcurrentCallsGetMoreConnectionsOnlyWhileTheyNeedThem) {
  ASSERT_TRUE(simulator_.Run(CallServer(0, 0)));
  Sleep(10ms);
  CallAllConcurrently(0);
  EXPECT_EQ(CountAcceptedConnections(), 1);

  const TimePoint start_time = client_process_.clock().Now();
  CallAllConcurrently(100);
  EXPECT_LT(client_process_.clock().Now() - start_time, 110ms);
  EXPECT_EQ(CountAcceptedConnections(), kMaxConnectionCount);

  for (size_t index = 0; index < 200; ++index) {
    ASSERT_TRUE(simulator_.Run(CallServer(index % kThreadCount, index % kThreadCount)));
    Sleep(100ms);
  }
  EXPECT_EQ(CountAcceptedConnections(), 1);
}

TEST_F(RpcConnectionPoolTest, LimitAppliesToAllThreadsTogether) {
  for (size_t index = 0; index < 8; ++index) {
    const std::string host = std::format("other-{}", index);
    StartServers(host);
    ASSERT_TRUE(simulator_.Run(CallServer(index % kThreadCount, 0, 0, host)));
    Sleep(10ms);
    EXPECT_LE(pool_.GetConnectionCount(), kMaxConnectionCount);
  }
  EXPECT_EQ(CountAcceptedConnections("other-0"), 0);
  EXPECT_EQ(CountAcceptedConnections("other-7"), 1);
}

TEST_F(RpcConnectionPoolTest, SharingStartsAboveAFewPeers) {
  RpcConnectionPool pool(client_process_.clock(), "client", kThreadCount, 1000);
  RpcClient client(client_process_, {}, {.pool = &pool});
  for (size_t index = 0; index <= RpcConnectionPool::kMaxUnsharedPeerCount; ++index) {
    EXPECT_FALSE(pool.IsSharing());
    const std::string host = std::format("other-{}", index);
    StartServers(host);
    for (const uint16_t port : {7000, 7001}) {
      ASSERT_TRUE(simulator_.Run(
          client.CallUnary(FormatHostPort(host, port), kGetPort, {Buffer::FromString("0")}, 5s)));
    }
  }
  EXPECT_TRUE(pool.IsSharing());
}

TEST_F(RpcConnectionPoolTest, ConnectionMovesAfterACancellationAtAnyTime) {
  ASSERT_TRUE(simulator_.Run(CallServer(0, 0)));
  for (Duration delay = 0us; delay < 200ms; delay = (delay * 3 / 2) + 20us) {
    {
      const ClientCall call = clients_[0].StartCall("server:7000", kSendLargePayload, {});
      Sleep(delay);
    }
    ASSERT_TRUE(simulator_.Run(CallServer(1, 2)));
    ASSERT_TRUE(simulator_.Run(CallServer(0, 0)));
  }
}

TEST_F(RpcConnectionPoolTest, RestartOfTheServerFailsNoLaterCall) {
  ASSERT_TRUE(simulator_.Run(CallServer(0, 0)));
  Sleep(10ms);
  StartServers("server");
  Sleep(10ms);
  EXPECT_TRUE(simulator_.Run(CallServer(1, 1)));

  hosts_.clear();
  Sleep(RpcConnectionPool::kSurplusTimeout);
  EXPECT_EQ(pool_.GetConnectionCount(), 0);
}

TEST_F(RpcConnectionPoolTest, ServersWithoutAGroupGetAConnectionEach) {
  StartServers("server", /*has_group=*/false);
  for (size_t index = 0; index < 2; ++index) ASSERT_TRUE(simulator_.Run(CallServer(0, index)));
  EXPECT_EQ(CountAcceptedConnections(), 2);
}

// Each thread has a server, and calls the servers of all threads in turn.
TEST(RpcConnectionPoolThreadTest, SocketsMoveBetweenEventLoops) {
  const auto main_loop = EventLoop::Create();
  RpcConnectionPool pool(main_loop->clock(), "client", kThreadCount, kMaxConnectionCount);
  ServerGroup group;
  std::array<Address, kThreadCount> addresses;
  std::latch listening(kThreadCount);
  std::atomic<size_t> running_count = kThreadCount;
  const auto run_thread = [&](size_t index) {
    const auto loop = EventLoop::Create();
    RpcServer server(*loop, {.group = &group});
    server.RegisterUnary(kGetPort, kAllRoles, [&](ServerCall&) -> Task<Result<Message>> {
      co_return Message{Buffer::FromString(addresses.at(index))};
    });
    addresses.at(index) = server.Listen("127.0.0.1:0", {}).value();
    listening.arrive_and_wait();
    RpcClient client(*loop, {}, {.max_connection_count = kMaxConnectionCount, .pool = &pool});
    for (size_t count = 0; count < 100; ++count) {
      const Address& address = addresses.at((index + count) % kThreadCount);
      const auto reply = loop->Run(client.CallUnary(address, kGetPort, {}, 30s));
      EXPECT_EQ(reply ? AsString(reply->header.span()) : std::string_view(reply.error().message),
                address);
      loop->Run(loop->clock().Sleep(1ms));
    }
    for (--running_count; running_count > 0;) loop->Run(loop->clock().Sleep(1ms));
  };
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < kThreadCount; ++index) threads.emplace_back(run_thread, index);
}

}  // namespace
}  // namespace tidepool
