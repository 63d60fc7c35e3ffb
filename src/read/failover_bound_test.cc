// Random faults begin and end while every host has more reads in flight than its node's window.

#include "read/testing/read_fixture.h"

namespace tidepool {
namespace {

enum class FaultKind : uint8_t { kPause, kKill, kPartitionFromReader, kPartitionFromSource };

struct Fault {
  FaultKind kind;
  Duration duration;
};

// The first host is the measured reader. Its node may fail, but it is never partitioned itself.
class FailoverBoundTest : public ReadFixture {
 protected:
  uint64_t DrawNumber(uint64_t limit) { return cluster_->simulator().random()() % limit; }
  Duration DrawDuration(Duration limit) { return DrawNumber(limit / 1ms) * 1ms; }
  Fault DrawFault() { return {static_cast<FaultKind>(DrawNumber(4)), DrawDuration(3s)}; }

  Task<> InjectFault(ClusterMachine& machine, Fault fault) {
    const std::string& name = machine.member.name;
    const std::string& reader_name = cluster_->hosts().front().member.name;
    if (fault.kind == FaultKind::kPause) {
      co_await PauseNode(*cluster_, machine, 0ms, fault.duration);
    } else if (fault.kind == FaultKind::kKill) {
      machine.node.reset();
      co_await cluster_->clock().Sleep(fault.duration);
      co_await cluster_->StartNode(machine);
    } else if (name != reader_name) {
      const std::string sender =
          fault.kind == FaultKind::kPartitionFromReader ? reader_name : "source";
      network().Block(sender, name);
      co_await cluster_->clock().Sleep(fault.duration);
      network().Unblock(sender, name);
    }
  }

  // Each round affects most machines. In half of the rounds, they all have the same fault at once.
  Task<> InjectFaults() {
    while (true) {
      co_await cluster_->clock().Sleep(DrawDuration(1500ms));
      const std::optional<Fault> common_fault =
          DrawNumber(2) == 0 ? std::optional(DrawFault()) : std::nullopt;
      const auto run_round = [&](ClusterMachine& machine) -> Task<> {
        if (!common_fault) co_await cluster_->clock().Sleep(DrawDuration(1s));
        if (DrawNumber(5) != 0) co_await InjectFault(machine, common_fault.value_or(DrawFault()));
      };
      TaskGroup round;
      round.Spawn(run_round(cluster_->regional()));
      for (ClusterMachine& host : cluster_->hosts()) round.Spawn(run_round(host));
      co_await round.Join();
    }
  }

  Task<Status> ReadChunk(size_t host_index, size_t chunk_index, uint64_t job_id) {
    Clock& clock = cluster_->clock();
    co_await clock.Sleep(DrawDuration(300ms));
    const TimePoint start_time = clock.Now();
    const Status status = co_await cluster_->Read(
        cluster_->hosts()[host_index], chunks_[chunk_index], 0, kChunkSize, {.job_id = job_id});
    if (host_index == 0) max_latency_ = std::max(max_latency_, clock.Now() - start_time);
    co_return status;
  }

  Duration max_latency_{};
};
// Each of these seeds has exposed a late timeout. See journal/design/failover-timeouts.md.
INSTANTIATE_TEST_SUITE_P(Seeds, FailoverBoundTest,
                         testing::Values(27, 138, 302, 347, 689, 748, 810));

TEST_P(FailoverBoundTest, EveryReadMeetsTheBound) {
  const size_t host_count = GetParam() % 4 == 0 ? 8 : 4;
  StartCluster(192 * kMiB,
               {.host_count = host_count,
                .link_rates = {kGiB},
                .memory_size = ((GetParam() % 3) + 1) * 8 * kMiB,
                .regional_size = 16 * kMiB,
                .source_limits = {.latency_median = 5ms, .latency_p99 = 30ms},
                .network = {.segment_size = 128 * kKiB, .retransmission_timeout = 200ms},
                .shares_host_memory = true});
  const size_t slice_count = 1 + DrawNumber(2);
  const size_t slice_size = chunks_.size() / slice_count;
  const size_t concurrency = 4 + DrawNumber(8);
  const size_t job_count = 1 + DrawNumber(3);
  faults_.Spawn(InjectFaults());
  ExpectSuccess(ForEachConcurrently(host_count, host_count, [&](size_t host_index) {
    const size_t first_index = host_index % slice_count * slice_size;
    return ForEachConcurrently(slice_size, concurrency, [=, this](size_t index) {
      return ReadChunk(host_index, first_index + index, index % job_count);
    });
  }));
  EXPECT_LT(max_latency_, kFailoverBound);
}

}  // namespace
}  // namespace tidepool
