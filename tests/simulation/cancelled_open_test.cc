#include "client/api/client_core.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

TEST_F(ClusterTest, OpenThatIsCancelledAtAnyTimeLeavesNoPin) {
  Publish("first");
  Host& host = AddHost("host");
  SimProcess& process = host.process.machine().AddProcess();
  ClientCore core(process, {.metadata = addresses, .node_socket = "/node"},
                  {.host = "host", .process = {host.processes.boot_id, 1, 100}});
  Require(Require(core.Open({.dataset = kDataset}))->Close());
  for (Duration timeout = 1us;; timeout += 2us) {
    const auto reader =
        Run(WithTimeout(process.clock(), timeout, core.Open({.dataset = kDataset})));
    if (reader) break;
    ASSERT_THAT(reader, FailsWith(ErrorCode::kDeadlineExceeded));
    simulator.RunFor(200ms);
    ASSERT_THAT(ListPins(), testing::IsEmpty()) << "timeout " << timeout;
  }
  simulator.RunFor(1s);
  EXPECT_THAT(ListPins(), testing::SizeIs(1));
}

}  // namespace
}  // namespace tidepool
