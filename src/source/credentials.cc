#include "source/credentials.h"

#include <aws/auth/auth.h>
#include <aws/auth/credentials.h>
#include <aws/common/thread.h>
#include <aws/io/channel_bootstrap.h>
#include <aws/io/event_loop.h>
#include <aws/io/host_resolver.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <memory>
#include <mutex>
#include <utility>

#include "base/log.h"

namespace tidepool {
namespace {

constexpr Duration kMaxReloadInterval = 5min;
constexpr Duration kMinReloadInterval = 1s;
constexpr Duration kThreadJoinTimeout = 1s;

using CredentialsPromise = std::promise<Result<ExpiringCredentials>>;

template <typename T, typename Release>
auto TakeOwnership(T* pointer, Release release) {
  return std::unique_ptr<T, Release>(pointer, release);
}

std::unexpected<Error> MakeChainError(int error_code) {
  return MakeError(ErrorCode::kPermissionDenied,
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
  auto credentials = QueryNewProviderChain();
  JoinProviderThreads();
  return credentials;
}

CredentialsCache::CredentialsCache(Runtime& runtime, Loader loader)
    : runtime_(runtime), loader_(std::move(loader)) {}

Task<Result<S3Credentials>> CredentialsCache::GetCredentials() {
  if (runtime_.clock().Now() >= reload_time_) StartReload();
  if (!HasValidCredentials()) co_await reload_task_.Join();
  if (!cached_) co_return std::unexpected(last_error_);
  if (HasValidCredentials()) co_return cached_->credentials;
  // A provider that worked before is expected to recover, so the error is retryable.
  reload_time_ = std::min(reload_time_, runtime_.clock().Now() + kMinReloadInterval);
  co_return MakeError(ErrorCode::kUnavailable, "{}", last_error_.message);
}

Task<bool> CredentialsCache::ReplaceCredentials(S3Credentials rejected) {
  if (cached_ && cached_->credentials == rejected) StartReload();
  co_await reload_task_.Join();
  co_return cached_ && cached_->credentials != rejected;
}

bool CredentialsCache::HasValidCredentials() const {
  return cached_ && runtime_.clock().GetWallTime() < cached_->expiration_time;
}

void CredentialsCache::StartReload() {
  if (reload_task_.empty()) reload_task_.Spawn(Reload());
}

Task<> CredentialsCache::Reload() {
  auto loaded = co_await runtime_.RunBlocking(loader_);
  Duration interval = kMinReloadInterval;
  if (loaded) {
    const Duration lifetime = loaded->expiration_time - runtime_.clock().GetWallTime();
    interval = std::clamp(lifetime / 2, kMinReloadInterval, kMaxReloadInterval);
    cached_ = std::move(*loaded);
  } else {
    last_error_ = loaded.error();
    if (cached_) LogWarning("cannot refresh AWS credentials", {{"error", last_error_.message}});
  }
  reload_time_ = runtime_.clock().Now() + interval;
}

}  // namespace tidepool
