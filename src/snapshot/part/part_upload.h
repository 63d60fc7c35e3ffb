#pragma once

#include <functional>
#include <string>

#include "client/api/client_core.h"
#include "snapshot/part/protocol.h"

namespace tidepool {

// Makes the objects that `write_objects` adds durable as the writer of `rank` in the draft of
// `upload`. It repeats that after retryable errors, and also succeeds if the draft has ended or
// another process has finished the writer. The optional `on_retry` precedes each repetition.
Task<Status> UploadPart(ClientCore& core, std::string dataset, wire::SnapshotUploadT upload,
                        uint32_t rank, std::function<Task<Status>(DraftWriter&)> write_objects,
                        std::function<void()> on_retry = {});

}  // namespace tidepool
