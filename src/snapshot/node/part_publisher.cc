#include "snapshot/node/part_publisher.h"

#include <optional>
#include <utility>

#include "base/resource_limits.h"
#include "base/scoped_count.h"
#include "client/write/window_reader.h"
#include "snapshot/part/part_upload.h"

namespace tidepool {
namespace {

// Together they bound the memory of uploads, which snapshot_memory does not count.
constexpr size_t kMaxUploadCount = 2;
constexpr uint64_t kUploadBufferSize = 128 << 20;
constexpr size_t kMaxUploadThreadCount = 8;

Task<Status> CopyObject(VersionReader& part, ObjectInfo object, DraftWriter& draft) {
  const auto builder = draft.CreateObject(object.key);
  if (!builder) co_return std::unexpected(builder.error());
  const auto read_range = [&](uint64_t offset, std::vector<Buffer> chunks) -> Task<Status> {
    const auto read_chunk = [&](size_t index) -> Task<Status> {
      const uint64_t start = offset + (index * kChunkSize);
      const Result<size_t> length = co_await part.Read(object.key, start, chunks[index].span());
      if (!length || *length == chunks[index].size()) co_return DiscardValue(length);
      co_return MakeError(ErrorCode::kMalformedData, "object {:?} ends at offset {}, not {}",
                          object.key, start + *length, object.size);
    };
    const Status status = co_await ForEachConcurrently(chunks.size(), chunks.size(), read_chunk);
    co_await draft.context().runtime.clock().Sleep(0s);  // The thread also serves reads.
    co_return status;
  };
  const Status status =
      co_await ReadWindows(draft.buffers(), object.size, kPartSize, read_range,
                           std::bind_front(&ObjectBuilder::AppendOwned, builder->get()));
  if (!status) co_return status;
  co_return co_await draft.CloseObject(**builder);
}

Task<Status> CopyObjects(std::shared_ptr<PieceFetcher> fetcher, PartReaderOptions options,
                         DraftWriter& draft) {
  const auto part = co_await OpenPartReader(draft.context(), std::move(fetcher), options);
  if (!part) co_return std::unexpected(part.error());
  for (ListOptions listing;;) {
    const Result<ListPage> page = co_await (*part)->List(listing);
    if (!page) co_return std::unexpected(page.error());
    for (const ObjectInfo& object : page->objects) {
      if (Status status = co_await CopyObject(**part, object, draft); !status) co_return status;
    }
    if (!page->next_start_after) co_return {};
    listing.start_after = *page->next_start_after;
  }
}

}  // namespace

PartPublisher::PartPublisher(Runtime& runtime, ClientConfig config, ClientEnvironment environment,
                             std::shared_ptr<PieceFetcher> fetcher)
    : runtime_(runtime),
      config_(std::move(config)),
      environment_(std::move(environment)),
      fetcher_(std::move(fetcher)),
      slots_(kMaxUploadCount) {
  config_.upload_buffer = kUploadBufferSize;
  if (environment_.loop != nullptr)
    config_.upload_threads =
        std::min<size_t>(ReadResourceLimits().core_count, kMaxUploadThreadCount);
}

Task<Status> PartPublisher::PublishPart(const PartReaderOptions& part,
                                        wire::SnapshotUploadT upload) {
  const Permit slot = co_await slots_.Acquire();
  if (!core_) core_ = std::make_unique<ClientCore>(runtime_, config_, environment_);
  const auto write_objects = [&](DraftWriter& draft) -> Task<Status> {
    const auto record_writes = [&] {
      if (draft.stored_blob_count() > 0) writable_drafts_[part.dataset] = draft.info().attempt;
    };
    // A fill after the last upload would wait for the copies of later snapshots. An early one
    // displaces nothing that a restart needs, since that reads a snapshot.
    draft.OverlapFills();
    TaskGroup monitor;
    monitor.Spawn([&]() -> Task<> {
      while (true) {
        co_await runtime_.clock().Sleep(kAttachStatusInterval / 2);
        record_writes();
      }
    });
    Status status = co_await CopyObjects(fetcher_, part, draft);
    if (status) status = co_await draft.Flush();
    record_writes();
    co_return status;
  };
  std::optional<ScopedCount> failure;
  co_return co_await UploadPart(*core_, part.dataset, std::move(upload), part.location.rank,
                                write_objects, [&] { failure.emplace(failing_count_, 1); });
}

bool PartPublisher::CanUpload(const wire::SnapshotJobT& job) const {
  const auto draft = writable_drafts_.find(job.dataset);
  return draft != writable_drafts_.end() && draft->second == GetDraftAttempt(job);
}

}  // namespace tidepool
