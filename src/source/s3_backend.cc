#include "source/s3_backend.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <cmath>
#include <format>
#include <optional>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "base/units.h"
#include "http/syntax.h"
#include "s3/checksum_header.h"
#include "s3/listing.h"
#include "source/congestion_window.h"
#include "source/s3_batch_deletion.h"
#include "source/s3_client.h"
#include "source/s3_endpoint.h"
#include "source/slow_link_detector.h"
#include "source/stall_policy.h"
#include "source/starvation_detector.h"

namespace tidepool {
namespace {

constexpr Duration kStallCheckInterval = 50ms;
// On a congested link, a live connection often has two retransmission timeouts in a row.
constexpr Duration kMinCongestedReissueDelay = 1s;
constexpr Duration kMinSecondReissueDelay = 2s;
constexpr int kMaxTimeoutDoublingCount = 5;
// A request with a doubled timeout may be lost too, so another one is sent at this interval.
constexpr Duration kRepeatedReissueDelay = 20s;
constexpr uint64_t kMinResponseCount = 16;
// The receive window of a demand read of 1 MiB on a slow link, in multiples of the small one.
constexpr double kChunkWindowFactor = 7;
constexpr double kMinDemandWindowFactor = 2;
// On a slow link, a job without a backlog has reads that wait this long for its other reads.
constexpr Duration kMaxSlowLinkLateness = 15s;
constexpr size_t kVersionPageSize = 16;
// A refusal before the body ends the connection, and a new one costs more than such a body.
constexpr size_t kMaxUnaskedBodySize = 8 * kKiB;

// The state of one read, shared by its original request and a reissued one.
struct RangeTransfer {
  void ReportSilence(TimePoint start_time) const {
    if (read.silence_start != nullptr) *read.silence_start = start_time;
  }
  void CancelRequests() {
    original_request.CancelAll();
    reissued_request.CancelAll();
  }
  void CancelOtherRequest(bool is_reissue) {
    (is_reissue ? original_request : reissued_request).CancelAll();
  }

  BackendRead read;
  CongestionWindow::Read& window_read;
  size_t filled_size = 0;
  StarvationDetector::Interval interval;
  TimePoint activity_time;  // When the read was sent or last received anything.
  int receive_window = 0;   // See ConnectOptions.
  // What the SlowLinkDetector has been told. The time is unset before the response head.
  size_t reported_size = 0;
  TimePoint report_time = kNoDeadline;
  std::optional<Status> status;  // Unset if the transfer was stopped to change its window.
  Signal finished;
  // At most one request writes to the destination: whichever receives anything cancels the other.
  TaskGroup original_request;
  TaskGroup reissued_request;
  TaskGroup stall_monitor;
};

// A response without the requested bytes says nothing about the object, so the error is retryable.
Status CheckRangeStart(const HttpHeaders& headers, uint64_t begin) {
  const std::string_view range = headers.Get("content-range");
  const bool is_whole_object = range.empty() && headers.Find("etag");
  if (is_whole_object ? begin == 0 : range.starts_with(std::format("bytes {}-", begin))) return {};
  return MakeError(ErrorCode::kUnavailable, "Content-Range {:?} does not start at {}", range,
                   begin);
}

// Returns whether `page` is in byte order and has no key below `highest_key`, which it advances.
bool ContinuesByteOrder(const S3ListPage& page, std::string& highest_key) {
  const std::string previous_key = highest_key;
  const auto check_keys = [&](const auto& keys) {
    if (keys.empty()) return true;
    highest_key = std::max(highest_key, keys.back());
    return keys.front() >= previous_key && std::ranges::is_sorted(keys);
  };
  return check_keys(page.objects | std::views::transform(&S3ObjectInfo::key)) &&
         check_keys(page.common_prefixes);
}

class S3Backend final : public SourceBackend {
 public:
  S3Backend(Runtime& runtime, const S3Endpoint& endpoint, HttpClientOptions options,
            std::unique_ptr<CredentialsCache> credentials, bool removes_versions)
      : runtime_(runtime),
        bucket_path_(endpoint.bucket_path),
        removes_versions_(removes_versions),
        client_(runtime, AddOverloadCheck(std::move(options)), endpoint.region,
                std::move(credentials)) {}

