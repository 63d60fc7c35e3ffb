#include "control/pin_markers.h"

#include <gtest/gtest.h>

#include "control/process_table_testing.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

constexpr uint64_t kMarkerId = 7;
constexpr uint64_t kStartTime = 1000;

// Every PID belongs to a running process whose start time is kStartTime.
struct RunningProcessTable final : SimulatedProcessTable {
  [[nodiscard]] ProcessIdentity GetOwnIdentity() const override { return {"boot", 1, 1}; }
  [[nodiscard]] std::optional<ProcessIdentity> FindProcess(int32_t /*pid*/) const override {
    return std::nullopt;
  }
  [[nodiscard]] bool HasExited(const ProcessIdentity& process) const override {
    return process.start_time != 0 && process.start_time != kStartTime;
  }
  [[nodiscard]] Result<bool> HasMarker(uint64_t id) const override {
    if (fails_queries) return MakeError(ErrorCode::kUnavailable, "too many open files");
    return SimulatedProcessTable::HasMarker(id);
  }

  bool fails_queries = false;
};

class PinMarkersTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulator.Run(markers.Refresh()));
    ASSERT_TRUE(markers.is_supported());
  }

  Simulator simulator;
  RunningProcessTable processes;
  PinMarkers markers{simulator.AddMachine("host").AddProcess(), processes};
  Marker marker = processes.AddMarker(kMarkerId).value();
  wire::HolderT holder{.boot_id = "boot", .start_time = kStartTime, .marker_id = kMarkerId};
};

TEST_F(PinMarkersTest, ClientEndsWithItsMarker) {
  EXPECT_FALSE(markers.HasClientEnded(holder));
  marker.reset();
  EXPECT_TRUE(markers.HasClientEnded(holder));
}

TEST_F(PinMarkersTest, FailedQueryIsNoProofOfAnExit) {
  processes.fails_queries = true;
  EXPECT_FALSE(markers.HasClientEnded(holder));
  EXPECT_TRUE(markers.MayBeShared("pin"));
}

TEST_F(PinMarkersTest, StartTimeOfAnotherTimeNamespaceIsNoProofOfAnExit) {
  holder.start_time = kStartTime + 1;
  EXPECT_FALSE(markers.HasClientEnded(holder));
}

}  // namespace
}  // namespace tidepool
