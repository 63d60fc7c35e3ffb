#include "format/fragment_writer.h"

#include <algorithm>
#include <utility>

#include "format/manifest_builder.h"
#include "format/manifest_cursor.h"
#include "format/manifest_merge.h"

namespace tidepool {
namespace {

void AddExtents(const StoredObject& object, LeafEncoder& encoder) {
  Extent extent{.object_size = object.size,
                .object_checksum = object.checksum,
                .segment_offset = object.segment_offset,
                .is_removal = object.is_removal};
  if (object.segments.empty()) encoder.AddExtent(object.key, extent);
  for (const SegmentPtr& segment : object.segments) {
    extent.segment = segment.get();
    extent.length = std::min<uint64_t>(segment->length - extent.segment_offset,
                                       object.size - extent.object_offset);
    encoder.AddExtent(object.key, extent);
    extent.object_offset += extent.length;
    extent.segment_offset = 0;
  }
}

size_t EstimateMemorySize(const StoredObject& object) {
  constexpr size_t kSegmentMemorySize = 640;
  size_t size = sizeof(object) + object.key.size();
  for (const SegmentPtr& segment : object.segments) {
    size += sizeof(segment) + (kSegmentMemorySize / segment.use_count());
  }
  return size;
}

}  // namespace

FragmentWriter::FragmentWriter(BlobUploader& uploader, size_t max_run_size)
    : uploader_(uploader), max_run_size_(max_run_size) {}

void FragmentWriter::AddPackedObject(std::string key, ByteView bytes) {
  AddStoredObject(PackObject(std::move(key), bytes));
}

StoredObject FragmentWriter::PackObject(std::string key, ByteView bytes) {
  StoredObject object{
      .key = std::move(key), .size = bytes.size(), .checksum = ComputeHash64(bytes)};
  if (!bytes.empty()) {
    if (pack_ && pack_->free_size() < bytes.size()) SealPack();
    if (!pack_) pack_.emplace(uploader_);
    object.segments = {pack_->segment()};
    object.segment_offset = pack_->size();
    pack_->Append(bytes);
  }
  return object;
}

void FragmentWriter::AddStoredObject(StoredObject object) {
  run_size_ += EstimateMemorySize(object);
  run_.push_back(std::move(object));
  if (run_size_ >= max_run_size_) SpillRun();
}

Task<Result<bool>> FragmentWriter::ContainsKey(PageLoader loader, std::string key) {
  if (std::ranges::contains(run_, key, &StoredObject::key)) co_return true;
  const std::vector<ManifestRoot> runs = spilled_runs_;  // Other tasks may spill meanwhile.
  if (runs.empty()) co_return false;
  if (const Status status = co_await uploader_.Flush(); !status) {
    co_return std::unexpected(status.error());
  }
  for (const ManifestRoot& run : runs) {
    Result<ManifestPagePtr> root = ManifestPage::ParseRoot(run);
    if (!root) co_return std::unexpected(root.error());
    ManifestCursor cursor(loader, *std::move(root), /*max_read_ahead=*/0);
    if (const Status status = co_await cursor.Seek(key); !status) {
      co_return std::unexpected(status.error());
    }
    if (!cursor.IsAtEnd() && cursor.GetKey() == key) co_return true;
  }
  co_return false;
}

Task<Status> FragmentWriter::Flush() {
  SealPack();
  co_return co_await uploader_.Flush();
}

Task<Result<ManifestRoot>> FragmentWriter::Finish(PageLoader loader) {
  if (!run_.empty()) SpillRun();
  const std::vector<ManifestRoot> runs = spilled_runs_;  // Other tasks may spill meanwhile.
  if (const Status status = co_await uploader_.Flush(); !status) {
    co_return std::unexpected(status.error());
  }
  if (runs.size() == 1) co_return runs.front();
  const Result<MergedManifest> merged = co_await MergeRuns(loader, uploader_, runs);
  if (merged && !runs.empty()) {
    spilled_runs_.erase(spilled_runs_.begin() + 1, spilled_runs_.begin() + std::ssize(runs));
    spilled_runs_.front() = merged->root;
  }
  co_return merged.transform([](const MergedManifest& manifest) { return manifest.root; });
}

void FragmentWriter::SealPack() {
  if (pack_) pack_->Seal();
  pack_.reset();
}

void FragmentWriter::SpillRun() {
  SealPack();
  std::ranges::stable_sort(run_, {}, &StoredObject::key);
  LeafEncoder encoder;
  for (size_t index = 0; index < run_.size(); ++index) {
    const bool is_replaced = index + 1 < run_.size() && run_[index + 1].key == run_[index].key;
    if (!is_replaced) AddExtents(run_[index], encoder);
  }
  ManifestBuilder builder(uploader_);
  builder.AddEncodedLeaves(encoder.Finish());
  spilled_runs_.push_back(builder.Finish());
  run_.clear();
  run_size_ = 0;
}

}  // namespace tidepool