  Task<Status> Read(BackendRead read) override { return RunTransfer(std::move(read)); }

  Task<Status> Put(std::string key, std::vector<Buffer> parts, SourcePutOptions options) override {
    HttpHeaders headers = co_await MakeChecksumHeaders(parts, options);
    S3Operation operation{"PUT", GetObjectTarget(key), std::move(headers), std::move(parts)};
    if (options.if_absent) operation.headers.Add("if-none-match", "*");
    operation.send_options = {
        .min_idle_timeout = options.min_idle_timeout,
        .expects_continue =
            options.waits_for_admission && GetTotalSize(operation.body) > kMaxUnaskedBodySize,
        .on_body_sent = std::move(options.on_sent)};
    Status status = DiscardValue(co_await client_.Send(std::move(operation)));
    // The body was corrupted in transit, so the upload is repeated.
    if (GetErrorCode(status) == ErrorCode::kChecksumMismatch && !options.declares_wrong_checksum) {
      status.error().code = ErrorCode::kUnavailable;
    }
    if (status || status.error().code != ErrorCode::kConflict) co_return status;
    co_return MakeError(ErrorCode::kAlreadyExists, "the object already exists");
  }

  Task<Result<SourceObject>> Stat(std::string key) override {
    const auto response = co_await client_.OpenStream({"HEAD", GetObjectTarget(key)});
    if (GetErrorCode(response) == ErrorCode::kPermissionDenied) {
      co_return co_await ExplainDenial(std::move(key), response.error());
    }
    if (!response) co_return std::unexpected(response.error());
    const HttpHeaders& headers = response->headers();
    const auto size = ParseDecimal(headers.Get("content-length"));
    if (!size) co_return MakeError(ErrorCode::kUnavailable, "the response lacks Content-Length");
    // The version "null" exists while versioning is off or suspended, and can be overwritten.
    const std::string_view version_id = headers.Find("x-amz-version-id").value_or("null");
    const bool is_versioned = version_id != "null";
    co_return SourceObject{
        .key = std::move(key),
        .size = *size,
        .modification_time =
            ParseHttpDate(headers.Get("last-modified")).value_or(std::chrono::sys_seconds()),
        .version = is_versioned ? std::format("{}{}", kVersionIdPrefix, version_id)
                                : std::string(headers.Get("etag")),
        .is_versioned = is_versioned};
  }

  Task<Result<std::vector<SourceObject>>> List(SourceListing& listing) override {
    return ListPage(listing, nullptr);
  }

  // In a versioned bucket a plain DELETE frees nothing, and hides the object from later listings.
  Task<Result<DeleteOutcome>> Delete(std::string key) override {
    if (removes_versions_ && !is_versioned_) {
      const Result<SourceObject> object = co_await Stat(key);
      if (object) is_versioned_ = object->is_versioned;
      if (!object && object.error().code != ErrorCode::kNotFound)
        co_return std::unexpected(object.error());
    }
    if (!is_versioned_.value_or(false)) {
      const Result<HttpResponse> response = co_await SendDelete(GetObjectTarget(key));
      if (!response) co_return std::unexpected(response.error());
      if (response->headers.Get("x-amz-delete-marker") != "true") co_return DeleteOutcome::kFreed;
      if (!removes_versions_) co_return DeleteOutcome::kKeptAsVersion;
      is_versioned_ = true;
    }
    const Status status = co_await DeleteVersions(std::move(key));
    if (status) co_return DeleteOutcome::kFreed;
    if (status.error().code != ErrorCode::kPermissionDenied)
      co_return std::unexpected(status.error());
    co_return AddContext(status.error(),
                         "source.s3.keep_deleted_versions = false needs s3:ListBucketVersions and "
                         "s3:DeleteObjectVersion");
  }

