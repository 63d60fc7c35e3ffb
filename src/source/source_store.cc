#include "source/source_store.h"

#include <algorithm>
#include <format>
#include <optional>
#include <utility>

#include "base/task_group.h"
#include "base/units.h"
#include "source/batch_deletion.h"
#include "source/control_scheduling.h"
#include "source/source_identity.h"
#include "source/source_router.h"
#include "source/upload_attempts.h"

namespace tidepool {
namespace {

constexpr uint64_t kMaxGetSize = 64 * kMiB;
constexpr Duration kIdentityRetryDelay = 1s;
// How long a read waits for the right disk. SourceConfig::retry_timeout does not apply to reads.
constexpr Duration kWrongSourceTimeout = 30s;
constexpr int kMaxGetAttemptCount = 64;

// An S3 store on an empty disk lacks the bucket, which gives kInvalidArgument.
bool MayBeWrongDisk(const Status& status) {
  return GetErrorCode(status) == ErrorCode::kNotFound ||
         GetErrorCode(status) == ErrorCode::kInvalidArgument;
}

// The store's `rejection` names the cause, such as NoSuchBucket, which the identity check lacks.
std::unexpected<Error> MakeRejectionError(const Error& rejection, const Error& check_error) {
  return MakeError(ErrorCode::kUnavailable, "{}, and {}", rejection.message, check_error.message);
}

// A key in the backend that holds it.
struct Target {
  SourceEndpoint* endpoint;
  std::string key;

  [[nodiscard]] SourceBackend& backend() const { return *endpoint->backend; }

  // Prefixes an error with the operation and the object's location.
  [[nodiscard]] Status Annotate(const Status& status, std::string_view verb) const {
    if (status) return {};
    return AddContext(status.error(),
                      std::format("cannot {} {:?}", verb, endpoint->reads.name() + "/" + key));
  }
};

class RetryingSourceStore final : public SourceStore {
 public:
  RetryingSourceStore(Clock& clock, std::unique_ptr<SourceRouter> router)
      : clock_(clock), router_(std::move(router)) {}

  Task<Status> ReadScattered(BlobLocation blob, uint64_t offset,
                             std::vector<ReadDestination> destinations,
                             SourceReadOptions options) override {
    // A repeated read starts at `offset` again, and progress must not decrease.
    size_t reported_size = 0;
    const auto report_progress = [&](size_t size) {
      if (size > reported_size && options.on_progress) options.on_progress(size);
      reported_size = std::max(reported_size, size);
    };
    // Attempts are counted instead of time, so that a pause of this process does not end them.
    int64_t remaining_count = kWrongSourceTimeout / kIdentityRetryDelay;
    for (bool is_source_confirmed = false;;) {
      const Status status =
          co_await ReadRange(blob, offset, destinations, {options.scheduling, options.demanded},
                             report_progress, options.silence_start);
      if (!MayBeWrongDisk(status) || !blob.store.empty() || identity_.cluster_id.empty() ||
          is_source_confirmed) {
        co_return status;
      }
      // The right disk may have returned since the read, so that is repeated in either case.
      const SourceConfig& config = router_->config();
      const Status check = co_await CheckEndpointIdentity(
          *this, config, identity_, GetEndpointIndex(blob.key, config.CountEndpoints()));
      is_source_confirmed = check.has_value();
      if (check) continue;
      // The store rejects every request, as it does for a wrong region.
      if (check.error().code == ErrorCode::kInvalidArgument) co_return status;
      if (remaining_count-- <= 0) {
        if (status.error().code == ErrorCode::kInvalidArgument)
          co_return MakeRejectionError(status.error(), check.error());
        co_return MakeError(ErrorCode::kUnavailable, "blob {:?} is missing, and {}", blob.key,
                            check.error().message);
      }
      co_await clock_.Sleep(kIdentityRetryDelay);
    }
  }

  void SetIdentity(SourceIdentity identity) override {
    if (!IsEarlierWatermark(identity.stamp, identity_.stamp)) identity_ = std::move(identity);
  }

