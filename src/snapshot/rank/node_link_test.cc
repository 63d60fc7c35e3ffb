#include "snapshot/rank/node_link.h"

#include <gmock/gmock.h>

#include "rpc/rpc_server.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

// A node ends the session of an attempt that its record fences, also if a lost catalog wrote it.
TEST(NodeLinkTest, AttachesAgainUntilTheRankKnowsThatItIsFenced) {
  Simulator simulator(1);
  SimMachine& machine = simulator.AddMachine("host");
  const ClientConfig config{.metadata = {"meta:7600"}, .node_socket = "/node"};
  RpcServer node(machine.AddProcess());
  size_t attach_count = 0;
  node.RegisterStream(kAttachMethod, kAllRoles, [&](ServerCall& call) -> Task<Status> {
    ++attach_count;
    call.SetLastReply({Serialize(wire::AttachReplyT{})}, kNoDeadline);
    co_return {};
  });
  ASSERT_TRUE(node.Listen(config.GetNodeAddress(), {}));

  ClientCore core(machine.AddProcess(), config, {.host = "host"});
  bool is_fenced = false;
  const NodeLink link(core, {.make_report = [] { return wire::AttemptReportT(); },
                             .on_reply = [](const wire::AttachReplyT&) {},
                             .on_change = [] {},
                             .is_idle = [] { return true; },
                             .is_fenced = [&] { return is_fenced; }});
  simulator.RunFor(10s);
  EXPECT_GT(attach_count, 1);

  is_fenced = true;
  simulator.RunFor(10s);
  attach_count = 0;
  simulator.RunFor(10s);
  EXPECT_EQ(attach_count, 0);
}

}  // namespace
}  // namespace tidepool
