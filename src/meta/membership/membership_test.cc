#include <gtest/gtest-spi.h>

#include "control/member_cache.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;

class MembershipTest : public ClusterTest {
 protected:
  MembershipTest() { simulator.RunFor(3s); }

  // Returns the list that host "a" has, with unavailable members in parentheses.
  [[nodiscard]] std::vector<std::string> DescribeMembers() const {
    std::vector<std::string> names;
    for (const Member& member : observer.agent->GetMembers()->members) {
      names.push_back(member.is_available ? member.name : std::format("({})", member.name));
    }
    return names;
  }

  std::vector<Host*> AddHosts(size_t count) {
    std::vector<Host*> hosts;
    while (hosts.size() < count) hosts.push_back(&AddHost(std::format("host-{}", hosts.size())));
    simulator.RunFor(3s);
    return hosts;
  }

  Host& observer = AddHost("a");
  Host& other = AddHost("b");
};

TEST_F(MembershipTest, AbsentHostKeepsItsPositionUntilTheMemberTimeout) {
  EXPECT_THAT(DescribeMembers(), ElementsAre("a", "b"));
  other.StopNode();
  simulator.RunFor(3s);
  EXPECT_THAT(DescribeMembers(), ElementsAre("a", "b"));
  simulator.RunFor(config.member_timeout);
  EXPECT_THAT(DescribeMembers(), ElementsAre("a", "(b)"));
  simulator.RunFor(10s);
  EXPECT_THAT(DescribeMembers(), ElementsAre("a"));
  StartNode(other);
  simulator.RunFor(1s);
  EXPECT_THAT(DescribeMembers(), ElementsAre("a", "b"));
}

TEST_F(MembershipTest, ClientGetsTheListFromItsNodeWhileThatRuns) {
  MetaClient& reader = AddReader(other, 100);
  simulator.network().Block("b", "*");
  EXPECT_EQ(Require(reader.GetMembers())->members.size(), 2);
  observer.StopNode();
  EXPECT_EQ(Require(AddReader(observer, 100).GetMembers())->members.size(), 2);
}

TEST_F(MembershipTest, LeavingHostBecomesUnavailableAtOnce) {
  Run(other.agent->Leave());
  simulator.RunFor(500ms);
  EXPECT_THAT(DescribeMembers(), ElementsAre("a", "(b)"));
}

TEST_F(MembershipTest, StatusIncludesAHostThatAnotherMetadataNodeJustListed) {
  for (size_t count = 3; count < 8; ++count) {
    const std::string name = std::format("host-{}", count);
    simulator.network().Block(name, "meta-0");
    const Host& host = AddHost(name);
    while (host.agent->GetMembers()->members.size() < count) simulator.RunFor(10ms);
    EXPECT_EQ(Require(first.GetClusterStatus()).nodes.size(), count);
  }
}

TEST_F(MembershipTest, RemovalReachesAHostThroughRestartedMetadataNodes) {
  AddHost("c");
  other.StopNode();
  simulator.RunFor(config.member_timeout);
  observer.StopNode();
  simulator.RunFor(20s);
  StartMeta(0);
  StartMeta(1);
  StartNode(observer);
  simulator.RunFor(2s);
  EXPECT_THAT(DescribeMembers(), ElementsAre("a", "c"));
}

TEST_F(MembershipTest, SteadyStateAndMetadataFaultsWriteNothing) {
  const Revision revision = etcd.data.revision;
  simulator.RunFor(1min);
  metas[0].process.SetPaused(true);
  simulator.RunFor(1min);
  metas[0].process.SetPaused(false);
  simulator.network().Block("*", "meta-1");
  simulator.RunFor(1min);
  simulator.network().Unblock("*", "meta-1");
  StartMeta(0);
  simulator.RunFor(1min);
  EXPECT_EQ(etcd.data.revision, revision);
}

TEST_F(MembershipTest, PartialPartitionRarelyChangesTheList) {
  const uint64_t number = observer.agent->GetMembers()->number;
  simulator.network().Block("b", "meta-0");
  simulator.RunFor(20min);
  EXPECT_THAT(DescribeMembers(), ElementsAre("a", "b"));
  EXPECT_LE(observer.agent->GetMembers()->number, number + 20);
}

