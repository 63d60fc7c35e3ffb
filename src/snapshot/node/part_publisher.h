#pragma once

#include <map>
#include <memory>
#include <string>

#include "client/api/client_core.h"
#include "snapshot/part/part_reader.h"

namespace tidepool {

// Uploads parts from a node, as an ordinary writer that reads them like a restore does. Every byte
// is therefore verified, and may come from any holder. Not thread-safe.
class PartPublisher {
 public:
  PartPublisher(Runtime& runtime, ClientConfig config, ClientEnvironment environment,
                std::shared_ptr<PieceFetcher> fetcher);

  // See UploadPart. `part` must outlive the task, and each repetition reads its current holders.
  Task<Status> PublishPart(const PartReaderOptions& part, wire::SnapshotUploadT upload);
  // Returns whether an upload is being repeated. It keeps its slot, so the others may wait too.
  [[nodiscard]] bool IsFailing() const { return failing_count_ > 0; }

  // Returns whether the source has accepted a blob of this node for the upload of `job`.
  [[nodiscard]] bool CanUpload(const wire::SnapshotJobT& job) const;

 private:
  Runtime& runtime_;
  ClientConfig config_;
  ClientEnvironment environment_;
  std::shared_ptr<PieceFetcher> fetcher_;
  Semaphore slots_;
  uint64_t failing_count_ = 0;
  std::map<std::string, std::string> writable_drafts_;  // The latest attempt, by dataset.
  std::unique_ptr<ClientCore> core_;                    // Null until the first upload.
};

}  // namespace tidepool
