#include "sim/simulator.h"

#include <gmock/gmock.h>

#include <set>

#include "io/serve.h"

namespace tidepool {
namespace {

using ::testing::ElementsAre;

// Writes a file, syncs as requested, cuts the power, and returns the outcomes over 64 seeds.
std::set<std::string> CollectPowerLossOutcomes(bool sync_file, bool sync_directory) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 64; ++seed) {
    Simulator simulator(seed);
    SimMachine& machine = simulator.AddMachine("host");
    Disk& disk = machine.AddProcess().disk();
    auto file = simulator.Run(disk.Open("/file", {.create = true}));
    EXPECT_TRUE(simulator.Run(file.value()->WriteAt(0, Buffer::FromString("data"))));
    EXPECT_TRUE(!sync_file || simulator.Run(file.value()->Sync()));
    EXPECT_TRUE(!sync_directory || simulator.Run(disk.SyncDirectory("/")));
    machine.file_system().LosePower(simulator.random());
    file = simulator.Run(disk.Open("/file", {}));
    if (!file) {
      outcomes.insert("missing");
      continue;
    }
    const Buffer buffer = Buffer::Allocate(4);
    const size_t size = simulator.Run((*file)->ReadAt(0, buffer)).value();
    outcomes.insert(AsString(buffer.span().first(size)) == "data" ? "intact" : "damaged");
  }
  return outcomes;
}

TEST(SimulatorTest, OnlySyncedStateSurvivesEveryPowerLoss) {
  EXPECT_THAT(CollectPowerLossOutcomes(true, true), ElementsAre("intact"));
  EXPECT_THAT(CollectPowerLossOutcomes(true, false), ElementsAre("intact", "missing"));
  EXPECT_THAT(CollectPowerLossOutcomes(false, true), ElementsAre("damaged", "intact"));
}

TEST(SimulatorTest, ConnectionsShareALinkEqually) {
  constexpr size_t kSize = 10'000'000;
  Simulator simulator;
  SimProcess& server = simulator.AddMachine("server", kSize).AddProcess();
  const Buffer bytes = Buffer::FromString(std::string(kSize, 'x'));
  TaskGroup tasks;
  tasks.Spawn(ServeConnections(
      server.clock(), server.network().Listen("server:1", {}).value(), 8,
      [&](Stream& stream) -> Task<> { EXPECT_TRUE(co_await stream.Write(bytes.span())); }));
  const TimePoint start = simulator.clock().Now();
  auto measure_download = [&](SimProcess& client) -> Task<double> {
    const auto stream = (co_await client.network().Connect("server:1", {})).value();
    EXPECT_TRUE(co_await stream->ReadExactly(bytes.span()));
    co_return ToSeconds(client.clock().Now() - start);
  };
  std::vector<Task<double>> downloads;
  downloads.push_back(measure_download(simulator.AddMachine("a", kSize).AddProcess()));
  downloads.push_back(measure_download(simulator.AddMachine("b", kSize).AddProcess()));
  EXPECT_THAT(simulator.Run(WhenAll(std::move(downloads))),
              ::testing::Each(::testing::DoubleNear(2, 0.02)));
}

TEST(SimulatorTest, AServerRunsAcceptedConnectionsBeforeItAcceptsMore) {
  constexpr int kClientCount = 50;
  Simulator simulator;
  SimProcess& server = simulator.AddMachine("server").AddProcess();
  SimProcess& client = simulator.AddMachine("client").AddProcess();
  auto listener = server.network().Listen("server:1", {}).value();
  std::vector<std::unique_ptr<Stream>> streams(kClientCount);
  for (auto& stream : streams)
    stream = simulator.Run(client.network().Connect("server:1", {})).value();
  const Counter& accepted_count = GetConnectionCounters().accepted_count;
  const uint64_t initial_count = accepted_count.value();
  uint64_t served_count = 0;
  TaskGroup tasks;
  tasks.Spawn(ServeConnections(server.clock(), std::move(listener), 1024, [&](Stream&) -> Task<> {
    EXPECT_EQ(accepted_count.value() - initial_count, ++served_count);
    co_await Waiter();
  }));
  simulator.RunFor(1ms);
  EXPECT_EQ(served_count, kClientCount);
}

}  // namespace
}  // namespace tidepool