TEST_F(MembershipTest, MassRestartTransfersNoMemberList) {
  const std::vector<Host*> hosts = AddHosts(300);
  const Revision revision = etcd.data.revision;
  const SimLink& link = hosts.back()->process.machine().link();
  const uint64_t join_bytes = link.received_bytes;

  for (Host* host : hosts) StartNode(*host);
  simulator.RunFor(3s);
  for (const Host* host : hosts) EXPECT_EQ(host->agent->GetMembers()->members.size(), 302);
  EXPECT_EQ(etcd.data.revision, revision);
  EXPECT_LT(link.received_bytes - join_bytes, join_bytes / 10);
}

TEST_F(MembershipTest, MassRestartAfterAnAbsenceTransfersOnlyAvailability) {
  std::vector<Host*> hosts = AddHosts(300);
  const SimLink& link = observer.process.machine().link();
  const uint64_t join_bytes = link.received_bytes;

  for (Host* host : hosts) host->StopNode();
  simulator.RunFor(config.absence_timeout + 2s);
  EXPECT_THAT(DescribeMembers(), testing::Contains(testing::StartsWith("(")).Times(300));
  hosts.erase(hosts.begin() + 123);
  for (Host* host : hosts) StartNode(*host);
  simulator.RunFor(2s);
  EXPECT_THAT(DescribeMembers(), testing::Contains(testing::StartsWith("(")).Times(1));
  EXPECT_THAT(DescribeMembers(), testing::Contains("(host-123)"));
  EXPECT_EQ(hosts.back()->agent->GetMembers()->members, observer.agent->GetMembers()->members);
  EXPECT_LT(link.received_bytes - join_bytes, join_bytes / 4);
}

// Adds members that send heartbeats over one connection to each metadata node, and hold no list.
class LargeMembershipTest : public MembershipTest {
 protected:
  [[nodiscard]] Member MakeMember(size_t index) const {
    Member member{.name = std::format("gpu-{:05}", index), .rack = "rack"};
    for (size_t thread = 0; thread < 32; ++thread) {
      member.addresses.Append(
          std::format("{:x<{}}:{}", member.name, host_size, 7500 + (thread * port_stride)));
    }
    return member;
  }

  // With `is_compact` false, the members have the protocol of 1f1213b.
  void AddMembers(size_t count, bool is_compact = true) {
    for (size_t index = 0; index < count; ++index) {
      if (index % 4096 == 0) connections.emplace_back(process, Security{});
      const Member member = MakeMember(member_tasks.size());
      TaskGroup& tasks = member_tasks.emplace_back();
      for (const Address& address : addresses)
        tasks.Spawn(SendHeartbeats(connections.back(), address, member, is_compact));
    }
    for (int step = 0; step < 120 && CountMembers(observer) < member_tasks.size() + 2; ++step)
      simulator.RunFor(500ms);
    ASSERT_EQ(CountMembers(observer), member_tasks.size() + 2);
  }

  Task<> SendHeartbeats(RpcClient& rpc, Address address, Member member, bool is_compact) {
    wire::HeartbeatT heartbeat{.member = SerializeToString(EncodeMember(member, is_compact))};
    while (true) {
      const auto reply = DecodeReply<wire::HeartbeatReplyT>(co_await rpc.CallUnary(
          address, kHeartbeat.GetId(), {Serialize(heartbeat)}, is_compact ? 1min : 3s));
      ++(reply ? reply_count : failure_count);
      heartbeat.member_list_number = reply ? reply->member_list_number : 0;
      if (reply && is_compact) heartbeat.interval_ms = reply->interval_ms;
      co_await process.clock().Sleep(100ms);
    }
  }

  static size_t CountMembers(const Host& host) { return host.agent->GetMembers()->members.size(); }

  template <typename Request, typename Reply>
  Result<Message> CallMetadataNode(ControlMethod<Request, Reply> method, Request request) {
    return Run(
        connections.back().CallUnary(addresses[0], method.GetId(), {Serialize(request)}, 1min));
  }

  SimProcess& process = simulator.AddMachine("members").AddProcess();
  std::list<RpcClient> connections;
  size_t port_stride = 1;
  size_t host_size = 24;
  size_t reply_count = 0;
  size_t failure_count = 0;
  std::list<TaskGroup> member_tasks;
};

