#include "node/source_monitor.h"

#include <gtest/gtest.h>

#include <list>
#include <set>

#include "sim/simulator.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

TEST(SourceMonitorTest, NodesThatStartTogetherSpreadTheirChecks) {
  constexpr size_t kNodeCount = 4096;
  Simulator simulator;
  SimMachine& machine = simulator.AddMachine("source");
  const SourceConfig config{.directory = "/source"};
  const SourceIdentity identity{"cluster", 1, "stamp"};
  std::list<SourceMonitor> monitors;
  for (size_t index = 0; index < kNodeCount; ++index) {
    SimProcess& process = machine.AddProcess();
    monitors.emplace_back(process, config, OpenSourceStore(process, config).value());
    monitors.back().SetNodeCount(kNodeCount);
  }
  TaskGroup heartbeats;
  heartbeats.Spawn([&]() -> Task<> {
    while (true) {
      co_await simulator.clock().Sleep(500ms);
      for (SourceMonitor& monitor : monitors) {
        if (monitor.needs_identity()) monitor.SetIdentity(identity);
      }
    }
  });
  const auto count_failures = [&] {
    return std::ranges::count_if(monitors, [](const auto& each) { return !each.last_check(); });
  };

  simulator.RunFor(10s);
  EXPECT_GT(count_failures(), 100);
  EXPECT_LT(count_failures(), 300);
  simulator.RunFor(200s);
  EXPECT_EQ(count_failures(), kNodeCount);

  const auto source = OpenSourceStore(machine.AddProcess(), config).value();
  ASSERT_TRUE(simulator.Run(source->Put(GetEndpointKey(0, identity.stamp), {}, {})));
  simulator.RunFor(210s);
  EXPECT_EQ(count_failures(), 0);
}

TEST(SourceMonitorTest, NodeContactsOneEndpoint) {
  Simulator simulator;
  SourceConfig config;
  TaskGroup tasks;
  std::set<Address> contacted_addresses;
  for (size_t index = 0; index < 8; ++index) {
    const std::string name = std::format("source-{}", index);
    config.endpoints.push_back(name + ":7400");
    Network& network = simulator.AddMachine(name).AddProcess().network();
    tasks.Spawn([&, address = config.endpoints.back(),
                 listener = network.Listen(config.endpoints.back(), {}).value()]() -> Task<> {
      std::ignore = co_await listener->Accept();
      contacted_addresses.insert(address);
    });
  }
  SimProcess& process = simulator.AddMachine("host").AddProcess();
  SourceMonitor monitor(process, config, OpenSourceStore(process, config).value());
  for (int count = 0; count < 300; ++count) {
    simulator.RunFor(1s);
    if (monitor.needs_identity()) monitor.SetIdentity({"cluster", 8, "stamp"});
  }
  EXPECT_FALSE(monitor.last_check());
  EXPECT_EQ(contacted_addresses.size(), 1);
}

}  // namespace
}  // namespace tidepool
