#include "read/testing/epochs.h"

#include <algorithm>
#include <deque>

#include "read/prefetch_schedule.h"

namespace tidepool {
namespace {

// As many as a client keeps active.
constexpr size_t kPrefetchConcurrency = 64;

struct Slice {
  ChunkPtr chunk;
  uint32_t offset = 0;
  uint32_t length = 0;

  [[nodiscard]] BlockRange GetBlocks() const {
    return {offset / kBlockSize, static_cast<uint32_t>(CountBlocks(offset + length))};
  }
};

void AppendSlices(std::span<const ChunkPtr> chunks, DatasetRange range,
                  std::vector<Slice>& slices) {
  for (; range.begin < range.end; range.begin += slices.back().length) {
    const auto offset = static_cast<uint32_t>(range.begin % kChunkSize);
    const uint64_t length = std::min<uint64_t>(range.end - range.begin, kChunkSize - offset);
    slices.push_back({chunks[range.begin / kChunkSize], offset, static_cast<uint32_t>(length)});
  }
}

Task<Status> ReadSlices(ReadCluster& cluster, ClusterMachine& host, std::span<const Slice> slices) {
  return ForEachConcurrently(slices.size(), slices.size(), [&cluster, &host, slices](size_t index) {
    const Slice& slice = slices[index];
    return cluster.Read(host, slice.chunk, slice.offset, slice.length,
                        {.needed_at = cluster.clock().Now()});
  });
}

// One host's reads of one step.
struct Batch {
  std::vector<Slice> slices;
  bool is_announced = false;
  bool is_issued = false;
  TaskGroup prefetches;
  TaskGroup read;
};

struct HostJob {
  Semaphore prefetch_slots{kPrefetchConcurrency};
  PrefetchSchedule schedule;
  std::deque<Batch> batches;
};

class EpochJob {
 public:
  EpochJob(ReadCluster& cluster, const EpochOptions& options)
      : cluster_(cluster), options_(options), hosts_(cluster.hosts().size()) {}

  void PlanBatches(std::span<const ChunkPtr> chunks, std::vector<DatasetRange> ranges) {
    Random random(cluster_.simulator().random()());
    size_t read_index = 0;
    for (size_t index = 0; index < options_.step_count * hosts_.size(); ++index) {
      Batch& batch = hosts_[index % hosts_.size()].batches.emplace_back();
      for (size_t count = 0; count < options_.reads_per_step; ++count, ++read_index) {
        if (read_index % ranges.size() == 0) std::ranges::shuffle(ranges, random);
        const DatasetRange range = ranges[read_index % ranges.size()];
        AppendSlices(chunks, range, batch.slices);
        byte_count_ += range.end - range.begin;
      }
    }
  }

  Task<Result<EpochResult>> RunSteps() {
    Clock& clock = cluster_.clock();
    const uint64_t earlier_source_bytes = cluster_.GetSourceBytes();
    TimePoint first_step_time;
    for (size_t step = 0; step < options_.step_count && status_; ++step) {
      for (size_t index = 0; index < hosts_.size(); ++index) StartBatches(index, step);
      for (HostJob& host : hosts_) co_await host.batches[step].read.Join();
      if (step == 0) first_step_time = clock.Now();
      co_await clock.Sleep(options_.compute_time);
    }
    if (!status_) co_return std::unexpected(status_.error());
    co_return EpochResult{
        .stall_fraction = 1 - (ToSeconds(options_.step_count * options_.compute_time) /
                               ToSeconds(clock.Now() - first_step_time)),
        .source_ratio = static_cast<double>(cluster_.GetSourceBytes() - earlier_source_bytes) /
                        static_cast<double>(byte_count_),
        .mean_batch_time = batch_time_ / (options_.step_count * hosts_.size())};
  }

