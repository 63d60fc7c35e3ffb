#include "snapshot/part/part_upload.h"

#include "base/log.h"

namespace tidepool {

Task<Status> UploadPart(ClientCore& core, std::string dataset, wire::SnapshotUploadT upload,
                        uint32_t rank, std::function<Task<Status>(DraftWriter&)> write_objects,
                        std::function<void()> on_retry) {
  for (Backoff backoff(200ms, 10s);;) {
    const auto draft =
        co_await core.JoinDraft(dataset, upload.draft_attempt, FormatPartWriter(rank));
    Status status = DiscardValue(draft);
    if (status) status = co_await write_objects(**draft);
    if (status) status = co_await (*draft)->Finish();
    if (status || status.error().code == ErrorCode::kConflict) co_return {};
    if (!status.error().IsRetryable()) co_return status;
    LogWarning("repeating the upload of a snapshot",
               {{"part", FormatSnapshotPart(dataset, upload.id, rank)},
                {"error", status.error().message}});
    if (on_retry) on_retry();
    co_await core.clock().Sleep(backoff.GetNextDelay(core.runtime().random()));
  }
}

}  // namespace tidepool
