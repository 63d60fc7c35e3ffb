#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

#include "base/random.h"
#include "io/event_loop.h"
#include "io/serve.h"
#include "rpc/frame.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace tidepool {
namespace {

constexpr Method kEcho{1};
constexpr size_t kMinUnencryptedSize = 128 << 10;

// An RpcClient calls an RpcServer with mutual TLS, through a relay that records the bytes.
class UnencryptedPayloadTest : public ::testing::Test {
 protected:
  UnencryptedPayloadTest() {
    std::filesystem::create_directory(directory_);
    const std::string command = std::format(
        "cd {} && openssl req -x509 -newkey ed25519 -noenc -quiet -subj /CN=test/OU=node "
        "-keyout key -out crt",
        directory_);
    EXPECT_EQ(std::system(command.c_str()), 0);  // NOLINT(bugprone-command-processor)
    server_.RegisterUnary(kEcho, kAllRoles, [](ServerCall& call) -> Task<Result<Message>> {
      co_return call.request();
    });
  }
  ~UnencryptedPayloadTest() override { std::filesystem::remove_all(directory_); }

  Security LoadCredentials(bool encrypt_payloads) {
    return LoadSecurity({.ca_file = directory_ + "/crt",
                         .certificate_file = directory_ + "/crt",
                         .key_file = directory_ + "/key",
                         .encrypt_payloads = encrypt_payloads})
        .value();
  }

  static Task<bool> RelayBytes(Stream& input, Stream& output, std::string& recording) {
    const Buffer buffer = Buffer::Allocate(50'000);
    while (const size_t size = (co_await input.ReadSome(buffer.span())).value_or(0)) {
      recording += AsString(buffer.span().first(size));
      if (!co_await output.Write(buffer.span().first(size))) break;
    }
    co_return true;
  }

  void Connect(bool client_encrypts, bool server_encrypts) {
    server_address_ =
        server_.Listen("127.0.0.1:0", {.security = LoadCredentials(server_encrypts)}).value();
    auto listener = loop_->network().Listen("127.0.0.1:0", {}).value();
    relay_address_ = listener->address();
    relays_.Spawn(
        ServeConnections(loop_->clock(), std::move(listener), 16, [this](Stream& client) -> Task<> {
          const auto server = (co_await loop_->network().Connect(server_address_, {})).value();
          co_await WhenAny(RelayBytes(client, *server, sent_bytes_),
                           RelayBytes(*server, client, received_bytes_));
        }));
    client_ = std::make_unique<RpcClient>(*loop_, LoadCredentials(client_encrypts));
    ASSERT_TRUE(loop_->Run(CheckEcho(MakeText(32), "")));
  }

  std::string MakeText(size_t size) {
    std::string text(size, 0);
    std::ranges::generate(text, [&] { return static_cast<char>(random_()); });
    return text;
  }

  Task<bool> CheckEcho(std::string header, std::string payload) {
    const auto reply = co_await client_->CallUnary(
        relay_address_, kEcho, {Buffer::FromString(header), Buffer::FromString(payload)}, 30s);
    co_return reply&& AsString(reply->header.span()) == header&& AsString(reply->payload.span()) ==
        payload;
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::string directory_ = ::testing::TempDir() + GenerateId(loop_->random());
  Random random_{1};
  RpcServer server_{*loop_};
  Address server_address_;
  Address relay_address_;
  std::string sent_bytes_;
  std::string received_bytes_;
  std::unique_ptr<RpcClient> client_;
  TaskGroup relays_;
};

TEST_F(UnencryptedPayloadTest, OnlyLargePayloadsBypassTlsAndOnlyIfBothEndsConsent) {
  for (const bool client_encrypts : {true, false}) {
    for (const bool server_encrypts : {true, false}) {
      Connect(client_encrypts, server_encrypts);
      for (const size_t size : {kMinUnencryptedSize - 1, kMinUnencryptedSize}) {
        const std::string header = MakeText(32);
        const std::string payload = MakeText(size);
        ASSERT_TRUE(loop_->Run(CheckEcho(header, payload)));
        const bool is_readable =
            !client_encrypts && !server_encrypts && size == kMinUnencryptedSize;
        for (const std::string* bytes : {&sent_bytes_, &received_bytes_}) {
          EXPECT_FALSE(bytes->contains(header));
          EXPECT_EQ(bytes->contains(payload.substr(0, 32)), is_readable);
        }
      }
    }
  }
}

TEST_F(UnencryptedPayloadTest, ConcurrentAndCancelledCallsOfMixedSizesKeepTheStreamIntact) {
  Connect(/*client_encrypts=*/false, /*server_encrypts=*/false);
  constexpr std::array<size_t, 8> kSizes = {0, 4072, 4096, 16384, 20480, 131072, 131073, 300000};
  for (int round = 0; round < 20; ++round) {
    TaskGroup cancelled;
    std::vector<Task<bool>> calls;
    for (int index = 0; index < 8; ++index) {
      calls.push_back(
          CheckEcho(MakeText(kSizes.at(random_() % 5)), MakeText(kSizes.at(random_() % 8))));
    }
    cancelled.Spawn([&]() -> Task<> { co_await CheckEcho("", std::string(1 << 20, 'x')); });
    cancelled.Spawn([&]() -> Task<> {
      for (int turn = 0; turn < 2 * round; ++turn) co_await loop_->clock().Sleep(0s);
      cancelled.CancelAll();
    });
    for (const bool is_intact : loop_->Run(WhenAll(std::move(calls)))) EXPECT_TRUE(is_intact);
  }
  EXPECT_EQ(server_.connection_count(), 1);
}

TEST_F(UnencryptedPayloadTest, ServerWithoutConsentClosesTheConnection) {
  Connect(/*client_encrypts=*/false, /*server_encrypts=*/true);
  const auto stream =
      loop_->Run(loop_->network().Connect(server_address_, LoadCredentials(false))).value();
  FramePrefix prefix{.code = static_cast<uint16_t>(std::to_underlying(kEcho) | kUnencryptedPayload),
                     .call_id = 1};
  prefix.checksum = ComputeFrameChecksum(prefix, {});
  ASSERT_TRUE(loop_->Run(stream->Write(std::as_bytes(std::span(&prefix, 1)))));
  std::byte reply{};
  EXPECT_EQ(loop_->Run(stream->ReadSome({&reply, 1})).value_or(0), 0);
}

}  // namespace
}  // namespace tidepool
