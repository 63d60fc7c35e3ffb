#include "reader/read_issuer.h"

#include <sched.h>

#include <algorithm>
#include <print>

#include "reader/content.h"

namespace tidepool::bench {
namespace {

// Bounds the memory of completed reads if the system is faster than verification.
constexpr size_t kMaxUnverifiedBytes = 256 << 20;

}  // namespace

std::vector<std::byte> ReadBufferPool::AcquireBuffer(size_t size) {
  std::unique_lock lock(mutex_);
  if (const auto match = buffers_.lower_bound(size); match != buffers_.end()) {
    return std::move(buffers_.extract(match).mapped());
  }
  lock.unlock();
  return std::vector<std::byte>(size);
}

void ReadBufferPool::ReleaseBuffer(std::vector<std::byte> buffer) {
  const std::scoped_lock lock(mutex_);
  const size_t size = buffer.size();
  buffers_.emplace(size, std::move(buffer));
}

void ReadGroup::AddRead() {
  const std::scoped_lock lock(mutex_);
  ++read_count_;
}

void ReadGroup::RemoveRead() {
  const std::scoped_lock lock(mutex_);
  --read_count_;
  read_removed_.notify_all();
}

bool ReadGroup::IsEmpty() {
  const std::scoped_lock lock(mutex_);
  return read_count_ == 0;
}

void ReadGroup::WaitUntilAtMost(size_t read_count) {
  std::unique_lock lock(mutex_);
  read_removed_.wait(lock, [&] { return read_count_ <= read_count; });
}

ReadIssuer::ReadIssuer(const Store& store, ReadBufferPool& buffers, Recorder& recorder,
                       RunClock clock)
    : has_content_(store.HasContent()), buffers_(buffers), recorder_(recorder), clock_(clock) {
  verifier_.SubmitTask([] {
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_BATCH, &parameters);
  });
}

void ReadIssuer::StartRead(PinnedVersion& version, ObjectRange range, Duration scheduled_time,
                           ReadGroup& group) {
  unverified_reads_.WaitUntilAtMost(1 +
                                    (kMaxUnverifiedBytes / std::max<uint64_t>(range.length, 1)));
  Read read{.dataset = version.GetDataset(),
            .range = range,
            .object_generation = version.GetObjectGeneration(range.object_index),
            .buffer = buffers_.AcquireBuffer(range.length)};
  const std::span<std::byte> destination = std::span(read.buffer).first(range.length);
  auto on_complete = [this, scheduled_time, &group, is_snapshot = version.IsSnapshot(),
                      read = std::move(read)](Status status) mutable {
    if (!status && is_snapshot) {
      if (!group.has_lost_snapshot.exchange(true))
        std::println(stderr, "snapshot of {}: {}", read.dataset.name, status.error().message);
      buffers_.ReleaseBuffer(std::move(read.buffer));
      group.RemoveRead();
      return;
    }
    recorder_.RecordDuration("read_latency", clock_.GetTime() - scheduled_time);
    unverified_reads_.AddRead();
    verifier_.SubmitTask([this, read = std::move(read), status = std::move(status)] mutable {
      VerifyRead(std::move(read), status);
      unverified_reads_.RemoveRead();
    });
    group.RemoveRead();
  };
  group.AddRead();
  version.StartRead(range, destination, std::move(on_complete));
}

bool ReadIssuer::ReadRanges(PinnedVersion& version, std::span<const ObjectRange> ranges) {
  ReadGroup group;
  for (const ObjectRange& range : ranges) {
    group.WaitUntilAtMost(kBulkReadsInFlight - 1);
    if (group.has_lost_snapshot) break;
    StartRead(version, range, clock_.GetTime(), group);
  }
  group.WaitUntilAtMost(0);
  return !group.has_lost_snapshot;
}

void ReadIssuer::VerifyRead(Read read, const Status& status) {
  if (status) {
    recorder_.AddToCounter("delivered_bytes", read.range.length);
  } else {
    RecordFailure("error_count", read, status.error().message);
  }
  if (status && has_content_) {
    recorder_.RunAsHarnessWork([&] {
      const uint64_t seed =
          read.dataset.GetContentSeed(read.range.object_index, read.object_generation);
      if (!MatchesContent(seed, read.range.offset,
                          std::span(read.buffer).first(read.range.length))) {
        RecordFailure("mismatch_count", read, "the bytes differ from the published ones");
      }
    });
  }
  buffers_.ReleaseBuffer(std::move(read.buffer));
}

void ReadIssuer::RecordFailure(const std::string& counter_name, const Read& read,
                               const std::string& reason) {
  std::println(stderr, "read of {}/{} at offset {} with length {}: {}", read.dataset.name,
               FormatObjectKey(read.range.object_index), read.range.offset, read.range.length,
               reason);
  recorder_.AddToCounter(counter_name, 1);
  recorder_.PrintMeasurements();
}

}  // namespace tidepool::bench
