#include "source/s3_backend.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <format>
#include <utility>

#include "base/checksum.h"
#include "http/http_client.h"
#include "http/syntax.h"
#include "s3/checksum_header.h"
#include "s3/listing.h"
#include "s3/s3_error.h"
#include "s3/signature.h"
#include "source/credentials.h"
#include "source/s3_endpoint.h"
#include "source/source_protocol.h"
#include "source/stall_policy.h"

namespace tidepool {
namespace {

constexpr Duration kStallCheckInterval = 50ms;

struct Operation {
  std::string method;
  HttpTarget target;
  HttpHeaders headers;
  std::vector<Buffer> body;
  Urgency urgency;
  std::function<void()> on_response_head;
  bool needs_new_connection = false;
};

// The state of one read, shared by its original request and a reissued one.
struct RangeTransfer {
  void ReportSilence(TimePoint start_time) const {
    if (read.silence_start != nullptr) *read.silence_start = start_time;
  }
  void CancelOtherRequest(bool is_reissue) {
    (is_reissue ? original_request : reissued_request).CancelAll();
  }

  BackendRead read;
  size_t filled_size = 0;
  TimePoint activity_time;  // When the read started or last received anything.
  Status status;
  Signal finished;
  // At most one request writes to the destination: whichever receives anything cancels the other.
  TaskGroup original_request;
  TaskGroup reissued_request;
  TaskGroup stall_monitor;
};

Task<Status> DiscardResponse(Task<Result<HttpResponseStream>> request) {
  auto response = co_await request;
  if (!response) co_return std::unexpected(response.error());
  co_return DiscardValue(co_await response->ReadWholeBody());
}

class S3Backend final : public SourceBackend {
 public:
  // Without `credentials`, the server is a `tidepool source`.
  S3Backend(Runtime& runtime, S3Endpoint endpoint, Security security,
            std::unique_ptr<CredentialsCache> credentials)
      : runtime_(runtime),
        endpoint_(std::move(endpoint)),
        credentials_(std::move(credentials)),
        client_(runtime, {endpoint_.address, std::move(security), endpoint_.host}) {}

  Task<Status> Read(BackendRead read) override {
    RangeTransfer transfer{.read = std::move(read)};
    const boost::scope::defer_guard on_exit([&] { transfer.ReportSilence(kNoDeadline); });
    RecordActivity(transfer);
    transfer.original_request.Spawn(RunRequest(transfer, /*is_reissue=*/false));
    if (IsSourceServer()) {
      transfer.ReportSilence(TimePoint());  // Sending the request is no evidence that it arrives.
    } else {
      transfer.stall_monitor.Spawn(ReissueAfterStall(transfer));
    }
    co_await transfer.finished.Wait();
    co_return std::move(transfer.status);
  }

  Task<Status> Put(std::string key, std::vector<Buffer> parts, SourcePutOptions options) override {
    HttpHeaders headers = co_await MakeChecksumHeaders(parts, options);
    Operation operation{"PUT", GetObjectTarget(key), std::move(headers), std::move(parts),
                        options.urgency};
    if (options.if_absent) operation.headers.Add("if-none-match", "*");
    Status status = co_await DiscardResponse(Send(std::move(operation)));
    // The body was corrupted in transit, so the upload is repeated.
    if (GetErrorCode(status) == ErrorCode::kChecksumMismatch && !options.declares_wrong_checksum) {
      status.error().code = ErrorCode::kUnavailable;
    }
    if (status || status.error().code != ErrorCode::kConflict) co_return status;
    co_return MakeError(ErrorCode::kAlreadyExists, "the object already exists");
  }