TEST_F(LargeMembershipTest, HostJoinsAListThatExceedsAFrame) {
  // Ports that are not consecutive form no ranges.
  constexpr size_t kMemberCount = 2'100;
  port_stride = 2;
  host_size = 250;
  AddMembers(kMemberCount);
  Host& host = AddHost("c");
  simulator.RunFor(3s);
  EXPECT_THAT(host.agent->CheckJoined(), IsOk());
  EXPECT_EQ(Require(AddReader(host, 100).GetMembers())->members.back(),
            MakeMember(kMemberCount - 1));
  EXPECT_EQ(Require(client.GetClusterStatus()).nodes.size(), kMemberCount + 3);
  EXPECT_GT(CallMetadataNode(kGetMembers, {.is_compact = true})->size(), kMaxMessageHeaderSize);
  EXPECT_THAT(CallMetadataNode(kGetMembers, {}).error().message, testing::EndsWith("upgrade it"));
  EXPECT_THAT(CallMetadataNode(kGetClusterStatus, {}).error().message,
              testing::EndsWith("upgrade it"));
}

TEST_F(LargeMembershipTest, SlowOpenNeitherRepeatsNorBypassesItsNode) {
  Publish("a");
  AddMembers(3000);
  Host& host = AddHost("c");
  simulator.RunFor(5s);
  for (MetaNode& node : metas) node.breakpoint.Arm(0);
  const auto open = Start(AddReader(host, 100).Open({kDataset}));
  simulator.RunFor(65s);  // Twice the client's retry_timeout.
  for (MetaNode& node : metas) node.breakpoint.Resume();
  const Result<ReadPlan> plan = Await(open);
  ASSERT_THAT(plan, IsOk());
  EXPECT_EQ(plan->node_name, "c");
  EXPECT_THAT(plan->pin, testing::EndsWith("-1.0"));  // The first holder of the first request.
}

TEST_F(LargeMembershipTest, RequestFailsIfTheSourceDirectoryHangs) {
  Publish("a");
  AddMembers(2200);
  source_machine.file_system().conditions().latency = 10h;
  const auto open = Start(client.Open({kDataset}));
  const auto deletion = Start(client.DeleteVersion(kDataset, 1));
  simulator.RunFor((2 * config.source.retry_timeout) + 5s);
  ASSERT_TRUE(open->has_value());
  ASSERT_TRUE(deletion->has_value());
  EXPECT_THAT(**open, FailsWith(ErrorCode::kDeadlineExceeded));
  EXPECT_THAT(**deletion, FailsWith(ErrorCode::kDeadlineExceeded));
}

TEST_F(LargeMembershipTest, HeartbeatHasAtMost256Addresses) {
  connections.emplace_back(process, Security{});
  Member member{.name = "wide"};
  const auto send_heartbeat = [&] {
    return CallMetadataNode(kHeartbeat, {.member = SerializeToString(EncodeMember(member))});
  };
  for (int port = 7000; port < 7256; ++port) member.addresses.Append(std::format("wide:{}", port));
  EXPECT_TRUE(send_heartbeat());
  member.addresses.Append("wide:7256");
  const Result<Message> reply = send_heartbeat();
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, testing::HasSubstr("1 to 256 addresses, not 257"));
}

TEST_F(LargeMembershipTest, OnlyCallersOfAnEarlierReleaseReceiveEveryAddress) {
  AddMembers(50, /*is_compact=*/false);
  AddMembers(50);
  const Result<Message> compact_reply = CallMetadataNode(kGetMembers, {.is_compact = true});
  EXPECT_LT(compact_reply->size(), 102 * 128);
  const auto update = DecodeReply<wire::MemberUpdateT>(CallMetadataNode(kGetMembers, {}));
  const ClusterStatus status = Require(client.GetClusterStatus());
  for (size_t index = 0; index < 100; ++index) {
    const Member expected = MakeMember(index);
    EXPECT_EQ(update->members[index + 2].addresses, expected.addresses.ToVector());
    EXPECT_EQ(status.nodes[index + 2].addresses, expected.addresses.ToVector());
    EXPECT_EQ(observer.agent->GetMembers()->members[index + 2], expected);
  }
}

TEST_F(LargeMembershipTest, HeartbeatRateIsBoundedAndOnlySilentMembersExpire) {
  AddMembers(8190);
  simulator.RunFor(10s);
  const uint64_t number = observer.agent->GetMembers()->number;
  reply_count = 0;
  other.StopNode();
  simulator.RunFor(6s);
  EXPECT_EQ(observer.agent->GetMembers()->number, number);
  // The interval is 4 s and the absence timeout 11 s. The change causes no further heartbeats.
  simulator.RunFor(14s);
  EXPECT_THAT(DescribeMembers(), testing::Contains(testing::StartsWith("(")).Times(1));
  EXPECT_EQ(observer.agent->GetMembers()->number, number + 1);
  EXPECT_LT(reply_count, 20 * 2300 * addresses.size());
  EXPECT_EQ(failure_count, 0);

  StartNode(other);
  const TimePoint start = process.clock().Now();
  Run(other.agent->WaitUntilJoined());
  EXPECT_LT(process.clock().Now() - start, 2500ms);
}