  void SetUploadProgressFinder(UploadProgressFinder finder) override {
    find_upload_progress_ = std::move(finder);
  }

  void MoveEndpoints(const std::vector<Address>& addresses) override {
    router_->MoveEndpoints(addresses);
  }

  Task<Status> Put(std::string key, std::vector<Buffer> parts, SourcePutOptions options) override {
    const auto target = FindTarget({.key = key});
    if (!target) co_return std::unexpected(target.error());
    RequestScheduler& scheduler = target->endpoint->writes;
    options.scheduling = GetSchedulingParametersOfKey(key, options.scheduling);
    RequestPolicy policy = MakeBoundedPolicy(options.scheduling);
    policy.progress = options.progress;
    UploadAttempts attempts(clock_, router_->config(), GetTotalSize(parts), options.progress,
                            find_upload_progress_);
    int attempt_count = 0;
    bool may_have_restarted = false;
    Status refusal;
    Status status = co_await scheduler.RunWithRetries(policy, [&]() -> Task<Status> {
      ++attempt_count;
      if (options.needs_identity || (may_have_restarted && !key.starts_with(kControlPrefix))) {
        const Status checked =
            MakeMismatchRetryable(co_await attempts.RunCheck(CheckDiskOfKey(key)));
        if (!checked && checked.error().IsRetryable()) co_return checked;
      }
      options.waits_for_admission = options.is_in_burst || scheduler.WasRefusedRecently();
      const Status written =
          co_await attempts.RunAttempt(options, [&](SourcePutOptions attempt_options) {
            return AttemptPut(*target, key, parts, std::move(attempt_options));
          });
      may_have_restarted =
          GetErrorCode(written) != ErrorCode::kOverloaded && router_->config().url.empty();
      if (options.waits_for_space || GetErrorCode(written) != ErrorCode::kStorageFull)
        co_return written;
      refusal = written;
      co_return {};
    });
    if (status) status = refusal;
    // An attempt whose response was lost may have created the object. `tidepool source` also
    // reports an existing object when the caller's role may not overwrite it.
    const bool may_be_repeated = attempt_count > 1 || !options.if_absent;
    if (!status && status.error().code == ErrorCode::kAlreadyExists && may_be_repeated) {
      const auto is_equal = co_await HasContent(key, parts);
      if (!is_equal) co_return std::unexpected(is_equal.error());
      if (*is_equal) status = {};
    }
    if (status) router_->statistics().written_bytes.Add(GetTotalSize(parts));
    if (status && options.progress != nullptr) options.progress->RecordProgress();
    co_return target->Annotate(status, "write");
  }

  Task<Result<std::optional<UploadChecksum>>> ProbeUploadChecksum() override {
    const auto target = FindTarget({});
    if (!target) co_return std::unexpected(target.error());
    co_return co_await target->backend().ProbeUploadChecksum();
  }

  Task<Result<Buffer>> Get(std::string key) override {
    for (int attempt = 0; attempt < kMaxGetAttemptCount; ++attempt) {
      Result<Buffer> content = co_await ReadCurrentVersion(key);
      if (content || content.error().code != ErrorCode::kConflict) co_return content;
    }
    co_return MakeError(ErrorCode::kUnavailable,
                        "the ETag of source object {:?} changed during each of {} reads", key,
                        kMaxGetAttemptCount);
  }

  Task<Result<SourceObject>> Stat(BlobLocation blob) override {
    const auto target = FindTarget(blob);
    if (!target) co_return std::unexpected(target.error());
    auto object =
        co_await RunQuery<SourceObject>(*target, "stat", GetSchedulingParametersOfKey(blob.key),
                                        [&] { return target->backend().Stat(target->key); });
    if (object) object->key = std::move(blob.key);
    co_return object;
  }