  Task<Result<SourceObject>> Stat(std::string key) override {
    const auto response = co_await Send({"HEAD", GetObjectTarget(key)});
    if (!response) co_return std::unexpected(response.error());
    const HttpHeaders& headers = response->headers();
    const auto size = ParseDecimal(headers.Get("content-length"));
    if (!size) co_return MakeError(ErrorCode::kMalformedData, "the response lacks Content-Length");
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
    HttpTarget target = GetObjectTarget("");
    target.query = {{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", listing.prefix}};
    if (!listing.start_after.empty()) target.query["start-after"] = listing.start_after;
    HttpHeaders headers;
    if (IsSourceServer()) {
      if (listing.cursor.id == 0) listing.cursor.id = runtime_.random()();
      headers.Add(kListingHeader, std::to_string(listing.cursor.id));
    }
    std::vector<SourceObject> objects;
    // A truncated S3 page may hold fewer keys than requested, or none.
    while (objects.size() < listing.page_size) {
      target.query["max-keys"] =
          std::to_string(std::min(listing.page_size - objects.size(), kMaxS3PageSize));
      auto response = co_await Send({"GET", target, headers});
      if (!response) co_return std::unexpected(response.error());
      auto page = (co_await response->ReadWholeBody()).and_then(ParseListResponse);
      if (!page) co_return std::unexpected(page.error());
      for (S3ObjectInfo& object : page->objects) {
        objects.push_back(
            {std::move(object.key), object.size, object.modification_time, std::move(object.etag)});
      }
      if (!page->continuation) break;
      target.query["continuation-token"] = *page->continuation;
    }
    co_return objects;
  }

  Task<Status> Delete(std::string key) override {
    const Status status = co_await DiscardResponse(Send(
        {.method = "DELETE", .target = GetObjectTarget(key), .urgency = {Priority::kPublish}}));
    co_return !status && status.error().code == ErrorCode::kNotFound ? Status() : status;
  }

  [[nodiscard]] TimePoint GetLastResponseTime() const override {
    return client_.last_receive_time();
  }

 private:
  [[nodiscard]] HttpTarget GetObjectTarget(const std::string& key) const {
    return {.path = endpoint_.bucket_path + "/" + key};
  }

  Task<HttpHeaders> MakeChecksumHeaders(std::vector<Buffer> parts, SourcePutOptions options) {
    if (options.declares_wrong_checksum) parts.push_back(Buffer::FromString("?"));
    HttpHeaders headers;
    if (options.checksum == UploadChecksum::kMd5) {
      auto format_md5 = [parts] { return FormatMd5Header(parts); };
      headers.Add(kMd5Header, co_await runtime_.RunBlocking(std::move(format_md5)));
      co_return headers;
    }
    uint64_t checksum = 0;
    for (const Buffer& part : parts) checksum = ComputeChecksum(part.span(), checksum);
    headers.Add(kChecksumHeader, FormatChecksumHeader(checksum));
    co_return headers;
  }

  // Only `tidepool source` sends heartbeats and understands source_protocol.h.
  [[nodiscard]] bool IsSourceServer() const { return !credentials_; }

  void RecordActivity(RangeTransfer& transfer) {
    transfer.activity_time = runtime_.clock().Now();
    transfer.ReportSilence(IsSourceServer() ? transfer.activity_time
                                            : stall_policy_.GetStallTime(transfer.activity_time));
  }

  // Requests the missing bytes on a new connection if `transfer` stalls while the store responds
  // to other requests.
  Task<> ReissueAfterStall(RangeTransfer& transfer) {
    for (bool is_reissued = false;;) {
      co_await runtime_.clock().Sleep(kStallCheckInterval);
      const TimePoint stall_time = stall_policy_.GetStallTime(transfer.activity_time);
      transfer.ReportSilence(stall_time);
      const TimePoint reissue_time =
          std::max(stall_time, transfer.activity_time + StallPolicy::kMinReissueDelay);
      if (!is_reissued && runtime_.clock().Now() >= reissue_time &&
          GetLastResponseTime() > stall_time && stall_policy_.TrySpendBudget()) {
        is_reissued = true;
        transfer.read.on_reissue();
        transfer.reissued_request.Spawn(RunRequest(transfer, /*is_reissue=*/true));
      }
    }
  }

  Task<> RunRequest(RangeTransfer& transfer, bool is_reissue) {
    transfer.status = co_await ReceiveMissingBytes(transfer, is_reissue);
    transfer.CancelOtherRequest(is_reissue);
    transfer.stall_monitor.CancelAll();
    transfer.finished.NotifyAll();
  }

  [[nodiscard]] Operation MakeRangeOperation(const BackendRead& read, uint64_t begin,
                                             uint64_t end) const {
    Operation operation{.method = "GET",
                        .target = GetObjectTarget(read.key),
                        .headers = {{"range", std::format("bytes={}-{}", begin, end - 1)}},
                        .urgency = read.urgency};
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
    const uint64_t end = read.offset + read.destination.size();
    const auto record_activity = [&] {
      transfer.CancelOtherRequest(is_reissue);
      RecordActivity(transfer);
    };
    Operation operation = MakeRangeOperation(read, begin, end);
    operation.on_response_head = record_activity;
    operation.needs_new_connection = is_reissue;
    const TimePoint start_time = runtime_.clock().Now();
    auto response = co_await Send(std::move(operation));
    if (!response) co_return std::unexpected(response.error());
    stall_policy_.RecordResponse(runtime_.clock().Now() - start_time, runtime_.clock().Now());
    const std::string_view range = response->headers().Find("content-range").value_or("bytes 0-");
    if (!range.starts_with(std::format("bytes {}-", begin))) {
      co_return MakeError(ErrorCode::kMalformedData, "Content-Range {:?} does not start at {}",
                          range, begin);
    }
    const auto count = co_await response->ReadBody(read.destination.span().subspan(skipped_size),
                                                   [&](size_t size) {
                                                     record_activity();
                                                     transfer.filled_size = skipped_size + size;
                                                     read.on_progress(transfer.filled_size);
                                                   });
    if (!count) co_return std::unexpected(count.error());
    if (*count == end - begin) co_return {};
    co_return MakeError(ErrorCode::kOutOfRange, "the object ends before offset {}", end);
  }

  // Returns the response only if its status is 2xx.
  Task<Result<HttpResponseStream>> Send(Operation operation) {
    if (!IsSourceServer()) return SendSigned(std::move(operation));
    operation.headers.Add("prefer", "processing");
    AddUrgencyHeaders(operation.headers, operation.urgency, runtime_.clock().Now());
    return SendRequest({std::move(operation.method), FormatHttpTarget(operation.target),
                        std::move(operation.headers), std::move(operation.body),
                        std::move(operation.on_response_head)});
  }

  Task<Result<HttpResponseStream>> SendSigned(Operation operation) {
    for (bool is_first_attempt = true;; is_first_attempt = false) {
      const auto credentials = co_await credentials_->GetCredentials();
      if (!credentials) co_return std::unexpected(credentials.error());
      const SigningContext context{*credentials, endpoint_.host, endpoint_.region,
                                   runtime_.clock().GetWallTime()};
      auto response = co_await SendRequest(
          {operation.method, FormatHttpTarget(operation.target),
           SignRequest(operation.method, operation.target, operation.headers, context),
           operation.body, operation.on_response_head, operation.needs_new_connection});
      // The credentials may have been rotated since they were cached.
      const bool is_denied = !response && response.error().code == ErrorCode::kPermissionDenied;
      if (!is_denied || !is_first_attempt) co_return response;
      if (!co_await credentials_->ReplaceCredentials(*credentials)) co_return response;
    }
  }

  Task<Result<HttpResponseStream>> SendRequest(HttpRequest request) {
    auto response = co_await client_.OpenStream(std::move(request));
    if (!response || response->status() < 300) co_return response;
    const auto body = co_await response->ReadWholeBody();
    co_return std::unexpected(
        S3Error::ParseResponse(response->status(), body.value_or("")).ToError());
  }

  Runtime& runtime_;
  S3Endpoint endpoint_;
  std::unique_ptr<CredentialsCache> credentials_;
  HttpClient client_;
  StallPolicy stall_policy_;
};

CredentialsCache::Loader SelectCredentialsLoader(const S3Config& config) {
  if (config.access_key_id.empty()) return LoadDefaultCredentials;
  return [credentials = S3Credentials{config.access_key_id, config.secret_access_key}] {
    return ExpiringCredentials{credentials};
  };
}

}  // namespace

std::unique_ptr<SourceBackend> OpenServerBackend(Runtime& runtime, Address address,
                                                 Security security) {
  S3Endpoint endpoint{.address = std::move(address),
                      .bucket_path = std::format("/{}", kSourceBucket)};
  return std::make_unique<S3Backend>(runtime, std::move(endpoint), std::move(security), nullptr);
}

Result<std::unique_ptr<SourceBackend>> OpenBucketBackend(Runtime& runtime, const S3Config& config,
                                                         const std::string& bucket) {
  auto endpoint = ResolveS3Endpoint(config, bucket);
  if (!endpoint) return std::unexpected(endpoint.error());
  auto security = endpoint->uses_tls ? LoadPublicTls(config.ca_file) : Security();
  if (!security) return std::unexpected(security.error());
  return std::make_unique<S3Backend>(
      runtime, std::move(*endpoint), std::move(*security),
      std::make_unique<CredentialsCache>(runtime, SelectCredentialsLoader(config)));
}

}  // namespace tidepool
