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
// web identity token, and the container or instance metadata service.
Result<ExpiringCredentials> LoadDefaultCredentials();

// Keeps credentials fresh. It reloads them in the background every five minutes and before they
// expire, and keeps the previous ones while reloading fails. Not thread-safe.
class CredentialsCache {
 public:
  // Runs on a worker thread, first at the first request.
  using Loader = std::function<Result<ExpiringCredentials>()>;

  CredentialsCache(Runtime& runtime, Loader loader);

  // Waits only if no unexpired credentials are cached.
  Task<Result<S3Credentials>> GetCredentials();

  // Reloads after a server has refused `rejected`, and returns whether the credentials now differ.
  Task<bool> ReplaceCredentials(S3Credentials rejected);

 private:
  [[nodiscard]] bool HasValidCredentials() const;
  void StartReload();
  Task<> Reload();

  Runtime& runtime_;
  Loader loader_;
  std::optional<ExpiringCredentials> cached_;
  Error last_error_{ErrorCode::kUnavailable, "the AWS credentials have expired"};
  TimePoint reload_time_ = TimePoint::min();
  TaskGroup reload_task_;
};

}  // namespace tidepool