TEST_F(LargeMembershipTest, QueueDelayLengthensOnlyTheIntervalOfALargeCluster) {
  const auto get_interval_after = [&](Duration queue_delay, Duration duration) {
    metas[0].process.set_worker_delay(queue_delay);
    simulator.RunFor(duration);
    return DecodeReply<wire::PingReplyT>(CallMetadataNode(kControlPing, {}))->interval_ms * 1ms;
  };
  AddMembers(1);
  EXPECT_EQ(get_interval_after(250ms, 3s), kHeartbeatInterval);
  AddMembers(2100);
  const uint64_t number = observer.agent->GetMembers()->number;
  EXPECT_EQ(get_interval_after(250ms, 5s), 4s);
  EXPECT_LT(get_interval_after(1us, 16s), 1100ms);
  EXPECT_EQ(get_interval_after(2s, 5s), kMaxHeartbeatInterval);
  EXPECT_EQ(observer.agent->GetMembers()->number, number);
  EXPECT_EQ(failure_count, 0);
}

TEST_F(LargeMembershipTest, MembersOfAnEarlierReleaseKeepTheirInterval) {
  AddMembers(8000);
  AddMembers(10, /*is_compact=*/false);
  simulator.RunFor(10s);
  EXPECT_EQ(failure_count, 0);
}

TEST_F(LargeMembershipTest, RemovalOfMostMembersLeavesTheOthersAvailable) {
  config.member_timeout = 1s;
  StartMeta(0);
  StartMeta(1);
  AddMembers(8000);
  simulator.RunFor(5s);
  member_tasks.resize(100);
  const Revision revision = etcd.data.revision;
  simulator.RunFor(1min);
  EXPECT_EQ(CountMembers(observer), 102);
  for (size_t index = 0; index < 100; ++index)
    EXPECT_LE(etcd.data.entries.at(GetMemberKey(MakeMember(index).name)).revision, revision);
}