  Task<Result<std::vector<SourceObject>>> List(SourceListing& listing) override {
    auto route = router_->FindRoute(listing.store, listing.prefix);
    if (!route) co_return std::unexpected(route.error());
    if (FindFixedEndpointIndex(listing.prefix))
      route->endpoints = {&route->SelectEndpoint(listing.prefix)};
    SourceListing backend_listing{
        .prefix = route->key_prefix + listing.prefix,
        .start_after = listing.start_after.empty() ? "" : route->key_prefix + listing.start_after,
        .page_size = std::max<size_t>(listing.page_size, 1),
        .cursor = std::exchange(listing.cursor, {}),
        .is_shallow = listing.is_shallow};
    auto objects = co_await ListEndpoints(*route, backend_listing,
                                          GetSchedulingParametersOfKey(listing.prefix));
    if (!objects) co_return objects;
    for (SourceObject& object : *objects) object.key.erase(0, route->key_prefix.size());
    if (!objects->empty()) listing.start_after = objects->back().key;
    listing.is_finished = objects->size() < backend_listing.page_size;
    listing.cursor = std::move(backend_listing.cursor);
    co_return objects;
  }

  Task<Result<DeleteOutcome>> Delete(std::string key) override {
    const auto target = FindTarget({.key = key});
    if (!target) co_return std::unexpected(target.error());
    DeleteOutcome outcome{};
    const Status status = co_await target->endpoint->writes.RunWithRetries(
        MakeBoundedPolicy(GetSchedulingParametersOfKey(key, {Priority::kPublish})),
        [&]() -> Task<Status> {
          if (Status found = co_await CheckDiskBeforeDeletion(key); !found) co_return found;
          co_return (co_await target->backend().Delete(target->key))
              .transform([&](DeleteOutcome result) { outcome = result; });
        });
    co_return target->Annotate(status, "delete").transform([&] { return outcome; });
  }

  Task<DeleteResults> DeleteBlobs(std::vector<std::string> keys, uint64_t job_id) override {
    const Result<StoreRoute> route = router_->FindRoute("", "");
    if (!route) co_return DeleteResults(keys.size(), std::unexpected(route.error()));
    BatchDeletion deletion(*this, router_->config(), identity_, *route,
                           MakeBoundedPolicy({.priority = Priority::kPublish, .job_id = job_id}));
    co_return co_await deletion.Run(std::move(keys));
  }

  [[nodiscard]] bool IsDegraded(const BlobLocation& blob) const override {
    const auto target = FindTarget(blob);
    return target && (target->backend().IsLinkSlow() || target->endpoint->reads.is_failing());
  }

  [[nodiscard]] bool IsLinkCongested(const BlobLocation& blob) const override {
    const auto target = FindTarget(blob);
    return target && target->backend().IsLinkCongested();
  }

  [[nodiscard]] TimePoint GetLastResponseTime(const BlobLocation& blob) const override {
    const auto target = FindTarget(blob);
    return target ? target->backend().GetLastResponseTime() : TimePoint();
  }

  [[nodiscard]] const SourceStatistics& statistics() const override {
    return router_->statistics();
  }

 private:
  [[nodiscard]] Result<Target> FindTarget(const BlobLocation& blob) const {
    return router_->FindRoute(blob.store, blob.key).transform([&](const StoreRoute& route) {
      return Target{&route.SelectEndpoint(blob.key), route.key_prefix + blob.key};
    });
  }

  [[nodiscard]] RequestPolicy MakeBoundedPolicy(SchedulingParameters scheduling) const {
    return {.scheduling = scheduling,
            .retry_timeout = router_->config().retry_timeout,
            .find_upload_progress = find_upload_progress_};
  }

