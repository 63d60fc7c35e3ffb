#include "snapshot/part/piece_fetcher.h"

#include <gmock/gmock.h>

#include "read/protocol.h"
#include "rpc/rpc_server.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

constexpr std::string_view kContent = "content";

// Reads a piece from its only holder, which takes 100 ms for each read.
class PieceFetcherTest : public ::testing::Test {
 protected:
  PieceFetcherTest() {
    members_.members.push_back({.name = "holder"});
    members_.members.back().addresses.Append("holder:7500");
    StartServer();
  }

  void StartServer() {
    server_.emplace(holder_);
    server_->RegisterUnary(kProbeMethod, kAllRoles,
                           [](ServerCall&) -> Task<Result<Message>> { co_return Message(); });
    server_->RegisterUnary(kReadPieceMethod, kAllRoles,
                           [this](ServerCall&) -> Task<Result<Message>> {
                             co_await holder_.clock().Sleep(100ms);
                             co_return make_reply(read_count++).transform([](auto content) {
                               return Message{.payload = Buffer::Copy(AsBytes(content))};
                             });
                           });
    EXPECT_TRUE(server_->Listen("holder:7500", {}));
  }

  // Closes the connection during the first read, and refuses new ones for `duration`.
  void ScheduleOutage(Duration duration) {
    outage_.Spawn([this, duration]() -> Task<> {
      co_await simulator.clock().Sleep(50ms);
      server_.reset();
      co_await simulator.clock().Sleep(duration);
      StartServer();
    });
  }

  Status FetchPiece() {
    const wire::PartLocationT location{.holders = {{.host = "holder", .pieces = 1}}};
    const auto verify = [](ByteView bytes) -> Status {
      if (std::ranges::equal(bytes, AsBytes(kContent))) return {};
      return MakeError(ErrorCode::kChecksumMismatch, "the content differs");
    };
    return DiscardValue(simulator.Run(fetcher_.Fetch(
        {.dataset = "model", .location = location, .length = kContent.size(), .verify = verify})));
  }

  Simulator simulator{1};
  size_t read_count = 0;
  std::function<Result<std::string_view>(size_t index)> make_reply = [](size_t) {
    return kContent;
  };

 private:
  SimProcess& holder_ = simulator.AddMachine("holder").AddProcess();
  SimProcess& reader_ = simulator.AddMachine("reader").AddProcess();
  MemberList members_;
  std::optional<RpcServer> server_;
  RpcClient rpc_{reader_, {}};
  PieceFetcher fetcher_{reader_.clock(), rpc_, {.get_members = [this] { return &members_; }}};
  TaskGroup outage_;
};

TEST_F(PieceFetcherTest, ReconnectsAfterAReset) {
  ScheduleOutage(0s);
  EXPECT_TRUE(FetchPiece());
}

TEST_F(PieceFetcherTest, WaitsForAHolderThatRefusesConnections) {
  ScheduleOutage(9s);
  EXPECT_TRUE(FetchPiece());
}

TEST_F(PieceFetcherTest, FailsOnceTheHolderIsUnreachableForTheLossTimeout) {
  ScheduleOutage(11s);
  EXPECT_EQ(GetErrorCode(FetchPiece()), ErrorCode::kUnavailable);
}

TEST_F(PieceFetcherTest, RepeatsAReadThatIsDamagedOnce) {
  make_reply = [](size_t index) { return index == 0 ? std::string_view("damaged") : kContent; };
  EXPECT_TRUE(FetchPiece());
}

TEST_F(PieceFetcherTest, FailsIfEveryReadIsDamaged) {
  make_reply = [](size_t) { return std::string_view("damaged"); };
  EXPECT_EQ(GetErrorCode(FetchPiece()), ErrorCode::kUnavailable);
}

TEST_F(PieceFetcherTest, FailsAtOnceIfTheHolderLacksThePiece) {
  make_reply = [](size_t) { return MakeError(ErrorCode::kNotFound, "no such piece"); };
  EXPECT_EQ(GetErrorCode(FetchPiece()), ErrorCode::kUnavailable);
  EXPECT_EQ(read_count, 1);
}

TEST_F(PieceFetcherTest, DoesNotReportAnOverloadAsALoss) {
  make_reply = [](size_t) { return MakeError(ErrorCode::kOverloaded, "too many calls"); };
  EXPECT_EQ(GetErrorCode(FetchPiece()), ErrorCode::kOverloaded);
}

}  // namespace
}  // namespace tidepool