TEST_F(LargeMembershipTest, NewPinReregistrationEndsTheDelayOfHeartbeatReplies) {
  AddMembers(16'382);
  simulator.RunFor(2s);
  etcd.Restart(etcd.data);
  EXPECT_THAT(Require(client.GetClusterStatus()).awaited_hosts, ElementsAre("a", "b"));
  reply_count = 0;
  simulator.RunFor(3s);
  EXPECT_GE(reply_count, member_tasks.size());
  EXPECT_THAT(Require(client.GetClusterStatus()).awaited_hosts, testing::IsEmpty());
}

TEST_F(LargeMembershipTest, ChangeCostsNodesAndClientsOnlyItsOwnSize) {
  AddMembers(2000);
  RpcClient rpc(observer.process, {});
  MemberCache client_cache;
  const auto fetch_update = [&](RpcClient& caller, const Address& address,
                                wire::MemberRequestT request) {
    return Run(caller.CallUnary(address, kGetMembers.GetId(), {Serialize(request)}, 1s));
  };
  const auto check_change = [&] {
    const wire::MemberRequestT request = client_cache.MakeRequest();
    const Result<Message> node_reply = fetch_update(connections.back(), addresses[0], request);
    const Result<Message> client_reply = fetch_update(rpc, "unix:/node", request);
    EXPECT_TRUE(client_cache.ApplyUpdate(*DecodeReply<wire::MemberUpdateT>(client_reply)));
    EXPECT_EQ(client_cache.list()->members, observer.agent->GetMembers()->members);
    return std::max(node_reply->size(), client_reply->size());
  };
  EXPECT_GT(check_change(), 100'000);
  AddHost("c");
  simulator.RunFor(3s);
  EXPECT_LT(check_change(), 240);
  // A bitmap with the last member has 251 bytes.
  member_tasks.pop_back();
  simulator.RunFor(10s);
  EXPECT_LT(check_change(), 260);
  EXPECT_FALSE(client_cache.list()->members.back().is_available);
}

TEST(MemberCacheTest, ServesTheChangesOfSeveralUpdatesIncludingRemovals) {
  const auto encode_member = [](const std::string& name) {
    return EncodeMember({.name = name, .addresses = {name + ":7000"}});
  };
  MemberCache node;
  MemberCache client;
  const auto refresh_client = [&] {
    auto update =
        *Deserialize<wire::MemberUpdateT>(node.GetSerializedUpdate(client.MakeRequest()).span());
    client.ApplyUpdate(update);
    EXPECT_EQ(client.list()->members, node.list()->members);
    return update.members.size();
  };
  const auto update_node = [&](std::vector<wire::MemberT> members) {
    const uint64_t number = node.list()->number;
    EXPECT_TRUE(node.ApplyUpdate({.cluster_id = "cluster",
                                  .number = number + 1,
                                  .base_number = number,
                                  .members = std::move(members)}));
  };
  update_node({encode_member("a"), encode_member("b"), encode_member("c"), encode_member("d")});
  EXPECT_EQ(refresh_client(), 4);
  update_node({wire::MemberT{.name = "b"}});
  update_node({encode_member("e")});
  EXPECT_EQ(refresh_client(), 2);
  update_node({encode_member("b")});
  EXPECT_EQ(refresh_client(), 1);
  EXPECT_EQ(refresh_client(), 0);
}

TEST(MemberCacheTest, ClientConvergesOnTheListOfItsNodeAfterARollback) {
  const auto encode_member = [](const std::string& name) {
    return EncodeMember({.name = name, .addresses = {name + ":7000"}});
  };
  MemberCache node;
  MemberCache client;
  const auto refresh_client = [&] {
    auto update =
        *Deserialize<wire::MemberUpdateT>(node.GetSerializedUpdate(client.MakeRequest()).span());
    client.ApplyUpdate(update);
    return update.base_number;
  };
  node.ApplyUpdate({.cluster_id = "cluster", .number = 5, .members = {encode_member("lost")}});
  refresh_client();
  node.Invalidate();
  // The second whole list must not make the node forget the rollback.
  for (const uint64_t number : {2, 3}) {
    ASSERT_TRUE(node.ApplyUpdate(
        {.cluster_id = "cluster", .number = number, .members = {encode_member("restored")}}));
  }
  for (uint64_t number = 4; number <= 7; ++number) {
    ASSERT_TRUE(node.ApplyUpdate(
        {.cluster_id = "cluster", .number = number, .base_number = number - 1, .member_count = 1}));
    EXPECT_EQ(refresh_client(), number <= 6 ? 0 : 6);
  }
  EXPECT_EQ(client.list()->number, 7);
  EXPECT_EQ(client.list()->members, node.list()->members);
}

// A known issue: a request names the client's list only by its number, which a rollback reuses.
TEST(MemberCacheTest, ClientKeepsALostListThatItsNodeNeverHad) {
  const auto encode_member = [](const std::string& name) {
    return EncodeMember({.name = name, .addresses = {name + ":7000"}});
  };
  MemberCache node;
  MemberCache client;
  ASSERT_TRUE(client.ApplyUpdate(
      {.cluster_id = "cluster", .number = 5, .members = {encode_member("lost")}}));
  ASSERT_TRUE(node.ApplyUpdate(
      {.cluster_id = "cluster", .number = 3, .members = {encode_member("restored")}}));
  ASSERT_TRUE(node.ApplyUpdate(
      {.cluster_id = "cluster", .number = 6, .base_number = 3, .member_count = 1}));
  ASSERT_TRUE(client.ApplyUpdate(
      *Deserialize<wire::MemberUpdateT>(node.GetSerializedUpdate(client.MakeRequest()).span())));
  const std::string name = client.list()->members.at(0).name;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(name, "restored"), "lost");
}

TEST(MemberCacheTest, UpdateOfADifferentListLeadsToARequestForTheWholeList) {
  MemberCache cache;
  const Member member{.name = "a", .addresses = {"a:7000"}};
  ASSERT_TRUE(
      cache.ApplyUpdate({.cluster_id = "cluster", .number = 1, .members = {EncodeMember(member)}}));
  EXPECT_FALSE(cache.ApplyUpdate(
      {.cluster_id = "cluster", .number = 2, .base_number = 1, .member_count = 2}));
  EXPECT_THAT(cache.list()->members, ElementsAre(member));
  EXPECT_EQ(cache.MakeRequest().cluster_id, "");
}

}  // namespace
}  // namespace tidepool
