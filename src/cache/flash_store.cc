#include "cache/flash_store.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/log.h"
#include "cache/arena.h"

namespace tidepool {
namespace {

constexpr Duration kIndexSaveInterval = 500ms;
constexpr Duration kMinReadSuspension = 100ms;
constexpr Duration kMaxReadSuspension = 30s;
constexpr Duration kWriteSuspension = 2s;
constexpr size_t kIndexReadSize = size_t{256} << 10;

std::string GetPathPrefix(const std::string& directory, uint32_t shard_index) {
  return std::format("{}/shard-{}", directory, shard_index);
}

size_t CountReadSlots(BlockRange blocks) {
  constexpr size_t kBlocksPerSlot =
      kBlocksPerChunk * kFlashReadConcurrency / kSmallFlashReadConcurrency;
  return (blocks.size() + kBlocksPerSlot - 1) / kBlocksPerSlot;
}

// Beyond 8 shards, more reads in flight would only lengthen the device's own queue.
size_t GetReadSlotCount(uint32_t shard_count) {
  return std::clamp<size_t>(8 * kSmallFlashReadConcurrency / shard_count,
                            2 * CountReadSlots({0, kBlocksPerChunk}), kSmallFlashReadConcurrency);
}

// Removes the files that an earlier run with more shards left behind.
Task<> RemoveUnusedShards(Disk& disk, std::string directory, uint32_t shard_count) {
  for (uint32_t index = shard_count; index < kMaxShardCount; ++index) {
    const std::string prefix = GetPathPrefix(directory, index);
    std::ignore = co_await disk.Remove(prefix + ".data");
    if (!co_await disk.Remove(prefix + ".index")) break;
  }
}

}  // namespace

Task<Result<std::unique_ptr<FlashStore>>> FlashStore::Open(Runtime& runtime, CacheConfig config,
                                                           uint32_t shard_index,
                                                           uint32_t shard_count,
                                                           std::shared_ptr<FlashDevice> device,
                                                           CacheStats& stats) {
  std::unique_ptr<FlashStore> store(
      new FlashStore(runtime, config, shard_count, std::move(device), stats));
  Status status = co_await runtime.disk().CreateDirectories(config.flash_directory);
  if (status)
    status = co_await store->OpenFiles(GetPathPrefix(config.flash_directory, shard_index));
  if (!status) co_return AddContext(status.error(), "cannot open the flash cache");
  if (shard_index == 0) {
    co_await RemoveUnusedShards(runtime.disk(), config.flash_directory, shard_count);
  }
  co_await store->LoadIndex();
  store->tasks_.Spawn(store->SaveIndexAfterChanges());
  co_return store;
}

FlashStore::FlashStore(Runtime& runtime, const CacheConfig& config, uint32_t shard_count,
                       std::shared_ptr<FlashDevice> device, CacheStats& stats)
    : runtime_(runtime),
      device_(std::move(device)),
      stats_(stats),
      bandwidth_(config.flash_bandwidth / shard_count),
      read_latency_(config.flash_latency),
      index_(static_cast<uint32_t>(config.flash_size / shard_count / kBlockSize)),
      read_slots_(std::make_shared<Semaphore>(GetReadSlotCount(shard_count))) {}

Task<Status> FlashStore::OpenFiles(std::string path_prefix) {
  FileOptions options = {.create = true, .direct = true, .lock = true, .mode = 0600};
  auto index_file = co_await runtime_.disk().Open(path_prefix + ".index", options);
  if (!index_file) co_return std::unexpected(index_file.error());
  index_file_ = std::move(*index_file);
  options.lock = false;  // Reads in flight can keep this file open after the process is killed.
  auto data_file = co_await runtime_.disk().Open(path_prefix + ".data", options);
  if (!data_file) co_return std::unexpected(data_file.error());
  data_file_ = std::move(*data_file);
  // File systems serialize direct writes that extend a file. If this fails, writes still extend it.
  const Status resized = co_await data_file_->Resize(index_.capacity());
  if (!resized) ReportError(resized.error());
  co_return {};
}

Task<> FlashStore::LoadIndex() {
  for (uint64_t offset = 0; offset < index_.max_file_size(); offset += kIndexReadSize) {
    const Buffer buffer = Buffer::AllocateAligned(kIndexReadSize);
    const Result<size_t> size = co_await index_file_->ReadAt(offset, buffer);
    if (!size) ReportError(size.error());
    index_.LoadSlots(buffer.span().first(size.value_or(0)));
    if (size != kIndexReadSize) break;
  }
  stats_.flash_bytes.Set(static_cast<int64_t>(index_.used_size()));
}

Task<Status> FlashStore::SaveIndex() {
  const Permit lock = co_await index_write_lock_.Acquire();
  stats_.flash_bytes.Set(static_cast<int64_t>(index_.used_size()));
  // One pass, because small writes can change sectors faster than they are saved.
  uint64_t offset = 0;
  while (const auto write = index_.TakeDirtySectors(offset)) {
    offset = write->offset + write->bytes.size();
    const Status status = co_await index_file_->WriteAt(write->offset, write->bytes);
    if (status) continue;
    index_.MarkDirty(*write);
    ReportError(status.error());
    co_return status;
  }
  co_return {};
}

Task<> FlashStore::SaveIndexAfterChanges() {
  for (;;) {
    co_await index_.WaitUntilDirty();
    co_await runtime_.clock().SleepUntil(
        std::max(runtime_.clock().Now() + kIndexSaveInterval, write_resume_time_));
    std::ignore = co_await SaveIndex();
  }
}

Task<Result<Buffer>> FlashStore::Read(ChunkKey key, BlockRange blocks,
                                      std::function<Buffer()> allocate) {
  std::optional<TimePoint> submit_time;
  Result<Buffer> pages = co_await WhenAny(ReadQueued(key, blocks, std::move(allocate), submit_time),
                                          FailWhenStalled(submit_time));
  if (pages) {
    read_suspension_ /= 2;
  } else if (pages.error().code == ErrorCode::kDeadlineExceeded) {
    stats_.flash_timeouts.Add();
    SuspendReads();
  }
  co_return pages;
}

// Time in a queue that advances, the shard's or the device's, is no evidence of a fault.
Task<Result<Buffer>> FlashStore::FailWhenStalled(const std::optional<TimePoint>& submit_time) {
  Clock& clock = runtime_.clock();
  for (const TimePoint start_time = clock.Now();;) {
    const TimePoint progress_time =
        std::max(start_time, device_->progress_time.load(std::memory_order_relaxed));
    const TimePoint operation_start = submit_time.value_or(std::max(start_time, last_submit_time_));
    const TimePoint deadline =
        std::min(progress_time + kFlashStallTimeout, operation_start + kFlashOperationTimeout) +
        read_latency_;
    if (clock.Now() >= deadline) {
      co_return MakeError(ErrorCode::kDeadlineExceeded, "a flash read has stalled");
    }
    co_await clock.SleepUntil(deadline);
  }
}

void FlashStore::RecordProgress() {
  device_->progress_time.store(runtime_.clock().Now(), std::memory_order_relaxed);
}

Task<Result<Buffer>> FlashStore::ReadQueued(ChunkKey key, BlockRange blocks,
                                            std::function<Buffer()> allocate,
                                            std::optional<TimePoint>& submit_time) {
  struct Operation {
    std::shared_ptr<Semaphore> slots;
    Permit permit;
    Buffer pages;
  };
  Permit permit = co_await read_slots_->Acquire(CountReadSlots(blocks));
  submit_time = last_submit_time_ = runtime_.clock().Now();
  co_await WaitForBandwidth(size_t{blocks.size()} * kBlockSize, read_latency_);
  const auto operation = std::make_shared<Operation>(read_slots_, std::move(permit), allocate());
  for (Buffer rest(operation, operation->pages.span()); !blocks.empty();) {
    const PageRun run = index_.FindPages(key, blocks);
    if (run.count == 0) {
      co_return MakeError(ErrorCode::kNotFound, "block {} is not on flash", blocks.begin);
    }
    const Buffer part = rest.Slice(0, size_t{run.count} * kBlockSize);
    const Result<size_t> size = co_await data_file_->ReadAt(uint64_t{run.first} * kBlockSize, part);
    if (size != part.size()) {
      const Error error = size.error_or(Error{ErrorCode::kIoError, "the flash file is truncated"});
      index_.Erase(key, ToBlockMask(blocks));
      if (!size) SuspendReads();
      ReportError(error);
      co_return std::unexpected(error);
    }
    RecordProgress();
    stats_.flash_read_bytes.Add(part.size());
    rest = rest.Slice(part.size());
    blocks.begin += run.count;
  }
  co_return operation->pages;
}

Task<Status> FlashStore::Write(CacheExtent extent, BlockRange blocks, Buffer pages) {
  while (!blocks.empty()) {
    const std::optional<FlashIndex::BlockWrite> write = index_.StartWrite(extent, blocks);
    if (!write) co_return MakeError(ErrorCode::kStorageFull, "the flash cache is full");
    const Buffer part = pages.Slice(0, size_t{write->blocks.size()} * kBlockSize);
    co_await WaitForBandwidth(part.size(), {});
    const Status status =
        co_await data_file_->WriteAt(uint64_t{write->first_page} * kBlockSize, part);
    index_.FinishWrite(*write, status.has_value());
    if (!status) {
      ReportError(status.error());
      co_return status;
    }
    RecordProgress();
    stats_.flash_written_bytes.Add(part.size());
    pages = pages.Slice(part.size());
    blocks.begin = write->blocks.end;
  }
  co_return {};
}

bool FlashStore::IsReadable() const { return runtime_.clock().Now() >= read_resume_time_; }

bool FlashStore::IsWritable() const { return runtime_.clock().Now() >= write_resume_time_; }

Task<> FlashStore::WaitForBandwidth(size_t size, Duration latency) {
  const TimePoint now = runtime_.clock().Now();
  const TimePoint start_time = bandwidth_.Reserve(static_cast<double>(size), now) + latency;
  if (start_time > now) co_await runtime_.clock().SleepUntil(start_time);
}

void FlashStore::SuspendReads() {
  if (!IsReadable()) return;  // Concurrent failures count once.
  read_suspension_ = std::clamp(read_suspension_ * 4, kMinReadSuspension, kMaxReadSuspension);
  read_resume_time_ = runtime_.clock().Now() + read_suspension_;
  write_resume_time_ = std::max(write_resume_time_, read_resume_time_);
  LogWarning("bypassing flash", {{"duration", FormatDuration(read_suspension_)}});
}

void FlashStore::ReportError(const Error& error) {
  stats_.flash_errors.Add();
  const TimePoint now = runtime_.clock().Now();
  if (now < write_resume_time_) return;
  write_resume_time_ = now + kWriteSuspension;
  LogWarning("flash operation failed", {{"error", error.message}});
}

}  // namespace tidepool