  // An S3 store on an empty disk rejects the write, because it lacks the bucket.
  Task<Status> AttemptPut(const Target& target, const std::string& key,
                          const std::vector<Buffer>& parts, SourcePutOptions options) {
    const Status written = co_await target.endpoint->transfers.Put(target.key, parts, options);
    if (GetErrorCode(written) != ErrorCode::kInvalidArgument || identity_.stamp.empty())
      co_return written;
    const Status checked = co_await CheckDiskOfKey(key);
    if (GetErrorCode(checked) == ErrorCode::kConflict)
      co_return MakeRejectionError(written.error(), checked.error());
    if (!checked) co_return checked.error().IsRetryable() ? checked : written;
    // The right disk may have returned since the write.
    co_return co_await target.endpoint->transfers.Put(target.key, parts, options);
  }

  // Precedes an attempt, because a retry may reach a server that has restarted on another disk.
  Task<Status> CheckDiskBeforeDeletion(const std::string& key) {
    // A recovery from a backup needs its blobs and the records of the watermark's epoch.
    const bool is_record = key.starts_with(
        std::format("{}{}/", kControlPrefix, ParseWatermark(identity_.stamp).epoch_id));
    if (key.starts_with(kControlPrefix) && !is_record) co_return {};
    co_return co_await CheckDiskOfKey(key);
  }

  Task<Status> CheckDiskOfKey(const std::string& key) {
    if (identity_.stamp.empty()) co_return {};
    const SourceConfig& config = router_->config();
    co_return co_await CheckEndpointIdentity(*this, config, identity_,
                                             GetEndpointIndex(key, config.CountEndpoints()));
  }

  // Retries `attempt`, a request without side effects that returns a value.
  template <typename T>
  Task<Result<T>> RunQuery(Target target, std::string_view verb, SchedulingParameters scheduling,
                           std::function<Task<Result<T>>()> attempt) {
    T value;
    const Status status = co_await target.endpoint->reads.RunWithRetries(
        MakeBoundedPolicy(scheduling), [&]() -> Task<Status> {
          co_return (co_await attempt()).transform([&](T result) { value = std::move(result); });
        });
    co_return target.Annotate(status, verb).transform([&] { return std::move(value); });
  }

  // Fails with kConflict if the object is replaced meanwhile.
  Task<Result<Buffer>> ReadCurrentVersion(const std::string& key) {
    const auto object = co_await Stat({.key = key});
    if (!object) co_return std::unexpected(object.error());
    if (object->size > kMaxGetSize) {
      co_return MakeError(ErrorCode::kOutOfRange,
                          "source object {:?} has {} bytes; the limit is {}", key, object->size,
                          kMaxGetSize);
    }
    Buffer content = Buffer::Allocate(object->size);
    const Status status = co_await ReadRange({.key = key, .version = object->version}, 0,
                                             std::vector(1, ReadDestination::Wrap(content)),
                                             MakeBoundedPolicy(GetSchedulingParametersOfKey(key)));
    co_return status.transform([&] { return std::move(content); });
  }

