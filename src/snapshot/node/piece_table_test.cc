#include "snapshot/node/piece_table.h"

#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "format/test_content.h"
#include "read/protocol.h"
#include "sim/simulator.h"
#include "snapshot/node/snapshot_memory.h"
#include "snapshot/part/piece_fetcher.h"

namespace tidepool {
namespace {

constexpr size_t kChunkCount = 8;

// Reads one piece from the tables of two nodes.
class PieceReadTest : public ::testing::Test {
 protected:
  struct Holder {
    explicit Holder(SimMachine& machine) : server(machine.AddProcess()) {
      server.RegisterUnary(kProbeMethod, kAllRoles,
                           [](ServerCall&) -> Task<Result<Message>> { co_return Message(); });
      table.RegisterMethods(server);
    }

    PieceTable table;
    std::shared_ptr<void> entry;
    RpcServer server;
  };

  // `link_rate` is in bytes per second.
  void AddHolder(const std::string& name, double link_rate) {
    Holder& holder = holders.emplace_back(simulator.AddMachine(name, link_rate));
    holder.entry = holder.table.AddPiece({.dataset = "model"}, Buffer::FromString(content));
    members.members.push_back(
        {.name = name, .addresses = {holder.server.Listen(name + ":7500", {}).value()}});
    location.holders.push_back({.host = name, .pieces = 1});
  }

  // Returns the duration.
  Duration ReadPiece() {
    const TimePoint start_time = simulator.clock().Now();
    const auto read_chunk = [&](size_t index) -> Task<Status> {
      const PieceRead read{.dataset = "model",
                           .location = location,
                           .offset = index * kChunkSize,
                           .length = kChunkSize};
      co_return (co_await fetcher.Fetch(read)).transform([&](const Buffer& bytes) {
        EXPECT_TRUE(AsString(bytes.span()) == content.substr(read.offset, kChunkSize));
      });
    };
    EXPECT_TRUE(simulator.Run(ForEachConcurrently(kChunkCount, kChunkCount, read_chunk)));
    return simulator.clock().Now() - start_time;
  }

  Simulator simulator{1};
  const std::string content = GenerateContent(kChunkCount * kChunkSize, 1);
  std::deque<Holder> holders;
  MemberList members;
  wire::PartLocationT location;
  SimProcess& reader = simulator.AddMachine("reader").AddProcess();
  RpcClient rpc{reader, {}};
  PieceFetcher fetcher{reader.clock(), rpc, {.get_members = [this] { return &members; }}};
};

TEST_F(PieceReadTest, LeavesAHolderThatIsSlowButNeverSilent) {
  AddHolder("host-0", 200e3);
  AddHolder("host-1", 1e9);
  EXPECT_LT(ReadPiece(), 2500ms);
  EXPECT_LT(ReadPiece(), 100ms);
}

TEST_F(PieceReadTest, FinishesIfAllHoldersAreSlow) {
  AddHolder("host-0", 200e3);
  AddHolder("host-1", 300e3);
  EXPECT_LT(ReadPiece(), 25s);  // Both links together need 17 s.
}

TEST_F(PieceReadTest, ServesAPieceOnlyWhileItsEntryExists) {
  AddHolder("host-0", 1e9);
  Holder& holder = holders.front();
  EXPECT_TRUE(holder.table.ReadPiece({.dataset = "model", .length = 1}));
  EXPECT_EQ(GetErrorCode(holder.table.ReadPiece(
                {.dataset = "model", .offset = content.size(), .length = 1})),
            ErrorCode::kOutOfRange);
  EXPECT_EQ(GetErrorCode(holder.table.ReadPiece({.dataset = "other"})), ErrorCode::kNotFound);
  holder.entry = nullptr;
  EXPECT_EQ(GetErrorCode(holder.table.ReadPiece({.dataset = "model"})), ErrorCode::kNotFound);
}

TEST(PieceTableTest, ABufferIsNotReusedWhileAnotherThreadServesIt) {
  Simulator simulator(1);
  const auto memory =
      std::make_shared<SnapshotMemory>(simulator.AddMachine("host").AddProcess(), 16 * kChunkSize);
  PieceTable table;
  std::jthread server([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Result<Buffer> bytes = table.ReadPiece({.length = kBlockSize});
      if (!bytes) continue;
      EXPECT_EQ(std::ranges::count(bytes->span(), *bytes->data()), kBlockSize);
    }
  });
  std::shared_ptr<void> entry;
  for (int count = 0; count < 2000; ++count) {
    const Buffer bytes = simulator.Run(memory->AllocateReplica(kBlockSize)).value();
    std::ranges::fill(bytes.span(), static_cast<std::byte>(count));
    entry = table.AddPiece({}, bytes);
  }
  server = {};
  entry = nullptr;
  memory->FreeUnusedBuffers(0s);
  EXPECT_EQ(memory->used_bytes(), 0);
}

}  // namespace
}  // namespace tidepool
