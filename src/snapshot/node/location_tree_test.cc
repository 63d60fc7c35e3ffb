#include "snapshot/node/location_tree.h"

#include <gtest/gtest.h>

#include <deque>
#include <format>
#include <optional>

#include "read/protocol.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

constexpr size_t kHostCount = 300;
constexpr uint32_t kRankCount = 2400;  // Three pages.

class LocationTreeTest : public ::testing::Test {
 protected:
  struct Host {
    Host(SimMachine& machine, LocationTree::LocateFunction locate)
        : process(machine.AddProcess()),
          tree(process.clock(), rpc, machine.name(), std::move(locate)) {
      server.RegisterUnary(kProbeMethod, kAllRoles,
                           [](ServerCall&) -> Task<Result<Message>> { co_return Message(); });
      tree.RegisterMethods(server);
    }

    SimProcess& process;
    RpcClient rpc{process, {}};
    LocationTree tree;
    RpcServer server{process};
  };

  LocationTreeTest() {
    const auto list = std::make_shared<MemberList>();
    for (size_t index = 0; index < kHostCount; ++index) {
      const std::string name = FormatHost(index);
      Host& host = hosts.emplace_back(simulator.AddMachine(name),
                                      std::bind_front(&LocationTreeTest::LocateAtService, this));
      list->members.push_back(
          {.name = name, .addresses = {host.server.Listen(name + ":7500", {}).value()}});
      host.tree.SetMembers(list);
    }
  }

  static std::string FormatHost(size_t index) { return std::format("host-{:03}", index); }

  // The root hash is the reader's nonce, so that each attempt's answers differ.
  Task<Result<wire::PartLocationsT>> LocateAtService(wire::LocatePartsRequestT request) {
    ++service_request_count;
    wire::PartLocationsT locations;
    for (const uint32_t rank : request.ranks) {
      locations.parts.push_back({.rank = rank, .layout = {request.reader_nonce, 0, 0, 1}});
      if (rank != lost_rank)
        locations.parts.back().holders.push_back({.host = FormatHost(rank / 8)});
    }
    co_return locations;
  }

  Task<Status> CheckLocation(size_t host, uint32_t rank, uint64_t nonce) {
    const wire::LocatePartsRequestT request{
        .ranks = {rank}, .shared_rank_count = kRankCount, .reader_nonce = nonce};
    co_return (co_await hosts[host].tree.LocateParts(request))
        .transform([&](const auto& locations) {
          EXPECT_EQ(locations.parts.at(0).holders.at(0).host, FormatHost(rank / 8));
          EXPECT_EQ(locations.parts.at(0).layout.root_hash(), nonce);
        });
  }

  // Each host from `first_host` on locates 8 parts. Returns the duration.
  Duration LocateOnAllHosts(uint64_t nonce, size_t first_host = 0) {
    const TimePoint start_time = simulator.clock().Now();
    const auto locate = [&](size_t index) {
      const size_t host = first_host + (index / 8);
      return CheckLocation(host, (index % 8 * kHostCount) + host, nonce);
    };
    const size_t count = 8 * (kHostCount - first_host);
    EXPECT_TRUE(simulator.Run(ForEachConcurrently(count, count, locate)));
    return simulator.clock().Now() - start_time;
  }

  Simulator simulator{1};
  size_t service_request_count = 0;
  std::optional<uint32_t> lost_rank;
  std::deque<Host> hosts;
};

TEST_F(LocationTreeTest, AsksTheServiceOnceForEachPageAndAttempt) {
  EXPECT_LT(LocateOnAllHosts(1), 100ms);
  EXPECT_EQ(service_request_count, 3);
  LocateOnAllHosts(2);
  EXPECT_EQ(service_request_count, 6);
}

TEST_F(LocationTreeTest, BypassesASilentRootAndASilentInnerNode) {
  for (const size_t index : {0, 1}) simulator.network().Block("*", FormatHost(index));
  EXPECT_LT(LocateOnAllHosts(1, /*first_host=*/2), 700ms);
  EXPECT_LE(service_request_count, 2 + 15 + 16);
}

TEST_F(LocationTreeTest, LeavesALostOrUnsharedPartToTheService) {
  lost_rank = 5;
  EXPECT_FALSE(simulator.Run(CheckLocation(40, 5, 1)));
  EXPECT_TRUE(simulator.Run(CheckLocation(40, 6, 1)));
  EXPECT_FALSE(simulator.Run(hosts[40].tree.LocateParts({.ranks = {6}})));
}

}  // namespace
}  // namespace tidepool