  Task<Result<DeleteResults>> DeleteObjects(DeleteBatch batch) override {
    if (removes_versions_)
      co_return MakeError(ErrorCode::kInvalidArgument, "each key needs a listing of its versions");
    co_return co_await SendDeleteObjects(client_, GetObjectTarget(""), std::move(batch.keys));
  }

  [[nodiscard]] bool IsLinkSlow() const override {
    return slow_link_.IsLinkSlow(GetBaseLatency(), runtime_.clock().Now());
  }

  [[nodiscard]] bool IsLinkCongested() const override { return IsLinkSlow() && IsCongested(); }

  [[nodiscard]] TimePoint GetLastResponseTime() const override {
    return std::min(runtime_.clock().Now(),
                    std::max(client_.last_receive_time(), window_.congestion_end_time()));
  }

 private:
  [[nodiscard]] bool IsCongested() const {
    return runtime_.clock().Now() < window_.congestion_end_time();
  }

  HttpClientOptions AddOverloadCheck(HttpClientOptions options) {
    options.is_server_overloaded = [this, timeout = options.idle_timeout] {
      return IsCongested() || 2 * last_head_latency_ > timeout;
    };
    return options;
  }

  // A store whose latency exceeds a fixed timeout would complete no read.
  [[nodiscard]] Duration GetIdleTimeout(const BackendRead& read) const {
    const int factor = 1 << std::min(read.timeout_count, kMaxTimeoutDoublingCount);
    return std::max(factor * client_.idle_timeout(), 2 * last_head_latency_);
  }

  [[nodiscard]] HttpTarget GetObjectTarget(const std::string& key) const {
    return {.path = bucket_path_ + "/" + key};
  }

