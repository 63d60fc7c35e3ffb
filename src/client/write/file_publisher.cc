#include "client/write/file_publisher.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "client/runtime/task_pool.h"
#include "client/write/change_detection.h"
#include "client/write/directory_scanner.h"
#include "io/file_descriptor.h"
#include "io/file_status.h"

namespace tidepool {
namespace {

constexpr size_t kFileConcurrency = 8;
// Small files are read in batches, because a thread handoff costs more than reading one.
constexpr size_t kMaxBatchFileCount = 256;
constexpr size_t kMinBatchSize = kMaxPackedObjectSize;

// Fills `outputs` from `offset`, and passes each to the optional `on_filled`. It then checks that
// the file has not changed since the scan.
Status ReadUnchangedFile(const InputFile& file, uint64_t offset, std::span<const Buffer> outputs,
                         const std::function<void(ByteView)>& on_filled = {}) {
  auto make_error = [&] {
    return MakeSystemError(errno, std::format("cannot read {:?}", file.path));
  };
  const FileDescriptor descriptor(open(file.path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!descriptor) return make_error();
  // The disk then has the whole range queued. The kernel limits the size of each such request.
  for (size_t index = 1; index < outputs.size(); ++index) {
    posix_fadvise(descriptor.get(), static_cast<off_t>(offset + (index * kSliceSize)), kSliceSize,
                  POSIX_FADV_WILLNEED);
  }
  for (const Buffer& output : outputs) {
    for (MutableByteView rest = output.span(); !rest.empty();) {
      const ssize_t count =
          pread(descriptor.get(), rest.data(), rest.size(), static_cast<off_t>(offset));
      if (count < 0) return make_error();
      if (count == 0) return MakeChangedFileError(file);
      offset += count;
      rest = rest.subspan(count);
    }
    if (on_filled) on_filled(output.span());
  }
  struct stat status{};
  if (fstat(descriptor.get(), &status) != 0) return make_error();
  if (ConvertStat(status) != file.info) return MakeChangedFileError(file);
  return {};
}

// Reads `file` on worker threads, one part at a time, through a single small buffer.
ContentRead ComputeFileChecksum(Runtime& runtime, BufferPool& pool, InputFile file) {
  const auto hasher = std::make_shared<ObjectHasher>();
  const Buffer buffer = pool.Allocate(kSliceSize);
  for (uint64_t begin = 0; begin < file.info.size; begin += kPartSize) {
    const uint64_t end = std::min(begin + kPartSize, file.info.size);
    std::vector<Buffer> outputs;
    for (uint64_t offset = begin; offset < end; offset += buffer.size())
      outputs.push_back(buffer.Slice(0, std::min(buffer.size(), end - offset)));
    auto read = [=] {
      return ReadUnchangedFile(file, begin, outputs,
                               std::bind_front(&ObjectHasher::Append, hasher));
    };
    const Status status = co_await runtime.RunBlocking(std::move(read));
    if (!status) co_return std::unexpected(status.error());
  }
  co_return hasher->GetChecksum();
}

Status ReadSmallFile(const InputFile& file, const Buffer& output) {
  Status status = ReadUnchangedFile(file, 0, {&output, 1});
  if (!status || !NeedsSecondRead(file)) return status;
  const Buffer second = Buffer::Allocate(output.size());
  status = ReadUnchangedFile(file, 0, {&second, 1});
  if (status && AsString(second.span()) != AsString(output.span()))
    return MakeChangedFileError(file);
  return status;
}

// Returns the concatenated contents of `files`.
Result<Buffer> ReadSmallFiles(const std::vector<InputFile>& files, size_t total_size) {
  Buffer contents = Buffer::Allocate(total_size);
  Buffer remaining = contents;
  for (const InputFile& file : files) {
    const Status status = ReadSmallFile(file, remaining.Slice(0, file.info.size));
    if (!status) return std::unexpected(status.error());
    remaining = remaining.Slice(file.info.size);
  }
  return contents;
}

class FilePublisher {
 public:
  FilePublisher(DraftWriter& draft, ProgressCounters& progress)
      : draft_(draft), runtime_(draft.context().runtime), progress_(progress) {}

  Task<Status> PublishFile(std::string key, std::string path) {
    const Result<FileInfo> info = co_await runtime_.disk().GetInfo(path);
    if (!info) co_return std::unexpected(info.error());
    if (info->type != FileType::kRegular) {
      co_return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a regular file", path);
    }
    const InputFile file{.key = std::move(key), .path = std::move(path), .info = *info};
    if (Status status = co_await SubmitFile(file); !status) co_return status;
    co_return co_await JoinWrites();
  }

  Task<Status> PublishDirectory(std::string directory, std::string key_prefix) {
    const DirectoryVisitor visitor{
        .count_file = [this](const InputFile& file) { progress_.AddToTotals(file.info.size); },
        .visit_file = std::bind_front(&FilePublisher::SubmitFile, this)};
    Status status = co_await ScanDirectory(runtime_, directory, key_prefix, visitor);
    if (status) status = co_await JoinWrites();
    co_return status;
  }

 private:
  Task<Status> JoinWrites() {
    Status status = co_await SubmitBatch();
    if (status) status = co_await pool_.Join();
    co_return status;
  }

  Task<Status> SubmitFile(InputFile file) {
    if (file.info.size > kMaxPackedObjectSize) {
      co_return co_await pool_.Submit(WriteLargeFile(std::move(file)));
    }
    batch_size_ += file.info.size;
    batch_.push_back(std::move(file));
    if (batch_.size() < kMaxBatchFileCount && batch_size_ < kMinBatchSize) co_return {};
    co_return co_await SubmitBatch();
  }

  Task<Status> SubmitBatch() {
    auto files = std::make_shared<const std::vector<InputFile>>(std::exchange(batch_, {}));
    return pool_.Submit(WriteSmallFiles(std::move(files), std::exchange(batch_size_, 0)));
  }

  Task<Status> WriteSmallFiles(std::shared_ptr<const std::vector<InputFile>> files,
                               size_t total_size) {
    const uint64_t batch_index = started_batch_count_++;
    const Result<Buffer> contents =
        co_await runtime_.RunBlocking([=] { return ReadSmallFiles(*files, total_size); });
    if (!contents) co_return std::unexpected(contents.error());
    // Packing in key order lets a reader that follows a listing be read ahead.
    while (packed_batch_count_ != batch_index) co_await batch_packed_.Wait();
    ByteView remaining = contents->span();
    for (const InputFile& file : *files) {
      Status status = co_await WriteSmallFile(file.key, remaining.first(file.info.size));
      if (!status) co_return status;
      remaining = remaining.subspan(file.info.size);
    }
    ++packed_batch_count_;
    batch_packed_.NotifyAll();
    progress_.object_count.Add(files->size());
    progress_.byte_count.Add(total_size);
    co_return {};
  }

  Task<Status> WriteSmallFile(const std::string& key, ByteView content) {
    auto base = co_await draft_.FindBaseObject(key, content.size());
    if (!base) co_return std::unexpected(base.error());
    if (auto& object = *base; object && object->checksum == ComputeHash64(content)) {
      const Result<bool> is_reused = co_await draft_.TryReuseBaseObject(*std::move(object));
      if (is_reused != false) co_return DiscardValue(is_reused);
    }
    co_return co_await draft_.Write(key, content);
  }

  Task<Status> WriteLargeFile(InputFile file) {
    auto base = co_await draft_.FindBaseObject(file.key, file.info.size);
    if (!base) co_return std::unexpected(base.error());
    if (std::optional<StoredObject>& object = *base) {
      const Result<uint64_t> checksum = co_await ReadUnchanged(file, ComputeChecksumOf(file));
      if (!checksum) co_return DiscardValue(checksum);
      Result<bool> is_reused = false;
      if (*checksum == object->checksum)
        is_reused = co_await draft_.TryReuseBaseObject(*std::move(object));
      if (is_reused != false) {
        progress_.object_count.Add();
        progress_.byte_count.Add(file.info.size);
        co_return DiscardValue(is_reused);
      }
    }
    co_return co_await UploadLargeFile(file);
  }

  Task<Status> UploadLargeFile(const InputFile& file) {
    const auto object = draft_.CreateObject(file.key);
    if (!object) co_return std::unexpected(object.error());
    const Result<uint64_t> checksum = co_await ReadUnchanged(file, AppendFile(file, **object));
    if (!checksum) co_return DiscardValue(checksum);
    progress_.object_count.Add();
    co_return co_await draft_.CloseObject(**object);
  }

  ContentRead AppendFile(const InputFile& file, ObjectBuilder& object) {
    for (uint64_t offset = 0; offset < file.info.size; offset += kPartSize) {
      const size_t size = std::min<uint64_t>(kPartSize, file.info.size - offset);
      const Status status =
          co_await object.AppendPart(size, std::bind_front(ReadUnchangedFile, file, offset));
      if (!status) co_return std::unexpected(status.error());
      progress_.byte_count.Add(size);
    }
    co_return (co_await object.Finish()).transform([](const StoredObject& stored) {
      return stored.checksum;
    });
  }

  ContentRead ComputeChecksumOf(const InputFile& file) {
    return ComputeFileChecksum(runtime_, draft_.buffers(), file);
  }

  ContentRead ReadUnchanged(const InputFile& file, ContentRead read) {
    return ReadUnchangedContent(runtime_, draft_.write_monitor(), file, std::move(read),
                                ComputeChecksumOf(file));
  }

  DraftWriter& draft_;
  Runtime& runtime_;
  ProgressCounters& progress_;
  std::vector<InputFile> batch_;
  size_t batch_size_ = 0;
  uint64_t started_batch_count_ = 0;
  uint64_t packed_batch_count_ = 0;
  Signal batch_packed_;
  TaskPool pool_{kFileConcurrency};
};

}  // namespace

Task<Status> PublishFile(DraftWriter& draft, std::string key, std::string path) {
  ProgressCounters progress;
  FilePublisher publisher(draft, progress);
  co_return co_await publisher.PublishFile(std::move(key), std::move(path));
}

Task<Status> PublishDirectory(DraftWriter& draft, std::string directory, std::string key_prefix,
                              DirectoryMode mode, ProgressCounters& progress) {
  Result<std::string> normalized_prefix = NormalizeKeyPrefix(key_prefix);
  if (!normalized_prefix) co_return std::unexpected(normalized_prefix.error());
  FilePublisher publisher(draft, progress);
  const auto write_objects = [&]() -> Task<Status> {
    // A file then replaces the removal of its key, and reuses the base version's bytes.
    Status status;
    if (mode == DirectoryMode::kMirror)
      status = co_await draft.RemoveBaseObjects(*normalized_prefix);
    if (status) status = co_await publisher.PublishDirectory(directory, *normalized_prefix);
    co_return status;
  };
  co_return co_await draft.RunAtomically(write_objects());
}

}  // namespace tidepool
