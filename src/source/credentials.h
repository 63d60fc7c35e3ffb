#pragma once

#include <functional>
#include <optional>

#include "base/result.h"
#include "base/task_group.h"
#include "io/runtime.h"
#include "s3/signature.h"

namespace tidepool {

struct ExpiringCredentials {
  S3Credentials credentials;
  WallTime expiration_time = WallTime::max();
};

// Blocks while it consults the default AWS provider chain: the environment, the profile files, a
// web identity token, and the container or instance metadata service. A failure is kOverloaded if
// the environment names a credential endpoint, kUnavailable if only the instance metadata service
// may have failed, which most machines lack, and otherwise kPermissionDenied.
Result<ExpiringCredentials> LoadDefaultCredentials();

// Keeps credentials fresh. It reloads them in the background every five minutes and before they
// expire, and keeps the previous ones while reloading fails. Failed loads back off. Not
// thread-safe.
class CredentialsCache {
 public:
  // Runs on a worker thread, first at the first request.
  using Loader = std::function<Result<ExpiringCredentials>()>;

  CredentialsCache(Runtime& runtime, Loader loader);

  // Waits only if no unexpired credentials are cached. The result of the latest load is returned
  // even if it seems expired. If the loader has never succeeded, and has returned kUnavailable for
  // 30 s, the error becomes kPermissionDenied.
  Task<Result<S3Credentials>> GetCredentials();

  // Reloads after a server has refused `rejected`, and returns whether the credentials now differ.
  // It waits so that refusals cause at most one load a second. A failed load is retryable.
  Task<Result<bool>> ReplaceCredentials(S3Credentials rejected);

 private:
  [[nodiscard]] bool HasValidCredentials() const;
  void StartReload(TimePoint start_time);
  Task<> Reload(TimePoint start_time);

  Runtime& runtime_;
  Loader loader_;
  std::optional<ExpiringCredentials> cached_;
  Status last_load_;
  TimePoint last_load_time_ = TimePoint::min();
  TimePoint first_failure_time_ = kNoDeadline;
  Backoff backoff_;
  TimePoint reload_time_ = TimePoint::min();
  TaskGroup reload_task_;
};

}  // namespace tidepool
