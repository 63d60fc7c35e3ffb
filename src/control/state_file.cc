#include "control/state_file.h"

#include <filesystem>
#include <utility>

#include "base/checksum.h"
#include "base/log.h"

namespace tidepool {
namespace {

constexpr size_t kTrailerSize = 16;
constexpr size_t kMaxFileSize = size_t{64} << 20;
// Seeds the checksum, so a file of another format version is ignored.
constexpr uint64_t kStateFormatVersion = 1;

std::string MakeTrailer(ByteView content) {
  return std::format("{:016x}", ComputeHash64(content, kStateFormatVersion));
}

}  // namespace

StateFile::StateFile(Disk& disk, std::string directory, std::string_view name,
                     std::function<Buffer()> serialize, bool is_durable)
    : disk_(disk),
      directory_(std::move(directory)),
      path_(std::format("{}/{}", directory_, name)),
      serialize_(std::move(serialize)),
      is_durable_(is_durable),
      writes_({}, [this](const auto&, const auto&) { return WriteIfChanged(); }) {}

Task<Result<Buffer>> StateFile::ReadContent() {
  if (directory_.empty()) co_return Buffer();
  const Result<std::unique_ptr<File>> file = co_await disk_.Open(path_, {});
  if (!file) co_return std::unexpected(file.error());
  const uint64_t size = (co_await (*file)->GetInfo()).value_or(FileInfo{}).size;
  if (size >= kTrailerSize && size <= kMaxFileSize) {
    const Buffer bytes = Buffer::AllocateAligned(size);
    const Buffer content = bytes.Slice(0, size - kTrailerSize);
    if (co_await (*file)->ReadAt(0, bytes) == size &&
        AsString(bytes.span()).ends_with(MakeTrailer(content.span()))) {
      co_return content;
    }
  }
  co_return MakeError(ErrorCode::kMalformedData, "state file {} is corrupt", path_);
}

Task<Status> StateFile::WriteContent(Buffer bytes) {
  if (saved_trailer_.empty()) {
    if (Status created = co_await disk_.CreateDirectories(directory_); !created) co_return created;
  }
  const std::string temporary_path = path_ + ".new";
  const Result<std::unique_ptr<File>> file =
      co_await disk_.Open(temporary_path, {.create = true, .mode = 0600});
  if (!file) co_return std::unexpected(file.error());
  Status status = co_await (*file)->WriteAt(0, bytes);
  // Only an earlier process or a failed write leaves a temporary file behind.
  if (status && saved_trailer_.empty()) status = co_await (*file)->Resize(bytes.size());
  if (status && is_durable_) status = co_await (*file)->Sync();
  if (status) status = co_await disk_.Rename(temporary_path, path_, RenameMode::kReplace);
  if (status && is_durable_) status = co_await disk_.SyncDirectory(directory_);
  if (status && is_durable_)
    status = co_await disk_.SyncDirectory(std::filesystem::path(directory_).parent_path());
  co_return status;
}

Task<Status> StateFile::WriteIfChanged() {
  if (directory_.empty()) co_return {};
  const Buffer content = serialize_();
  const std::string trailer = MakeTrailer(content.span());
  if (trailer == saved_trailer_) co_return {};
  const Status status =
      co_await WriteContent(Buffer::FromString(std::string(AsString(content.span())) + trailer));
  if (!std::exchange(saved_trailer_, status ? trailer : "").empty() && !status) {
    LogWarning("cannot write state file", {{"path", path_}, {"error", status.error().message}});
  }
  co_return status;
}

}  // namespace tidepool
