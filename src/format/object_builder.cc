#include "format/object_builder.h"

#include <algorithm>
#include <utility>

#include "base/scoped_count.h"

namespace tidepool {
namespace {

// The objects that are being appended to share this number. More would only wait for the object's
// checksum, which is about three times as fast as the rest of a part's processing.
constexpr uint64_t kMaxConcurrentPartCount = 4;

}  // namespace

ObjectBuilder::ObjectBuilder(Runtime& runtime, FragmentWriter& fragment, std::string key,
                             CapacityWaiter wait_for_capacity)
    : runtime_(runtime),
      fragment_(fragment),
      wait_for_capacity_(std::move(wait_for_capacity)),
      object_{.key = std::move(key)},
      part_(fragment.uploader().buffers()) {}

Task<Status> ObjectBuilder::Append(ByteView bytes) {
  return AppendBuffers({WrapConstBytes(nullptr, bytes)}, Ownership::kCopied);
}

Task<Status> ObjectBuilder::AppendOwned(std::vector<Buffer> buffers) {
  return AppendBuffers(std::move(buffers), Ownership::kOwned);
}

Task<Status> ObjectBuilder::AppendBorrowed(std::vector<Buffer> buffers, bool is_last) {
  Status status = co_await AppendBuffers(std::move(buffers), Ownership::kBorrowed);
  if (status && is_last) status = co_await SubmitBufferedPart();
  if (!status) co_return status;
  part_.CopyBorrowedBytes();
  while (filled_count_ < started_count_) co_await part_advanced_.Wait();
  co_return {};
}

Task<Status> ObjectBuilder::AppendPart(size_t size, SliceFiller fill) {
  const ScopedCount appending(fragment_.uploader().appending_object_count(), 1);
  if (Status status = co_await WaitForPartSlot(); !status) co_return status;
  std::vector<Buffer> chunks;
  for (size_t offset = 0; offset < size; offset += kChunkSize)
    chunks.push_back(
        fragment_.uploader().buffers().Allocate(std::min<size_t>(kChunkSize, size - offset)));
  object_.size += size;
  StartPart(std::move(chunks), std::move(fill));
  co_return {};
}

Task<Result<StoredObject>> ObjectBuilder::Finish() {
  if (is_finished_) co_return object_;
  const bool is_packed = object_.size <= kMaxPackedObjectSize;
  Task<Status> prepare = is_packed ? wait_for_capacity_() : SubmitBufferedPart();
  if (const Status status = co_await prepare; !status) co_return std::unexpected(status.error());
  if (is_packed) {
    object_ = fragment_.PackObject(std::move(object_.key), AsBytes(packable_bytes_));
  } else {
    co_await processing_.Join();
    if (!fill_status_) co_return std::unexpected(fill_status_.error());
    segment_->Seal();
    object_.checksum = hasher_->GetChecksum();
  }
  is_finished_ = true;
  co_return object_;
}

Task<Status> ObjectBuilder::AppendBuffers(std::vector<Buffer> buffers, Ownership ownership) {
  const ScopedCount appending(fragment_.uploader().appending_object_count(), 1);
  Status status = co_await wait_for_capacity_();
  if (!status) co_return status;
  object_.size += GetTotalSize(buffers);
  if (object_.size <= kMaxPackedObjectSize) {
    for (const Buffer& buffer : buffers) packable_bytes_ += AsString(buffer.span());
    co_return {};
  }
  if (!packable_bytes_.empty()) {
    status = co_await AppendToParts(Buffer::FromString(std::exchange(packable_bytes_, {})),
                                    Ownership::kCopied);
  }
  for (Buffer& buffer : buffers) {
    if (status) status = co_await AppendToParts(std::move(buffer), ownership);
  }
  co_return status;
}

Task<Status> ObjectBuilder::AppendToParts(Buffer bytes, Ownership ownership) {
  while (!bytes.empty()) {
    if (ownership == Ownership::kBorrowed) {
      bytes = bytes.Slice(part_.BorrowPrefix(bytes));
    } else {
      bytes = bytes.Slice(ownership == Ownership::kCopied ? part_.CopyPrefix(bytes.span())
                                                          : part_.SharePrefix(bytes));
    }
    if (part_.is_full()) {
      if (Status status = co_await SubmitBufferedPart(); !status) co_return status;
    }
    // Yields, so that uploads and this client's reads proceed during a long copy.
    if (ownership != Ownership::kBorrowed && part_.size() % kChunkSize == 0)
      co_await runtime_.clock().Sleep(Duration::zero());
  }
  co_return {};
}

Task<Status> ObjectBuilder::SubmitBufferedPart() {
  if (part_.size() == 0) co_return {};
  co_return (co_await WaitForPartSlot()).transform([this] {
    SliceFiller fill = part_.TakeFiller();
    StartPart(part_.TakeChunks(), std::move(fill));
  });
}

Task<Status> ObjectBuilder::WaitForPartSlot() {
  const uint64_t& object_count = fragment_.uploader().appending_object_count();
  while ((started_count_ - processed_count_) * std::max<uint64_t>(object_count, 1) >=
         kMaxConcurrentPartCount)
    co_await part_advanced_.Wait();
  if (!fill_status_) co_return fill_status_;
  co_return co_await wait_for_capacity_();
}

void ObjectBuilder::StartPart(std::vector<Buffer> chunks, SliceFiller fill) {
  if (!hasher_) hasher_ = std::make_shared<ObjectHasher>();
  UploadReservation reservation = fragment_.uploader().Reserve(GetTotalSize(chunks));
  processing_.Spawn(
      ProcessPart(started_count_++, std::move(chunks), std::move(fill), std::move(reservation)));
}

Task<> ObjectBuilder::ProcessPart(uint64_t index, std::vector<Buffer> chunks, SliceFiller fill,
                                  UploadReservation /*reservation*/) {
  // The oldest part extends the object's checksum while it is in the cache. Another needs a second
  // pass.
  const bool is_oldest = index == processed_count_;
  auto fill_part = [chunks, fill = std::exchange(fill, nullptr),
                    hasher = is_oldest ? hasher_ : nullptr] mutable {
    // The filler is released here, since it can refer to the caller's memory.
    return FillAndChecksumPart(chunks, std::exchange(fill, nullptr), hasher.get());
  };
  Result<PartChecksums> checksums = co_await runtime_.RunBlocking(std::move(fill_part));
  ++filled_count_;
  part_advanced_.NotifyAll();
  while (processed_count_ < index) co_await part_advanced_.Wait();
  if (fill_status_) fill_status_ = DiscardValue(checksums);
  if (fill_status_ && !is_oldest) {
    auto hash_part = [chunks, hasher = hasher_] {
      for (const Buffer& chunk : chunks) hasher->Append(chunk.span());
      return Status();
    };
    fill_status_ = co_await runtime_.RunBlocking(std::move(hash_part));
  }
  if (fill_status_) UploadPart(std::move(chunks), *std::move(checksums));
  ++processed_count_;
  part_advanced_.NotifyAll();
}

void ObjectBuilder::UploadPart(std::vector<Buffer> chunks, PartChecksums checksums) {
  if (!segment_ || segment_->free_size() == 0) {
    if (segment_) segment_->Seal();
    segment_.emplace(fragment_.uploader());
    object_.segments.push_back(segment_->segment());
  }
  fragment_.uploader().StartUpload(segment_->AddPart(std::move(chunks), std::move(checksums)));
}

}  // namespace tidepool