 private:
  void StartBatches(size_t host_index, size_t step) {
    const size_t end_step = std::min(
        options_.step_count, step + 1 + std::max(options_.prefetch_steps, options_.announce_steps));
    PrefetchSchedule& schedule = hosts_[host_index].schedule;
    const TimePoint now = cluster_.clock().Now();
    for (size_t distance = 0; step + distance < end_step; ++distance) {
      Batch& batch = hosts_[host_index].batches[step + distance];
      if (distance <= options_.prefetch_steps) {
        if (std::exchange(batch.is_issued, true)) continue;
        schedule.RecordReadStart(step + distance, now);
        batch.read.Spawn(ReadBatch(host_index, batch));
      } else if (!std::exchange(batch.is_announced, true)) {
        const Duration delay = options_.compute_time * (distance - options_.prefetch_steps);
        const TimePoint position = schedule.RecordAnnouncement(step + distance, now + delay);
        std::vector<Announcement> announcements;
        for (const Slice& slice : batch.slices) {
          announcements.push_back(
              {slice.chunk, ToBlockMask(slice.GetBlocks()), {Priority::kPrefetch, 0, now + delay}});
          batch.prefetches.Spawn(PrefetchSlice(host_index, batch, slice, position));
        }
        cluster_.hosts()[host_index].client->engine.Announce(announcements);
      }
    }
  }

  Task<> ReadBatch(size_t host_index, Batch& batch) {
    const TimePoint start_time = cluster_.clock().Now();
    PrefetchSchedule& schedule = hosts_[host_index].schedule;
    schedule.RecordFetchStart(start_time);
    const Status status = co_await ReadSlices(cluster_, cluster_.hosts()[host_index], batch.slices);
    schedule.RecordFetchEnd(cluster_.clock().Now());
    if (!status) status_ = status;
    batch.prefetches.CancelAll();
    batch_time_ += cluster_.clock().Now() - start_time;
  }

  Task<> PrefetchSlice(size_t host_index, const Batch& batch, Slice slice, TimePoint position) {
    co_await cluster_.clock().SleepUntil(hosts_[host_index].schedule.GetStartTime(position));
    const Permit slot = co_await hosts_[host_index].prefetch_slots.Acquire();
    if (batch.is_issued) co_return;
    std::ignore = co_await PrefetchOnSchedule(cluster_.hosts()[host_index].client->engine,
                                              cluster_.clock(), hosts_[host_index].schedule,
                                              position, slice.chunk, slice.GetBlocks(), 0);
  }

  ReadCluster& cluster_;
  EpochOptions options_;
  uint64_t byte_count_ = 0;
  Duration batch_time_{};
  Status status_;
  std::deque<HostJob> hosts_;
};

}  // namespace

std::vector<DatasetRange> SplitDataset(std::span<const ChunkPtr> chunks, uint64_t range_size) {
  const uint64_t size = chunks.front()->dataset_size;
  std::vector<DatasetRange> ranges;
  for (uint64_t begin = 0; begin < size; begin += range_size) {
    ranges.push_back({begin, std::min(begin + range_size, size)});
  }
  return ranges;
}

Task<Status> ReadDatasetOnce(ReadCluster& cluster, std::span<const ChunkPtr> chunks,
                             std::vector<DatasetRange> ranges) {
  std::ranges::shuffle(ranges, Random(cluster.simulator().random()()));
  const size_t host_count = cluster.hosts().size();
  const auto read_on_host = [&](size_t host_index) {
    const size_t count = (ranges.size() + host_count - 1 - host_index) / host_count;
    return ForEachConcurrently(count, 8, [&, host_index](size_t index) -> Task<Status> {
      std::vector<Slice> slices;
      AppendSlices(chunks, ranges[(index * host_count) + host_index], slices);
      co_return co_await ReadSlices(cluster, cluster.hosts()[host_index], slices);
    });
  };
  co_return co_await ForEachConcurrently(host_count, host_count, read_on_host);
}

Task<Result<EpochResult>> RunEpochs(ReadCluster& cluster, std::span<const ChunkPtr> chunks,
                                    std::vector<DatasetRange> ranges, EpochOptions options) {
  EpochJob job(cluster, options);
  job.PlanBatches(chunks, std::move(ranges));
  co_return co_await job.RunSteps();
}

}  // namespace tidepool
