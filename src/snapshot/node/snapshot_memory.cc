#include "snapshot/node/snapshot_memory.h"

#include <boost/align/align_up.hpp>
#include <boost/scope/scope_exit.hpp>
#include <utility>

#include "base/units.h"
#include "snapshot/part/shared_memory.h"

namespace tidepool {
namespace {

constexpr uint64_t kAllocationUnit = 64 << 10;

uint64_t RoundAllocation(uint64_t size) {
  return boost::alignment::align_up(std::max<uint64_t>(size, 1), kAllocationUnit);
}

Buffer AttachOwner(const Buffer& buffer, std::shared_ptr<void> owner) {
  return {std::make_shared<std::pair<std::shared_ptr<void>, Buffer>>(std::move(owner), buffer),
          buffer.span()};
}

}  // namespace

Buffer SnapshotMemory::TakeUnusedBuffer(uint64_t min_size, uint64_t max_size) {
  const std::scoped_lock lock(mutex_);
  const auto unused = unused_buffers_.lower_bound(min_size);
  if (unused == unused_buffers_.end() || unused->first > max_size) return {};
  return std::move(unused_buffers_.extract(unused).mapped().memory);
}

Result<std::shared_ptr<void>> SnapshotMemory::Reserve(uint64_t size) {
  const auto has_space = [&] { return size <= limit_ - *used_bytes_; };
  while (!has_space() && !TakeUnusedBuffer(0, UINT64_MAX).empty()) {
  }
  if (!has_space()) {
    return MakeError(ErrorCode::kStorageFull,
                     "the node needs {}, and uses {} of its snapshot_memory of {}",
                     FormatSize(size), FormatSize(*used_bytes_), FormatSize(limit_));
  }
  *used_bytes_ += size;
  return std::shared_ptr<void>(nullptr, [used = used_bytes_, size](void*) { *used -= size; });
}

Task<Result<SharedBuffer>> SnapshotMemory::AllocateStaging(uint64_t min_size) {
  const uint64_t size = min_size > limit_ ? min_size : RoundAllocation(min_size + (min_size / 256));
  const auto reservation = Reserve(size);
  if (!reservation) co_return std::unexpected(reservation.error());
  Result<FileDescriptor> created = CreateSharedMemory(size);
  if (!created) co_return std::unexpected(created.error());
  const auto file = std::make_shared<const FileDescriptor>(*std::move(created));
  co_return (co_await MapSharedMemory(runtime_, file->get(), size))
      .transform([&](const Buffer& memory) {
        return SharedBuffer{AttachOwner(memory, *reservation), file};
      });
}

Task<Result<Buffer>> SnapshotMemory::AllocateReplica(uint64_t size, uint64_t staging_reserve) {
  const uint64_t capacity = size > limit_ ? size : RoundAllocation(size);
  const uint64_t available = limit_ - std::min(limit_, staging_reserve + replica_bytes_);
  if (capacity > available) {
    co_return MakeError(
        ErrorCode::kStorageFull,
        "the node needs {}, has {} of copies and reserves {} of its snapshot_memory of {}",
        FormatSize(capacity), FormatSize(replica_bytes_), FormatSize(staging_reserve),
        FormatSize(limit_));
  }
  Buffer memory = TakeUnusedBuffer(capacity, std::min(capacity + (capacity / 16), available));
  const uint64_t counted_size = std::max<uint64_t>(capacity, memory.size());
  replica_bytes_ += counted_size;
  boost::scope::scope_exit undo_count([&] { replica_bytes_ -= counted_size; });
  if (memory.empty()) {
    const auto reservation = Reserve(capacity);
    if (!reservation) co_return std::unexpected(reservation.error());
    const Result<Buffer> mapped = co_await MapPrivateMemory(runtime_, capacity);
    if (!mapped) co_return mapped;
    memory = AttachOwner(*mapped, *reservation);
  }
  const auto release = [weak_self = weak_from_this(), memory](void*) {
    const auto self = weak_self.lock();
    if (!self) return;
    const std::scoped_lock lock(self->mutex_);
    self->unused_buffers_.emplace(memory.size(), UnusedBuffer{memory});
    self->replica_bytes_ -= memory.size();
  };
  undo_count.set_active(false);
  co_return Buffer(std::shared_ptr<void>(nullptr, release), memory.span().first(size));
}

void SnapshotMemory::FreeUnusedBuffers(Duration timeout) {
  const TimePoint now = runtime_.clock().Now();
  const std::scoped_lock lock(mutex_);
  for (auto& [size, buffer] : unused_buffers_)
    buffer.first_seen_time = buffer.first_seen_time.value_or(now);
  std::erase_if(unused_buffers_,
                [&](const auto& entry) { return entry.second.first_seen_time <= now - timeout; });
}

}  // namespace tidepool
