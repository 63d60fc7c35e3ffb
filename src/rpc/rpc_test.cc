#include <gmock/gmock.h>

#include <algorithm>

#include "rpc/frame.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

constexpr Method kEcho{1};
constexpr Method kStreamPayloads{2};
constexpr Method kEchoUpdates{3};
constexpr size_t kPayloadSize = 256 << 10;
constexpr int kPayloadCount = 8;
constexpr const char* kAddress = "server:7000";

class RpcTest : public ::testing::Test {
 protected:
  RpcTest() { StartServer(); }

  void StartServer(RpcServerOptions options = {}) {
    server_.reset();
    server_ = std::make_unique<RpcServer>(server_process_, options);
    server_->RegisterUnary(kEcho, kAllRoles, [](ServerCall& call) -> Task<Result<Message>> {
      co_return call.request();
    });
    server_->RegisterStream(kStreamPayloads, kAllRoles, [](ServerCall& call) -> Task<Status> {
      const Message reply{.payload = Buffer::FromString(std::string(kPayloadSize, 'x'))};
      for (int index = 0; index < kPayloadCount; ++index) co_await call.Send(reply);
      co_return MakeError(ErrorCode::kNotFound, "last");
    });
    server_->RegisterStream(kEchoUpdates, kAllRoles, [](ServerCall& call) -> Task<Status> {
      call.SetUpdateHandler([&](ByteView header) { call.Notify(Buffer::Copy(header)); });
      co_await Waiter();
      co_return Status{};
    });
    ASSERT_TRUE(server_->Listen(kAddress, {}));
  }

  Result<Message> CallEcho(const std::string& text) {
    return simulator_.Run(client_.CallUnary(
        kAddress, kEcho, {Buffer::FromString(text), Buffer::FromString(text)}, 5s));
  }

  Simulator simulator_;
  SimProcess& server_process_ = simulator_.AddMachine("server", 10e6).AddProcess();
  SimProcess& client_process_ = simulator_.AddMachine("client").AddProcess();
  std::unique_ptr<RpcServer> server_;
  RpcClient client_{client_process_, {}, {.max_connection_count = 2}};
};

