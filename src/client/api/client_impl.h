// The state behind the public handles.
#pragma once

#include <memory>
#include <string>
#include <utility>

#include "client/api/io_thread.h"
#include "client/runtime/process_local.h"
#include "tidepool/client.h"

namespace tidepool {

class Client::Impl {
 public:
  Impl(ClientConfig config, ClientOptions options)
      : config_(std::move(config)), options_(std::move(options)) {}

  // Returns this process's I/O thread, which starts on first use and lives as long as this object.
  Result<IoThread*> GetThread() {
    return thread_.GetOrCreate([&] { return IoThread::Start(config_, options_); });
  }
  [[nodiscard]] IoThread* FindThread() const { return thread_.Find(); }

 private:
  ClientConfig config_;
  ClientOptions options_;
  ProcessLocal<IoThread> thread_;
};

// `job` is as in ClientCore::Open.
Result<Version> OpenVersion(std::shared_ptr<Client::Impl> client, const OpenRequest& request,
                            std::string job);
Result<Version> OpenVersionHandle(std::shared_ptr<Client::Impl> client, std::string_view handle);
// Returns a version without a pin. `reader` belongs to the I/O thread `thread` of `client`.
Version WrapDraftPreview(std::shared_ptr<Client::Impl> client, IoThread& thread,
                         std::shared_ptr<VersionReader> reader);

struct OpenReader {
  IoThread& thread;
  VersionReader* reader;
};

// Waits until this process has pinned `version`, and subtracts that wait from `options`.
Result<OpenReader> GetOpenReader(const Version& version, ReadOptions& options);

class UsageCounter;
Status AddVersionUsage(UsageCounter& counter, const Version& version);

using DraftOpener = std::function<Task<Result<std::shared_ptr<DraftWriter>>>(ClientCore&)>;
Result<Draft> OpenDraft(std::shared_ptr<Client::Impl> client, const DraftOpener& open_writer);

}  // namespace tidepool