  Task<Result<std::vector<SourceObject>>> ListPage(SourceListing& listing,
                                                   std::function<void(const S3Error&)> on_error) {
    HttpTarget target = GetObjectTarget("");
    target.query = {{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", listing.prefix}};
    if (listing.is_shallow) target.query["delimiter"] = "/";
    if (!listing.start_after.empty()) target.query["start-after"] = listing.start_after;
    std::vector<SourceObject> objects;
    std::string highest_key;
    // With only start-after=NAME/..., MinIO counts the earlier keys of NAME-SUFFIX/ against
    // max-keys, and reports a short page as the last one.
    if (!listing.start_after.empty() && listing.start_after == listing.cursor.last_key) {
      if (listing.cursor.continuation_token.empty()) co_return objects;
      target.query["continuation-token"] = listing.cursor.continuation_token;
      highest_key = listing.cursor.last_key;
    }
    std::string token;
    // A truncated S3 page may hold fewer keys than requested, or none.
    while (objects.size() < listing.page_size) {
      target.query["max-keys"] =
          std::to_string(std::min(listing.page_size - objects.size(), kMaxS3PageSize));
      const auto response =
          co_await client_.Send({.method = "GET", .target = target, .on_error = on_error});
      if (!response) co_return std::unexpected(response.error());
      auto page = ParseListResponse(response->body);
      if (!page) co_return ConvertTransportError(page.error());
      listing.cursor.is_unordered |= !ContinuesByteOrder(*page, highest_key);
      for (S3ObjectInfo& object : page->objects) {
        objects.push_back(
            {std::move(object.key), object.size, object.modification_time, std::move(object.etag)});
      }
      for (std::string& prefix : page->common_prefixes) objects.push_back({std::move(prefix)});
      token = page->continuation.value_or("");
      if (token.empty()) break;
      target.query["continuation-token"] = token;
    }
    std::ranges::sort(objects, {}, &SourceObject::key);
    listing.cursor.continuation_token = std::move(token);
    listing.cursor.last_key = objects.empty() ? "" : objects.back().key;
    co_return objects;
  }

  // S3 refuses a request for a missing key unless the caller may list the whole bucket. A listing
  // of the key's prefix needs less, and its refusal has a body that names the cause.
  Task<std::unexpected<Error>> ExplainDenial(std::string key, Error denial) {
    SourceListing listing{.prefix = key, .page_size = 1};
    bool is_listing_denied = false;
    const auto objects = co_await ListPage(listing, [&](const S3Error& error) {
      is_listing_denied =
          error.status == 403 && (error.code == "AccessDenied" || error.code.empty());
    });
    if (objects && (objects->empty() || objects->front().key != key)) {
      co_return MakeError(ErrorCode::kNotFound, "the object does not exist");
    }
    if (objects) co_return std::unexpected(std::move(denial));
    if (!is_listing_denied) co_return std::unexpected(objects.error());
    denial.message += "; without s3:ListBucket, that is also the status of a missing object";
    co_return std::unexpected(std::move(denial));
  }

  Task<Result<HttpResponse>> SendDelete(HttpTarget target) {
    auto response = co_await client_.Send({.method = "DELETE", .target = std::move(target)});
    if (GetErrorCode(response) == ErrorCode::kNotFound) co_return HttpResponse();
    co_return response;
  }

  // The versions of `key` precede those of longer keys in a listing.
  Task<Status> DeleteVersions(std::string key) {
    HttpTarget listing = GetObjectTarget("");
    listing.query = {
        {"versions", ""}, {"prefix", key}, {"max-keys", std::to_string(kVersionPageSize)}};
    for (size_t count = kVersionPageSize; count == kVersionPageSize;) {
      const auto version_ids =
          (co_await client_.Send({"GET", listing})).and_then([&](const HttpResponse& response) {
            return ParseVersionIds(response.body, key);
          });
      if (!version_ids) co_return ConvertTransportError(version_ids.error());
      // Oldest first, so that an interrupted deletion leaves the object listed.
      for (const std::string& version_id : *version_ids | std::views::reverse) {
        HttpTarget target = GetObjectTarget(key);
        target.query["versionId"] = version_id;
        if (const auto deleted = co_await SendDelete(target); !deleted)
          co_return DiscardValue(deleted);
      }
      count = version_ids->size();
    }
    co_return {};
  }

  Task<HttpHeaders> MakeChecksumHeaders(std::vector<Buffer> parts, SourcePutOptions options) {
    if (options.declares_wrong_checksum) parts.push_back(Buffer::FromString("?"));
    HttpHeaders headers;
    if (options.checksum == UploadChecksum::kMd5) {
      auto format_md5 = [parts] { return FormatMd5Header(parts); };
      headers.Add(kMd5Header, co_await runtime_.RunBlocking(std::move(format_md5)));
      co_return headers;
    }
    headers.Add(kChecksumHeader, FormatChecksumHeader(GetContentChecksum(parts, options)));
    co_return headers;
  }

  Task<Status> RunTransfer(BackendRead read) {
    CongestionWindow::Read window_read(window_, read.scheduling, read.demanded,
                                       GetTotalSize(read.destinations), read.lateness);
    RangeTransfer transfer{.read = std::move(read), .window_read = window_read};
    const boost::scope::defer_guard on_exit([&] { transfer.ReportSilence(kNoDeadline); });
    size_t start_size = 0;
    while (true) {
      co_await window_read.AcquireSlot();
      start_size = transfer.filled_size;
      transfer.receive_window = SelectReceiveWindow(transfer);
      transfer.original_request.Spawn(RunRequest(transfer, /*is_reissue=*/false));
      co_await transfer.finished.Wait();
      if (transfer.status) break;
      transfer.ReportSilence(kNoDeadline);
      transfer.interval = {.start_size = transfer.filled_size};
      transfer.report_time = kNoDeadline;
      transfer.receive_window = 0;  // A promoted read must not keep the small one.
      transfer.read.on_reissue();
    }
    // A listing omits noncurrent versions, so it cannot show that one is missing.
    if (GetErrorCode(*transfer.status) == ErrorCode::kPermissionDenied &&
        !transfer.read.version.starts_with(kVersionIdPrefix)) {
      co_return co_await ExplainDenial(transfer.read.key, transfer.status->error());
    }
    if (!*transfer.status) co_return std::move(*transfer.status);
    window_read.RecordCompletion(transfer.filled_size - start_size);
    ReportBodyProgress(transfer);
    if (transfer.receive_window == 0)
      starvation_.RecordCompletion(transfer.interval, transfer.filled_size, runtime_.clock().Now());
    // A caller that has every byte cancels the read. The last bytes are therefore reported only
    // here, from where the success reaches the RequestScheduler without a suspension.
    transfer.read.on_progress(transfer.filled_size);
    co_return {};
  }

  // A slow link is shared by receive window. A flow that has lost most of its reserve gets a small
  // one, and a read keeps that until the whole reserve is back, as each change costs a request. Any
  // other read gets one that grows with its size, and is doubled if the read has waited for its
  // job's other reads. Unlimited connections would overflow the link's queue, and equal shares
  // would starve the large reads. Without a base latency the cause may be a long round trip, so no
  // demand read is limited.
  [[nodiscard]] int SelectReceiveWindow(const RangeTransfer& transfer) const {
    const CongestionWindow::Read& read = transfer.window_read;
    if (!IsLinkSlow() || (read.IsDemanded() && response_count_ < kMinResponseCount)) return 0;
    const double min_reserve_fraction = transfer.receive_window == kSmallReceiveWindow ? 1 : 0.5;
    if (!read.IsPromoted() && read.GetReserveFraction() < min_reserve_fraction) {
      return kSmallReceiveWindow;
    }
    const auto size = static_cast<double>(GetTotalSize(transfer.read.destinations));
    const Duration lateness = transfer.read.lateness;
    const bool has_waited = lateness > kDueLeadTime && lateness < kMaxSlowLinkLateness;
    const double factor = (has_waited ? 2 : 1) * kChunkWindowFactor * std::sqrt(size / kMiB);
    // Each window has its own connections, so it is rounded.
    return kSmallReceiveWindow *
           static_cast<int>(std::max(kMinDemandWindowFactor, std::round(factor)));
  }

  // Returns the lowest time to a response head, or 0 while too few are known.
  [[nodiscard]] Duration GetBaseLatency() const {
    return response_count_ < kMinResponseCount ? 0s : min_head_latency_;
  }

  void ReportBodyProgress(RangeTransfer& transfer) {
    if (transfer.report_time == kNoDeadline) return;
    const TimePoint now = runtime_.clock().Now();
    size_t byte_count = transfer.filled_size - transfer.reported_size;
    const bool is_limited = transfer.receive_window > 0;
    // The detector expects what a small window would have received in the same round trips.
    if (is_limited) byte_count = byte_count * kSmallReceiveWindow / transfer.receive_window;
    slow_link_.RecordProgress({byte_count, now - transfer.report_time, is_limited},
                              GetBaseLatency(), now);
    transfer.reported_size = transfer.filled_size;
    transfer.report_time = now;
  }

  [[nodiscard]] TimePoint GetSilenceStart(const RangeTransfer& transfer) const {
    return std::max(stall_policy_.GetStallTime(transfer.activity_time),
                    window_.congestion_end_time());
  }

  void RecordActivity(RangeTransfer& transfer) {
    transfer.activity_time = runtime_.clock().Now();
    transfer.ReportSilence(GetSilenceStart(transfer));
  }

  [[nodiscard]] bool IsStalled(const RangeTransfer& transfer,
                               std::optional<TimePoint> reissue_time) const {
    // A reissued request can be lost too. The next one follows once the silence has tripled.
    if (reissue_time &&
        runtime_.clock().Now() - transfer.activity_time <
            std::max(kMinSecondReissueDelay, 3 * (*reissue_time - transfer.activity_time))) {
      return false;
    }
    const TimePoint stall_time = stall_policy_.GetStallTime(transfer.activity_time);
    const Duration min_delay =
        IsCongested() ? kMinCongestedReissueDelay : StallPolicy::kMinReissueDelay;
    return runtime_.clock().Now() >= std::max(stall_time, transfer.activity_time + min_delay) &&
           client_.last_receive_time() > stall_time;
  }

  [[nodiscard]] bool IsRetryUnanswered(const RangeTransfer& transfer, TimePoint send_time) const {
    return transfer.read.timeout_count > 0 && !transfer.original_request.empty() &&
           runtime_.clock().Now() >
               std::max(GetSilenceStart(transfer),
                        std::max(send_time, transfer.activity_time) + kRepeatedReissueDelay);
  }

  // Reports the progress of `transfer` to the window. Requests its missing bytes on a new
  // connection if it starves, or stalls while the store responds to other requests. Stops it if it
  // needs another receive window.
  Task<> MonitorTransfer(RangeTransfer& transfer) {
    for (std::optional<TimePoint> reissue_time;;) {
      co_await runtime_.clock().Sleep(kStallCheckInterval);
      // A request ends a few suspensions after its last byte, and leaves nothing to request.
      if (transfer.filled_size == GetTotalSize(transfer.read.destinations)) co_return;
      const TimePoint now = runtime_.clock().Now();
      transfer.window_read.RecordAge();
      ReportBodyProgress(transfer);
      if (SelectReceiveWindow(transfer) != transfer.receive_window) {
        transfer.CancelRequests();
        transfer.finished.NotifyAll();
        co_return;
      }
      transfer.ReportSilence(GetSilenceStart(transfer));
      if (transfer.receive_window == 0 &&
          starvation_.CheckStarvation(transfer.interval, transfer.filled_size,
                                      slow_link_.GetSmallWindowRate(GetBaseLatency(), now), now)) {
        // The new connection replaces the old one, so the link gets no additional flow.
        transfer.CancelRequests();
      } else if (IsRetryUnanswered(transfer, reissue_time.value_or(transfer.activity_time)) ||
                 (IsStalled(transfer, reissue_time) && stall_policy_.TrySpendBudget())) {
        transfer.reissued_request.CancelAll();
      } else {
        continue;
      }
      reissue_time = now;
      transfer.read.on_reissue();
      transfer.reissued_request.Spawn(RunRequest(transfer, /*is_reissue=*/true));
    }
  }

  Task<> RunRequest(RangeTransfer& transfer, bool is_reissue) {
    transfer.status = co_await ReceiveMissingBytes(transfer, is_reissue);
    transfer.CancelOtherRequest(is_reissue);
    transfer.stall_monitor.CancelAll();
    transfer.finished.NotifyAll();
  }

  [[nodiscard]] S3Operation MakeRangeOperation(const BackendRead& read, uint64_t begin,
                                               uint64_t end) const {
    S3Operation operation{.method = "GET",
                          .target = GetObjectTarget(read.key),
                          .headers = {{"range", std::format("bytes={}-{}", begin, end - 1)}}};
    if (read.version.starts_with(kVersionIdPrefix)) {
      operation.target.query["versionId"] = read.version.substr(kVersionIdPrefix.size());
    } else if (!read.version.empty()) {
      operation.headers.Add("if-match", read.version);
    }
    return operation;
  }

  Task<Status> ReceiveMissingBytes(RangeTransfer& transfer, bool is_reissue) {
    const BackendRead& read = transfer.read;
    const size_t skipped_size = transfer.filled_size;
    const uint64_t begin = read.offset + skipped_size;
    const uint64_t end = read.offset + GetTotalSize(read.destinations);
    const auto record_activity = [&] {
      transfer.CancelOtherRequest(is_reissue);
      transfer.window_read.RecordReceive();
      RecordActivity(transfer);
    };
    S3Operation operation = MakeRangeOperation(read, begin, end);
    TimePoint send_time;
    // A read that waits for a connection is not silent, and is not reissued.
    const auto start_monitor = [&] {
      send_time = runtime_.clock().Now();
      if (is_reissue) return;
      transfer.window_read.RecordSend();
      RecordActivity(transfer);
      if (transfer.stall_monitor.empty()) transfer.stall_monitor.Spawn(MonitorTransfer(transfer));
    };
    operation.send_options = {start_monitor, is_reissue, end - begin, transfer.receive_window,
                              GetIdleTimeout(read)};
    // A repeated reissue is cancelled because its connection seems dead, so that is not drained.
    if (is_reissue && read.timeout_count > 0) operation.send_options.expected_body_size.reset();
    auto response = co_await client_.OpenStream(std::move(operation));
    if (!response) co_return std::unexpected(response.error());
    const TimePoint now = runtime_.clock().Now();
    record_activity();
    if (transfer.report_time == kNoDeadline) transfer.window_read.RecordHead();
    ++response_count_;
    // The bound keeps a long pause of this process from becoming the next timeout.
    last_head_latency_ = std::min(now - send_time, GetIdleTimeout(read));
    min_head_latency_ = std::min(min_head_latency_, last_head_latency_);
    transfer.interval.start_time = std::min(transfer.interval.start_time, now);
    transfer.report_time = std::min(transfer.report_time, now);
    stall_policy_.RecordResponse(now - send_time, now);
    if (Status status = CheckRangeStart(response->headers(), begin); !status) co_return status;
    for (const ReadDestination& part : DropPrefix(read.destinations, skipped_size)) {
      const Buffer destination = part.get_buffer();
      const auto record_progress = [&, start = transfer.filled_size](size_t size) {
        record_activity();
        transfer.filled_size = start + size;
        if (read.offset + transfer.filled_size < end) read.on_progress(transfer.filled_size);
      };
      const auto count = co_await response->ReadBody(destination.span(), record_progress);
      if (!count) co_return ConvertTransportError(count.error());
      if (*count < destination.size()) {
        co_return MakeError(ErrorCode::kOutOfRange, "the object ends before offset {}", end);
      }
    }
    co_return {};
  }

  Runtime& runtime_;
  std::string bucket_path_;
  bool removes_versions_;
  std::optional<bool> is_versioned_;  // Of the bucket. Deletions find it out.
  S3Client client_;
  uint64_t response_count_ = 0;  // Of reads.
  Duration min_head_latency_ = Duration::max();
  Duration last_head_latency_{};
  StallPolicy stall_policy_;
  StarvationDetector starvation_;
  SlowLinkDetector slow_link_;
  CongestionWindow window_{runtime_.clock()};
};

CredentialsCache::Loader SelectCredentialsLoader(const S3Config& config) {
  if (config.access_key_id.empty()) return LoadDefaultCredentials;
  return [credentials = S3Credentials{config.access_key_id, config.secret_access_key}] {
    return ExpiringCredentials{credentials};
  };
}

}  // namespace

Result<std::unique_ptr<SourceBackend>> OpenBucketBackend(Runtime& runtime, const S3Config& config,
                                                         const std::string& bucket) {
  auto endpoint = ResolveS3Endpoint(config, bucket);
  if (!endpoint) return std::unexpected(endpoint.error());
  auto options = MakeS3ClientOptions(config, *endpoint);
  if (!options) return std::unexpected(options.error());
  return std::make_unique<S3Backend>(
      runtime, *endpoint, std::move(*options),
      std::make_unique<CredentialsCache>(runtime, SelectCredentialsLoader(config)),
      !config.keep_deleted_versions);
}

}  // namespace tidepool
