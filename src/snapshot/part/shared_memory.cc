#include "snapshot/part/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "base/huge_pages.h"
#include "base/task_group.h"
#include "client/runtime/process_local.h"

namespace tidepool {
namespace {

constexpr uint64_t kPopulationSize = 8 * kHugePageSize;
constexpr size_t kPopulationConcurrency = 4;

Task<Result<Buffer>> MapMemory(Runtime& runtime, uint64_t size, int protection, int flags,
                               int descriptor) {
  void* base = MapAligned(size, protection, flags, descriptor);
  if (base == MAP_FAILED)
    co_return MakeSystemError(errno, std::format("cannot map {} bytes for a snapshot", size));
  madvise(base, size, MADV_DONTFORK);
  const auto unmap = [size, generation = GetForkGeneration()](void* address) {
    if (GetForkGeneration() == generation) munmap(address, size);
  };
  const Buffer memory(std::shared_ptr<void>(base, unmap), {static_cast<std::byte*>(base), size});
  if ((protection & PROT_WRITE) == 0) co_return memory;
  const auto populate_range = [&](size_t index) -> Task<Status> {
    const uint64_t offset = index * kPopulationSize;
    auto populate = [range = memory.Slice(offset, std::min(kPopulationSize, size - offset))] {
      PopulatePages(range.span());
    };
    co_await runtime.RunOnWorker(std::move(populate));
    co_return {};
  };
  std::ignore = co_await ForEachConcurrently((size + kPopulationSize - 1) / kPopulationSize,
                                             kPopulationConcurrency, populate_range);
  co_return memory;
}

}  // namespace

Task<Result<Buffer>> MapPrivateMemory(Runtime& runtime, uint64_t size) {
  return MapMemory(runtime, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
}

Task<Result<Buffer>> MapSharedMemory(Runtime& runtime, int descriptor, uint64_t size) {
  const bool is_writable = (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR;
  return MapMemory(runtime, size, is_writable ? PROT_READ | PROT_WRITE : PROT_READ, MAP_SHARED,
                   descriptor);
}

Task<Result<Buffer>> ReceiveSharedMemory(Runtime& runtime, Address address, Security security,
                                         uint64_t size) {
  const auto stream = co_await runtime.network().Connect(address, security);
  if (!stream) co_return std::unexpected(stream.error());
  const std::shared_ptr<const int> descriptor = (*stream)->peer().shared_descriptor;
  if (!descriptor) co_return MakeError(ErrorCode::kUnavailable, "the node sent no descriptor");
  co_return co_await MapSharedMemory(runtime, *descriptor, size);
}

Result<FileDescriptor> ReopenReadOnly(const FileDescriptor& file) {
  FileDescriptor copy(
      open(std::format("/proc/self/fd/{}", file.get()).c_str(), O_RDONLY | O_CLOEXEC));
  if (!copy) return MakeSystemError(errno, "cannot reopen the shared memory of a snapshot");
  return copy;
}

Result<FileDescriptor> CreateSharedMemory(uint64_t size) {
  FileDescriptor file(memfd_create("tidepool-snapshot", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  // The mode keeps a reader from reopening it for writing.
  if (!file || fchmod(file.get(), S_IRUSR) != 0 ||
      ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return MakeSystemError(errno, "cannot create the shared memory of a snapshot");
  }
  return file;
}

}  // namespace tidepool
