#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "read/testing/workloads.h"

namespace tidepool {

// The promised time without progress, plus the source's own latency.
inline constexpr Duration kFailoverBound = 1100ms;

// A cluster and one dataset. The parameter is the simulation's seed.
class ReadFixture : public testing::TestWithParam<uint64_t> {
 protected:
  void StartCluster(uint64_t dataset_size, ReadClusterOptions options = {}) {
    faults_.CancelAll();
    options.seed = MixBits(options.seed - 1) + GetParam();
    cluster_ = nullptr;
    cluster_ = std::make_unique<ReadCluster>(options);
    chunks_ = cluster_->AddDataset(dataset_size);
  }

  template <typename T>
  T RunTask(Task<T> task) {
    return cluster_->simulator().Run(std::move(task));
  }

  // Runs `task`, which must succeed within 10 simulated minutes, and returns its value.
  template <typename T>
  T ExpectSuccess(Task<Result<T>> task) {
    Result<T> result = RunTask(WithTimeout(cluster_->clock(), 10min, std::move(task)));
    EXPECT_TRUE(result) << result.error().message;
    return std::move(result).value();
  }

  Duration MeasureDuration(Task<Status> task) {
    const TimePoint start_time = cluster_->clock().Now();
    ExpectSuccess(std::move(task));
    return cluster_->clock().Now() - start_time;
  }

  // Of the first chunk: its owner, and the hosts that follow the owner.
  ClusterMachine& GetOwner() { return cluster_->GetOwner(*chunks_.front()); }
  ClusterMachine& GetReader(size_t index = 0) {
    auto& hosts = cluster_->hosts();
    const auto owner = std::ranges::find(hosts, GetOwner().member, &ClusterMachine::member);
    return hosts[(owner - hosts.begin() + 1 + index) % hosts.size()];
  }

  Task<Status> ReadFirstChunk(size_t reader_index = 0) {
    return cluster_->Read(GetReader(reader_index), chunks_.front());
  }

  Task<Status> ReadAllChunks(ClusterMachine& host, size_t concurrency) {
    return ForEachConcurrently(chunks_.size(), concurrency,
                               [&](size_t index) { return cluster_->Read(host, chunks_[index]); });
  }

  void ScheduleFault(Duration delay, std::function<void()> inject_fault) {
    faults_.Spawn([this, delay, inject_fault = std::move(inject_fault)]() -> Task<> {
      co_await cluster_->clock().Sleep(delay);
      inject_fault();
    });
  }

  SimNetwork& network() { return cluster_->simulator().network(); }

  std::unique_ptr<ReadCluster> cluster_;
  std::vector<ChunkPtr> chunks_;
  TaskGroup faults_;
};

}  // namespace tidepool