TEST_F(RpcTest, EchoesMessagesOfEverySize) {
  for (const size_t size : {0, 1, 4071, 4096, 100'000, 1 << 20}) {
    std::string text(size, 0);
    std::ranges::generate(text, [&] { return static_cast<char>(simulator_.random()()); });
    const auto reply = CallEcho(text);
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_EQ(AsString(reply->header.span()), text);
    EXPECT_EQ(AsString(reply->payload.span()), text);
  }
  EXPECT_EQ(CallEcho(std::string(kMaxMessagePayloadSize + 1, 0)).error().code,
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(server_->connection_count(), 1);
}

TEST_F(RpcTest, UnaryReplySpansFramesUpToItsLimit) {
  constexpr Method kGetReply{4};
  Buffer header;
  server_->RegisterUnary(kGetReply, kAllRoles, [&](ServerCall&) -> Task<Result<Message>> {
    co_return Message{header, Buffer::FromString("payload")};
  });
  const auto fetch_reply = [&] {
    return simulator_.Run(client_.CallUnary(kAddress, kGetReply, {}, 1min));
  };
  for (const size_t size : {kMaxMessageHeaderSize, (2 * kMaxMessageHeaderSize) + 1}) {
    std::string text(size, 0);
    std::ranges::generate(text, [&] { return static_cast<char>(simulator_.random()()); });
    header = Buffer::FromString(text);
    const Result<Message> reply = fetch_reply();
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_TRUE(AsString(reply->header.span()) == text);
    EXPECT_EQ(AsString(reply->payload.span()), "payload");
  }
  header = Buffer::Allocate(kMaxUnaryReplyHeaderSize + 1);
  EXPECT_THAT(fetch_reply().error().message, testing::HasSubstr("exceeds the limit of 268435456"));
}

TEST_F(RpcTest, ClientRefusesAUnaryReplyAboveItsLimit) {
  // A stream handler is not subject to the server's check of the reply size.
  constexpr Method kStreamFullFrames{4};
  server_->RegisterStream(kStreamFullFrames, kAllRoles, [](ServerCall& call) -> Task<Status> {
    const Message frame{Buffer::FromString(std::string(kMaxMessageHeaderSize, 'x'))};
    for (size_t size = 0; size <= kMaxUnaryReplyHeaderSize; size += frame.size())
      co_await call.Send(frame);
    co_return Status{};
  });
  const Result<Message> reply =
      simulator_.Run(client_.CallUnary(kAddress, kStreamFullFrames, {}, 1min));
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, testing::HasSubstr("exceeds the limit of 268435456"));
}

TEST_F(RpcTest, DeliversRepliesBeforeTheError) {
  ClientCall call = client_.StartCall(kAddress, kStreamPayloads, {});
  for (int index = 0; index < kPayloadCount; ++index) {
    EXPECT_EQ(simulator_.Run(call.Receive())->value_or(Message()).size(), kPayloadSize);
  }
  EXPECT_EQ(simulator_.Run(call.Receive()).error().code, ErrorCode::kNotFound);
}

TEST_F(RpcTest, SmallRepliesOvertakeQueuedPayloads) {
  std::vector<ClientCall> bulk_calls;
  while (bulk_calls.size() < 20)
    bulk_calls.push_back(client_.StartCall(kAddress, kStreamPayloads, {}));
  simulator_.RunFor(5ms);
  ClientCall call = client_.StartCall(kAddress, kEchoUpdates, {});
  call.SendUpdate(Buffer::FromString("update"));
  EXPECT_EQ(AsString(simulator_.Run(call.Receive())->value_or(Message()).header.span()), "update");
  EXPECT_LT(client_.GetProgress(kAddress).received_bytes, 2 * kPayloadSize);
}

TEST_F(RpcTest, PreferredPayloadSizeFollowsTheRateOfTheConnection) {
  constexpr Method kSendPreferredSizes{4};
  server_->RegisterStream(kSendPreferredSizes, kAllRoles, [](ServerCall& call) -> Task<Status> {
    const auto make_reply = [&] {
      return Message{.payload = Buffer::FromString(std::string(call.GetPreferredPayloadSize(), 0))};
    };
    for (int index = 1; index < kPayloadCount; ++index) co_await call.Send(make_reply());
    co_await call.SendLast(make_reply(), kNoDeadline);
    co_return Status{};
  });
  const auto get_last_size = [&](double rate) {
    server_process_.machine().link().uplink.set_rate(rate);
    ClientCall call = client_.StartCall(kAddress, kSendPreferredSizes, {});
    size_t size = 0;
    while (const auto reply = simulator_.Run(call.Receive()).value()) size = reply->size();
    return size;
  };
  EXPECT_EQ(get_last_size(25e6), kPayloadSize);
  EXPECT_NEAR(get_last_size(500e6), 1e6, 1e5);
  EXPECT_EQ(get_last_size(25e6), kPayloadSize);
}

TEST_F(RpcTest, OnlyTheLatestStatusWaitsForABlockedConnection) {
  constexpr Method kSendStatuses{4};
  server_->RegisterStream(kSendStatuses, kAllRoles, [&](ServerCall& call) -> Task<Status> {
    client_process_.SetPaused(true);
    TaskGroup sender;
    sender.Spawn(call.Send({.payload = Buffer::FromString(std::string(4 * kPayloadSize, 'x'))}));
    for (int index = 1; index <= 10; ++index) {
      co_await simulator_.clock().Sleep(100ms);
      call.NotifyStatus(Buffer::FromString(std::to_string(index)));
    }
    client_process_.SetPaused(false);
    co_return Status{};
  });
  ClientCall call = client_.StartCall(kAddress, kSendStatuses, {});
  EXPECT_EQ(simulator_.Run(call.Receive())->value_or(Message()).size(), 4 * kPayloadSize);
  EXPECT_EQ(AsString(simulator_.Run(call.Receive())->value_or(Message()).header.span()), "10");
}

TEST_F(RpcTest, CancelledCallStopsWritingToItsBufferAndCancelsTheHandler) {
  const Buffer target = Buffer::FromString(std::string(kPayloadSize, '.'));
  {
    const ClientCall call =
        client_.StartCall(kAddress, kStreamPayloads, {},
                          {.allocate_payload = [&](ByteView, size_t) { return Buffer(target); }});
    simulator_.RunFor(10ms);
    ASSERT_THAT(AsString(target.span()),
                ::testing::AllOf(::testing::StartsWith("x"), ::testing::EndsWith(".")));
  }
  std::ranges::fill(target.span(), std::byte{'.'});
  EXPECT_TRUE(CallEcho("the connection is still usable"));
  EXPECT_FALSE(AsString(target.span()).contains('x'));
  EXPECT_EQ(server_->call_count(), 0);
}

TEST_F(RpcTest, RecoversFromPausePartitionCorruptionAndRestart) {
  ASSERT_TRUE(CallEcho("a"));
  server_process_.SetPaused(true);
  EXPECT_EQ(CallEcho("b").error().code, ErrorCode::kDeadlineExceeded);
  server_process_.SetPaused(false);
  simulator_.network().Block("server", "*");
  EXPECT_EQ(CallEcho("c").error().code, ErrorCode::kDeadlineExceeded);
  simulator_.network().Unblock("server", "*");
  EXPECT_EQ(AsString(CallEcho("d")->header.span()), "d");
  server_process_.machine().link().corruption_probability = 1;
  EXPECT_TRUE(CallEcho("").error().IsRetryable());
  server_process_.machine().link().corruption_probability = 0;
  server_.reset();
  EXPECT_EQ(CallEcho("e").error().code, ErrorCode::kUnavailable);
  StartServer();
  EXPECT_TRUE(CallEcho("f"));
}

TEST_F(RpcTest, RefusesCallsAboveTheLimitAndWhileDraining) {
  StartServer({.max_calls_per_connection = 1});
  const ClientCall call = client_.StartCall(kAddress, kEchoUpdates, {});
  EXPECT_EQ(CallEcho("a").error().code, ErrorCode::kOverloaded);
  simulator_.Run(server_->Drain(simulator_.clock().Now() + 1s));
  EXPECT_EQ(CallEcho("a").error().code, ErrorCode::kUnavailable);
}

TEST_F(RpcTest, ClosesIdleConnectionsAboveTheLimit) {
  ClientCall active_call = client_.StartCall(kAddress, kEchoUpdates, {});
  for (int index = 0; index < 4; ++index) {
    const Address address = server_->Listen("server:0", {}).value();
    ASSERT_TRUE(simulator_.Run(client_.CallUnary(address, kEcho, {}, 1s)));
  }
  EXPECT_EQ(server_->connection_count(), 2);
  active_call.SendUpdate({});
  EXPECT_TRUE(simulator_.Run(active_call.Receive()));
}

TEST_F(RpcTest, ClosesTheConnectionOnAnOversizedFrame) {
  const auto stream = simulator_.Run(client_process_.network().Connect(kAddress, {})).value();
  FramePrefix prefix{.header_size = kMaxMessageHeaderSize + 1};
  const MutableByteView bytes = std::as_writable_bytes(std::span(&prefix, 1));
  ASSERT_TRUE(simulator_.Run(stream->Write(bytes)));
  EXPECT_EQ(simulator_.Run(stream->ReadSome(bytes)).value(), 0);
}

}  // namespace
}  // namespace tidepool