  // A retry requests only the bytes that are still missing.
  Task<Status> ReadRange(BlobLocation blob, uint64_t offset,
                         std::vector<ReadDestination> destinations, RequestPolicy policy,
                         std::function<void(size_t)> on_progress = {},
                         TimePoint* silence_start = nullptr) {
    const auto target = FindTarget(blob);
    if (!target) co_return std::unexpected(target.error());
    if (offset > INT64_MAX - GetTotalSize(destinations)) {
      co_return MakeError(ErrorCode::kOutOfRange, "offset {} exceeds every object's size", offset);
    }
    // A retry keeps the position of the first attempt in every queue.
    if (policy.scheduling.priority == Priority::kDemand &&
        policy.scheduling.needed_at == TimePoint()) {
      policy.scheduling.needed_at = clock_.Now();
    }
    const Duration lateness = clock_.Now() - policy.scheduling.GetDeadline(clock_.Now());
    RequestScheduler* scheduler = &target->endpoint->early_reads;
    size_t filled_size = 0;
    int timeout_count = 0;
    const auto attempt = [&]() -> Task<Status> {
      const size_t start = filled_size;
      if (start == GetTotalSize(destinations)) co_return {};
      BackendRead read{target->key, blob.version, offset + start, DropPrefix(destinations, start),
                       policy.scheduling};
      if (policy.demanded != nullptr && policy.demanded->is_set()) {
        policy.scheduling.RaiseToDemand(policy.demanded->deadline());
        read.scheduling = policy.scheduling;
      }
      read.demanded = policy.demanded;
      read.silence_start = silence_start;
      read.lateness = lateness;
      read.timeout_count = timeout_count;
      read.on_reissue = [this] {
        router_->statistics().request_count.Add();
        router_->statistics().retry_count.Add();
      };
      read.on_congestion = [&] { scheduler->RemoveSlot(policy.scheduling.job_id); };
      read.on_progress = [&](size_t count) {
        router_->statistics().read_bytes.Add(start + count - filled_size);
        filled_size = start + count;
        timeout_count = 0;
        if (on_progress) on_progress(filled_size);
      };
      const Status result = co_await target->endpoint->transfers.Read(std::move(read));
      if (GetErrorCode(result) == ErrorCode::kDeadlineExceeded) ++timeout_count;
      co_return result;
    };
    std::optional<Status> status;
    if (policy.scheduling.IsEarly(clock_.Now())) {
      status = co_await scheduler->RunUntilDue(policy, attempt);
    }
    scheduler = &target->endpoint->reads;
    if (!status) status = co_await scheduler->RunWithRetries(policy, attempt);
    co_return target->Annotate(*status, "read");
  }

  // Returns the first page of the union of the endpoints' keys.
  Task<Result<std::vector<SourceObject>>> ListEndpoints(const StoreRoute& route,
                                                        SourceListing& listing,
                                                        SchedulingParameters scheduling) {
    std::vector<SourceObject> objects;
    const size_t count = route.endpoints.size();
    const Status status =
        co_await ForEachConcurrently(count, count, [&](size_t index) -> Task<Status> {
          SourceEndpoint* endpoint = route.endpoints[index];
          auto page = co_await RunQuery<std::vector<SourceObject>>(
              {endpoint, listing.prefix}, "list", scheduling,
              [&] { return endpoint->backend->List(listing); });
          if (page) std::ranges::move(*page, std::back_inserter(objects));
          co_return DiscardValue(page);
        });
    if (!status) co_return std::unexpected(status.error());
    std::ranges::sort(objects, {}, &SourceObject::key);
    objects.resize(std::min(objects.size(), listing.page_size));
    co_return objects;
  }

  // Returns whether the object at `key` is the concatenation of `parts`.
  Task<Result<bool>> HasContent(const std::string& key, const std::vector<Buffer>& parts) {
    const auto object = co_await Stat({.key = key});
    if (!object) co_return std::unexpected(object.error());
    if (object->size != GetTotalSize(parts)) co_return false;
    uint64_t offset = 0;
    for (const Buffer& part : parts) {
      const Buffer stored = Buffer::Allocate(part.size());
      const Status status =
          co_await ReadRange({.key = key}, offset, std::vector(1, ReadDestination::Wrap(stored)),
                             MakeBoundedPolicy(GetSchedulingParametersOfKey(key)));
      if (!status) co_return std::unexpected(status.error());
      if (!std::ranges::equal(stored.span(), part.span())) co_return false;
      offset += part.size();
    }
    co_return true;
  }

  Clock& clock_;
  std::unique_ptr<SourceRouter> router_;
  SourceIdentity identity_;
  UploadProgressFinder find_upload_progress_;
};

}  // namespace

Result<std::unique_ptr<SourceStore>> OpenSourceStore(Runtime& runtime, SourceConfig config,
                                                     Security security, TransferThreads* threads) {
  auto router =
      std::make_unique<SourceRouter>(runtime, std::move(config), std::move(security), threads);
  if (const auto route = router->FindRoute("", ""); !route) return std::unexpected(route.error());
  return std::make_unique<RetryingSourceStore>(runtime.clock(), std::move(router));
}

}  // namespace tidepool
