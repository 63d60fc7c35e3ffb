#include "source/credentials.h"

#include <aws/auth/auth.h>
#include <aws/auth/credentials.h>
#include <aws/common/thread.h>
#include <aws/io/channel_bootstrap.h>
#include <aws/io/event_loop.h>
#include <aws/io/host_resolver.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <future>
#include <memory>
#include <mutex>
#include <utility>

#include "base/log.h"
#include "base/openssl_guard.h"
#include "http/syntax.h"

namespace tidepool {
namespace {

constexpr Duration kMaxReloadInterval = 5min;
constexpr Duration kMinReloadInterval = 1s;
constexpr Duration kMaxRetryDelay = 8s;
constexpr Duration kInstanceMetadataTimeout = 30s;
constexpr Duration kThreadJoinTimeout = 1s;

using CredentialsPromise = std::promise<Result<ExpiringCredentials>>;

template <typename T, typename Release>
auto TakeOwnership(T* pointer, Release release) {
  return std::unique_ptr<T, Release>(pointer, release);
}

// The chain reports only that every provider failed, so the environment decides whether to retry.
std::unexpected<Error> MakeChainError(int error_code) {
  for (const char* name : {"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_FULL_URI",
                           "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"}) {
    if (std::getenv(name) == nullptr) continue;
    return MakeError(ErrorCode::kOverloaded, "cannot get AWS credentials through {}: {}", name,
                     aws_error_str(error_code));
  }
  const char* is_disabled = std::getenv("AWS_EC2_METADATA_DISABLED");
  const bool uses_metadata = is_disabled == nullptr || ToLowercase(is_disabled) != "true";
  return MakeError(uses_metadata ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                   "no AWS credentials in [source.s3] or the default provider chain: {}",
                   aws_error_str(error_code));
}

ExpiringCredentials CopyCredentials(const aws_credentials* credentials) {
  const auto copy = [](aws_byte_cursor text) { return std::string(text.ptr, text.ptr + text.len); };
  const std::chrono::seconds expiration(
      std::min<uint64_t>(aws_credentials_get_expiration_timepoint_seconds(credentials),
                         WallTime::duration::max() / 1s));
  return {{copy(aws_credentials_get_access_key_id(credentials)),
           copy(aws_credentials_get_secret_access_key(credentials)),
           copy(aws_credentials_get_session_token(credentials))},
          WallTime(expiration)};
}

void FulfillPromise(aws_credentials* credentials, int error_code, void* user_data) {
  // The waiting thread destroys the original as soon as the value is set.
  CredentialsPromise promise = std::move(*static_cast<CredentialsPromise*>(user_data));
  if (credentials == nullptr) {
    promise.set_value(MakeChainError(error_code));
  } else {
    promise.set_value(CopyCredentials(credentials));
  }
}

Result<ExpiringCredentials> QueryNewProviderChain() {
  aws_allocator* allocator = aws_default_allocator();
  static std::once_flag initialized;
  std::call_once(initialized, aws_auth_library_init, allocator);

  const auto loop_group = TakeOwnership(aws_event_loop_group_new_default(allocator, 1, nullptr),
                                        aws_event_loop_group_release);
  if (!loop_group) return MakeChainError(aws_last_error());
  const aws_host_resolver_default_options resolver_options{.max_entries = 4,
                                                           .el_group = loop_group.get()};
  const auto resolver = TakeOwnership(aws_host_resolver_new_default(allocator, &resolver_options),
                                      aws_host_resolver_release);
  const aws_client_bootstrap_options bootstrap_options{.event_loop_group = loop_group.get(),
                                                       .host_resolver = resolver.get()};
  const auto bootstrap = TakeOwnership(aws_client_bootstrap_new(allocator, &bootstrap_options),
                                       aws_client_bootstrap_release);
  const aws_credentials_provider_chain_default_options chain_options{.bootstrap = bootstrap.get()};
  const auto chain =
      TakeOwnership(aws_credentials_provider_new_chain_default(allocator, &chain_options),
                    aws_credentials_provider_release);

  CredentialsPromise promise;
  auto future = promise.get_future();
  if (!chain || aws_credentials_provider_get_credentials(chain.get(), FulfillPromise, &promise) !=
                    AWS_OP_SUCCESS) {
    return MakeChainError(aws_last_error());
  }
  return future.get();
}

// The CRT can only join all of its threads. Another library in the process, such as pyarrow, may
// keep some running, so the wait needs the CRT's process-wide timeout.
void JoinProviderThreads() {
  static std::atomic_flag is_joining;
  if (is_joining.test_and_set()) return;
  aws_thread_set_managed_join_timeout_ns(kThreadJoinTimeout.count());
  aws_thread_join_all_managed();
  aws_thread_set_managed_join_timeout_ns(0);
  is_joining.clear();
}

}  // namespace

// The chain is built for each call, so that a forked child depends on none of its threads.
Result<ExpiringCredentials> LoadDefaultCredentials() {
  const OpenSslGuard guard;
  auto credentials = QueryNewProviderChain();
  JoinProviderThreads();
  return credentials;
}

CredentialsCache::CredentialsCache(Runtime& runtime, Loader loader)
    : runtime_(runtime), loader_(std::move(loader)), backoff_(kMinReloadInterval, kMaxRetryDelay) {}

Task<Result<S3Credentials>> CredentialsCache::GetCredentials() {
  const TimePoint now = runtime_.clock().Now();
  if (now >= reload_time_) StartReload(now);
  if (!HasValidCredentials()) co_await reload_task_.Join();
  if (HasValidCredentials()) co_return cached_->credentials;
  if (last_load_) {
    reload_time_ = std::min(reload_time_, now + kMinReloadInterval);
    co_return cached_->credentials;  // This host's clock may be wrong, so the store decides.
  }
  Error error = last_load_.error();
  if (cached_) {
    error.code = ErrorCode::kUnavailable;  // A provider that worked before is expected to recover.
  } else if (error.code == ErrorCode::kUnavailable &&
             now - first_failure_time_ >= kInstanceMetadataTimeout) {
    error.code = ErrorCode::kPermissionDenied;
  }
  co_return std::unexpected(std::move(error));
}

Task<Result<bool>> CredentialsCache::ReplaceCredentials(S3Credentials rejected) {
  if (cached_->credentials == rejected) {
    StartReload(last_load_ ? last_load_time_ + kMinReloadInterval : reload_time_);
    co_await reload_task_.Join();
  }
  if (cached_->credentials != rejected) co_return true;
  if (!HasValidCredentials()) {
    co_return MakeError(ErrorCode::kUnavailable, "the AWS credentials have expired");
  }
  if (last_load_ || !last_load_.error().IsRetryable()) co_return false;
  co_return std::unexpected(last_load_.error());
}

bool CredentialsCache::HasValidCredentials() const {
  return cached_ && runtime_.clock().GetWallTime() < cached_->expiration_time;
}

void CredentialsCache::StartReload(TimePoint start_time) {
  if (reload_task_.empty()) reload_task_.Spawn(Reload(start_time));
}

Task<> CredentialsCache::Reload(TimePoint start_time) {
  Clock& clock = runtime_.clock();
  if (start_time > clock.Now()) co_await clock.SleepUntil(start_time);
  auto loaded = co_await runtime_.RunBlocking(loader_);
  last_load_ = DiscardValue(loaded);
  last_load_time_ = clock.Now();
  if (loaded) {
    const Duration lifetime = loaded->expiration_time - clock.GetWallTime();
    reload_time_ = clock.Now() + std::clamp(lifetime / 2, kMinReloadInterval, kMaxReloadInterval);
    cached_ = std::move(*loaded);
    backoff_ = Backoff(kMinReloadInterval, kMaxRetryDelay);
    co_return;
  }
  first_failure_time_ = std::min(first_failure_time_, clock.Now());
  reload_time_ = clock.Now() + backoff_.GetNextDelay(runtime_.random());
  if (cached_) LogWarning("cannot refresh AWS credentials", {{"error", loaded.error().message}});
}

}  // namespace tidepool
