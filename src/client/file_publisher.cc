#include "client/file_publisher.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "client/change_detection.h"
#include "client/directory_scanner.h"
#include "client/task_pool.h"
#include "io/file_descriptor.h"
#include "io/file_status.h"

namespace tidepool {
namespace {

constexpr size_t kFileConcurrency = 8;
// Small files are read in batches, because a thread handoff costs more than reading one.
constexpr size_t kMaxBatchFileCount = 256;
constexpr size_t kReadSize = kMaxPackedObjectSize;

// Fills `output` from `offset`, and then checks that the file has not changed since the scan.
Status ReadUnchangedFile(const InputFile& file, uint64_t offset, MutableByteView output) {
  auto make_error = [&] {
    return MakeSystemError(errno, std::format("cannot read {:?}", file.path));
  };
  const FileDescriptor descriptor(open(file.path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!descriptor) return make_error();
  while (!output.empty()) {
    const ssize_t count =
        pread(descriptor.get(), output.data(), output.size(), static_cast<off_t>(offset));
    if (count < 0) return make_error();
    if (count == 0) break;
    offset += count;
    output = output.subspan(count);
  }
  struct stat status{};
  if (fstat(descriptor.get(), &status) != 0) return make_error();
  if (!output.empty() || ConvertStat(status) != file.info) return MakeChangedFileError(file);
  return {};
}

Status ReadSmallFile(const InputFile& file, MutableByteView output) {
  Status status = ReadUnchangedFile(file, 0, output);
  if (!status || !NeedsSecondRead(file)) return status;
  const Buffer second = Buffer::Allocate(output.size());
  status = ReadUnchangedFile(file, 0, second.span());
  if (status && AsString(second.span()) != AsString(output)) return MakeChangedFileError(file);
  return status;
}

// Returns the concatenated contents of `files`.
Result<Buffer> ReadSmallFiles(const std::vector<InputFile>& files, size_t total_size) {
  Buffer contents = Buffer::Allocate(total_size);
  MutableByteView remaining = contents.span();
  for (const InputFile& file : files) {
    const Status status = ReadSmallFile(file, remaining.first(file.info.size));
    if (!status) return std::unexpected(status.error());
    remaining = remaining.subspan(file.info.size);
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
    if (batch_.size() < kMaxBatchFileCount && batch_size_ < kReadSize) co_return {};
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
      ObjectHasher hasher;
      Status status = co_await ReadPieces(file, [&](ByteView piece) -> Task<Status> {
        hasher.Append(piece);
        co_return {};
      });
      if (!status) co_return status;
      Result<bool> is_reused = false;
      if (hasher.GetChecksum() == object->checksum)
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
    Status status = co_await ReadPieces(file, [&](ByteView piece) {
      progress_.byte_count.Add(piece.size());
      return draft_.Append(**object, piece);
    });
    if (!status) co_return status;
    progress_.object_count.Add();
    co_return co_await draft_.CloseObject(**object);
  }

  Task<Status> ReadPieces(const InputFile& file, ContentConsumer consume) {
    return ReadUnchangedContent(runtime_, file,
                                std::bind_front(&FilePublisher::ReadPiecesOnce, this, file),
                                std::move(consume));
  }

  Task<Status> ReadPiecesOnce(InputFile file, ContentConsumer consume) {
    const Buffer buffer = Buffer::Allocate(kReadSize);
    Status status;
    for (uint64_t offset = 0; status && offset < file.info.size; offset += kReadSize) {
      const Buffer piece = buffer.Slice(0, std::min(kReadSize, file.info.size - offset));
      status = co_await runtime_.RunBlocking(
          [=] { return ReadUnchangedFile(file, offset, piece.span()); });
      if (status) status = co_await consume(piece.span());
    }
    co_return status;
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
