#include "format/blob_uploader.h"

#include <utility>

namespace tidepool {
namespace {

constexpr size_t kMaxPageBlobSize = size_t{4} << 20;

}  // namespace

BlobUploader::BlobUploader(BlobSink sink, std::string prefix, size_t capacity)
    : sink_(std::move(sink)), prefix_(std::move(prefix)), capacity_(capacity) {}

std::string BlobUploader::GenerateName() { return prefix_ + std::to_string(next_sequence_++); }

void BlobUploader::StartUpload(std::string name, Buffer bytes, ChunkKind kind) {
  if (!status_) return;
  uploading_bytes_ += bytes.size();
  uploads_.Spawn(UploadBlob(std::move(name), std::move(bytes), kind));
}

PageReference BlobUploader::AddPage(ByteView page) {
  if (page_blob_.size() + page.size() > kMaxPageBlobSize) UploadPages();
  if (page_blob_.empty()) page_blob_name_ = GenerateName();
  const size_t offset = page_blob_.size();
  page_blob_ += AsString(page);
  return PageReference::FromBytes(page_blob_name_, offset, page);
}

Task<Status> BlobUploader::WaitForCapacity() {
  while (status_ && !HasCapacity()) co_await upload_ended_.Wait();
  co_return status_;
}

Task<Status> BlobUploader::Flush() {
  UploadPages();
  while (status_ && uploading_bytes_ > 0) co_await upload_ended_.Wait();
  co_return status_;
}

void BlobUploader::UploadPages() {
  if (page_blob_.empty()) return;
  StartUpload(page_blob_name_, Buffer::FromString(std::exchange(page_blob_, {})),
              ChunkKind::kMetadata);
}

Task<> BlobUploader::UploadBlob(std::string name, Buffer bytes, ChunkKind kind) {
  const Status status = co_await sink_(name, bytes, kind);
  if (!status && status_) {
    status_ = AddContext(status.error(), std::format("cannot store blob '{}'", name));
  }
  uploading_bytes_ -= bytes.size();
  upload_ended_.NotifyAll();
}

}  // namespace tidepool
