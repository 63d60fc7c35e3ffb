#include "format/blob_uploader.h"

#include <random>
#include <utility>

#include "format/blob_name.h"

namespace tidepool {
namespace {

constexpr size_t kTargetPageBlobSize = size_t{4} << 20;

}  // namespace

BlobUploader::BlobUploader(BlobSink sink, std::string prefix, size_t capacity, bool is_sharded)
    : sink_(std::move(sink)),
      prefix_(std::move(prefix)),
      capacity_(capacity),
      is_sharded_(is_sharded) {}

std::string BlobUploader::GenerateName() {
  if (is_sharded_) return FormatBlobName(prefix_, next_sequence_++);
  std::random_device device;  // The names of temporary files reveal the state of a Random.
  return prefix_ + std::to_string(std::uniform_int_distribution<uint64_t>()(device));
}

void BlobUploader::StartUpload(Blob blob) {
  pending_bytes_ += blob.GetSize();
  pending_indexes_.insert(started_count_);
  uploads_.Spawn(UploadBlob(started_count_++, std::move(blob)));
}

UploadReservation BlobUploader::Reserve(size_t size) {
  pending_bytes_ += size;
  return {this, {size}};
}

void ReservationReleaser::operator()(BlobUploader* uploader) const {
  uploader->pending_bytes_ -= size;
  uploader->upload_ended_.NotifyAll();
}

PageReference BlobUploader::AddPage(ByteView page) {
  auto [blob, offset] = AddPages(std::string(AsString(page)));
  return PageReference::FromBytes(std::move(blob), offset, page);
}

BlobPosition BlobUploader::AddPages(std::string pages) {
  if (page_blob_.size() + pages.size() > kTargetPageBlobSize) UploadPages();
  const size_t offset = page_blob_.size();
  if (offset == 0) {
    page_blob_name_ = GenerateName();
    page_blob_ = std::move(pages);
  } else {
    page_blob_ += pages;
  }
  return {.blob = page_blob_name_, .offset = offset};
}

Task<Status> BlobUploader::WaitForCapacity() {
  return WaitForUploads([this] { return pending_bytes_ < capacity_; });
}

Task<Status> BlobUploader::Flush() {
  UploadPages();
  const uint64_t end_index = started_count_;
  co_return co_await WaitForUploads(
      [&] { return pending_indexes_.empty() || *pending_indexes_.begin() >= end_index; });
}

Task<Status> BlobUploader::WaitForUploads(std::function<bool()> is_finished) {
  while (!is_finished()) {
    for (auto& [index, blob] : std::exchange(failed_blobs_, {}))
      uploads_.Spawn(UploadBlob(index, std::move(blob)));
    co_await upload_ended_.Wait();
    if (!failed_blobs_.empty()) co_return last_failure_;
  }
  co_return {};
}

void BlobUploader::UploadPages() {
  if (page_blob_.empty()) return;
  StartUpload(
      {.name = page_blob_name_, .buffers = {Buffer::FromString(std::exchange(page_blob_, {}))}});
}

Task<> BlobUploader::UploadBlob(uint64_t index, Blob blob) {
  if (const Status status = co_await sink_(blob)) {
    pending_bytes_ -= blob.GetSize();
    pending_indexes_.erase(index);
  } else {
    last_failure_ = AddContext(status.error(), std::format("cannot store blob '{}'", blob.name));
    failed_blobs_.emplace_back(index, std::move(blob));
  }
  upload_ended_.NotifyAll();
}

}  // namespace tidepool
