#include "client/change_detection.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include "format/object_hasher.h"

namespace tidepool {
namespace {

// Linux updates the timestamps of a mapped file only at a write to a clean page. By default, a page
// is written back, and so clean again, after about 30 s.
constexpr Duration kMaxDirtyPageAge = 1h;

Task<Result<uint64_t>> ComputeContentChecksum(const ContentReader& read, ContentConsumer consume) {
  ObjectHasher hasher;
  const Status status = co_await read([&](ByteView piece) {
    hasher.Append(piece);
    return consume(piece);
  });
  co_return status.transform([&] { return hasher.GetChecksum(); });
}

Task<Status> ReadContentTwice(const InputFile& file, const ContentReader& read,
                              ContentConsumer consume) {
  const Result<uint64_t> first = co_await ComputeContentChecksum(read, std::move(consume));
  if (!first) co_return std::unexpected(first.error());
  const Result<uint64_t> second =
      co_await ComputeContentChecksum(read, [](ByteView) -> Task<Status> { co_return {}; });
  if (second && *second != *first) co_return MakeChangedFileError(file);
  co_return DiscardValue(second);
}

}  // namespace

std::unexpected<Error> MakeChangedFileError(const InputFile& file) {
  return MakeError(ErrorCode::kConflict, "file {:?} changed while it was being published",
                   file.path);
}

bool NeedsSecondRead(const InputFile& file) {
  if (std::chrono::system_clock::now() < file.info.change_time + kMaxDirtyPageAge) return true;
  // The pages of a file system in memory are never written back.
  struct statfs status{};
  return statfs(file.path.c_str(), &status) != 0 || status.f_type == TMPFS_MAGIC ||
         status.f_type == RAMFS_MAGIC || status.f_type == HUGETLBFS_MAGIC;
}

Task<Status> ReadUnchangedContent(Runtime& runtime, InputFile file, ContentReader read,
                                  ContentConsumer consume) {
  const bool reads_twice = co_await runtime.RunBlocking([file] { return NeedsSecondRead(file); });
  Task<Status> read_content = reads_twice ? ReadContentTwice(file, read, consume) : read(consume);
  if (Status status = co_await read_content; !status) co_return status;
  const Result<FileInfo> info = co_await runtime.disk().GetInfo(file.path);
  if (info && *info != file.info) co_return MakeChangedFileError(file);
  co_return DiscardValue(info);
}

}  // namespace tidepool
