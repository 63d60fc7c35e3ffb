#include "cache/arena.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/align/align_up.hpp>
#include <cerrno>
#include <cstring>
#include <new>
#include <utility>

#include "base/huge_pages.h"
#include "base/resource_limits.h"
#include "base/units.h"

namespace tidepool {
namespace {

constexpr uint64_t kFormatVersion = 2;
// The index and the per-chunk bookkeeping take at most this fraction of a cache of whole chunks.
constexpr uint64_t kOverheadDivisor = 256;
// F_SEAL_FUTURE_WRITE of Linux 5.1, which the build's C library predates.
constexpr int kSealFutureWrite = 0x10;

}  // namespace

Arena::Layout Arena::Layout::Compute(uint64_t size, uint32_t shard_count, uint32_t stripe_size) {
  const uint64_t chunk_count = std::max(size / shard_count, kMinShardMemorySize) / kChunkSize;
  const uint64_t page_count = (chunk_count - (chunk_count / kOverheadDivisor)) * kBlocksPerChunk;
  return {kFormatVersion, shard_count, static_cast<uint32_t>(page_count), stripe_size};
}

size_t Arena::Layout::GetIndexOffset(size_t shard_index) const {
  return kSystemPageSize +
         (shard_index * BlockIndex::GetBucketCount(pages_per_shard) * sizeof(BlockIndex::Bucket));
}

size_t Arena::Layout::GetPagesOffset(size_t shard_index) const {
  return boost::alignment::align_up(GetIndexOffset(shard_count), kHugePageSize) +
         (shard_index * pages_per_shard * kBlockSize);
}

Result<std::shared_ptr<Arena>> Arena::MapMemory(Layout layout, int protection, int flags,
                                                int descriptor) {
  void* base = MapAligned(layout.GetSize(), protection, flags, descriptor);
  if (base == MAP_FAILED) return MakeSystemError(errno, "cannot map the cache memory");
  // A child never unmaps its parent's objects, so it would keep this memory after a node's restart.
  if (descriptor >= 0) madvise(base, layout.GetSize(), MADV_DONTFORK);
  return std::shared_ptr<Arena>(new Arena(layout, static_cast<std::byte*>(base)));
}

Result<std::shared_ptr<Arena>> Arena::CreateShared(uint64_t size, uint32_t shard_count,
                                                   uint32_t stripe_size) {
  if (const uint64_t max_size = ReadResourceLimits().memory_size; size > max_size) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cache.memory_size is {}, but the machine or the node's cgroup has only {}",
                     FormatSize(size), FormatSize(max_size));
  }
  const Layout layout = Layout::Compute(size, shard_count, stripe_size);
  FileDescriptor file(memfd_create("tidepool-cache", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.get(), static_cast<off_t>(layout.GetSize())) != 0) {
    return MakeSystemError(errno, "cannot create the cache memory");
  }
  auto arena = MapMemory(layout, PROT_READ | PROT_WRITE, MAP_SHARED, file.get());
  if (!arena) return arena;
  // After sealing, this mapping is the only writable one, and no client can cause a SIGBUS.
  if (fcntl(file.get(), F_ADD_SEALS,
            F_SEAL_SHRINK | F_SEAL_GROW | kSealFutureWrite | F_SEAL_SEAL) != 0) {
    return MakeSystemError(errno, "cannot seal the cache memory, which requires Linux 5.1");
  }
  std::memcpy((*arena)->base_, &layout, sizeof(layout));
  (*arena)->descriptor_ = std::make_shared<const FileDescriptor>(std::move(file));
  return arena;
}

std::shared_ptr<Arena> Arena::CreatePrivate(uint64_t size, uint32_t shard_count,
                                            uint32_t stripe_size) {
  auto arena = MapMemory(Layout::Compute(size, shard_count, stripe_size), PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
  if (!arena) throw std::bad_alloc();
  // Huge pages would multiply the resident size of thousands of nearly empty simulated nodes.
  madvise((*arena)->base_, (*arena)->layout_.GetSize(), MADV_NOHUGEPAGE);
  return std::move(*arena);
}

Result<std::shared_ptr<const Arena>> Arena::MapReadOnly(int descriptor) {
  Layout layout;
  struct stat status = {};
  if (pread(descriptor, &layout, sizeof(layout), 0) < 0 || fstat(descriptor, &status) != 0) {
    return MakeSystemError(errno, "cannot read the node's cache memory");
  }
  if (layout.format_version != kFormatVersion) {
    return MakeError(ErrorCode::kMalformedData,
                     "the node's cache memory has format version {}, expected {}",
                     layout.format_version, kFormatVersion);
  }
  if (layout.shard_count == 0 || layout.shard_count > kMaxShardCount ||
      std::cmp_not_equal(layout.GetSize(), status.st_size)) {
    return MakeError(ErrorCode::kMalformedData,
                     "cache memory of {} bytes cannot hold {} shards of {} pages", status.st_size,
                     layout.shard_count, layout.pages_per_shard);
  }
  return MapMemory(layout, PROT_READ, MAP_SHARED, descriptor);
}

void Arena::PopulateShard(size_t shard_index, const std::stop_token& stop) const {
  const ArenaShard shard = GetShard(shard_index);
  PopulatePages({shard.pages, size_t{shard.page_count} * kBlockSize}, stop);
}

Arena::~Arena() { munmap(base_, layout_.GetSize()); }

ArenaShard Arena::GetShard(size_t shard_index) const {
  auto* buckets =
      reinterpret_cast<BlockIndex::Bucket*>(base_ + layout_.GetIndexOffset(shard_index));
  return {.index = BlockIndex({buckets, BlockIndex::GetBucketCount(layout_.pages_per_shard)}),
          .pages = base_ + layout_.GetPagesOffset(shard_index),
          .page_count = layout_.pages_per_shard};
}

}  // namespace tidepool
