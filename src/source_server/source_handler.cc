#include "source_server/source_handler.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <deque>
#include <format>
#include <utility>

#include "base/audit_log.h"
#include "base/checksum.h"
#include "base/units.h"
#include "format/blob_name.h"
#include "format/stripe.h"
#include "s3/checksum_header.h"
#include "source/source_protocol.h"
#include "source_server/admin_api.h"

namespace tidepool {
namespace {

// The unit of throttling.
constexpr uint64_t kGrantSize = kChunkSize;
// The memory that one transfer holds.
constexpr uint64_t kTransferBufferSize = 256 * kKiB;

bool IsReadMethod(std::string_view method) { return method == "GET" || method == "HEAD"; }

// A publisher may only create blobs. Commit and delete records need the metadata service's role.
Status CheckRoles(const HttpExchange& exchange, const S3Request& request) {
  const std::string& method = exchange.request().method;
  RoleSet allowed = {Role::kAdmin};
  if (IsReadMethod(method)) {
    allowed = kAllRoles;
  } else if (method == "PUT" && request.bucket == kSourceBucket &&
             request.key.starts_with(kDatasetsPrefix)) {
    allowed.Add(Role::kPublisher);
  }
  if (exchange.peer().roles.Intersects(allowed)) return {};
  const Status refusal =
      MakeError(ErrorCode::kPermissionDenied, "{} {:?} needs one of the roles [{}], not [{}]",
                method, request.target.path, allowed.ToString(), exchange.peer().roles.ToString());
  LogAuditOutcome({.action = "source_request",
                   .identity = exchange.peer().name,
                   .address = exchange.peer().address},
                  refusal);
  return refusal;
}

// Returns the size of the object that a PUT request carries.
S3Result<uint64_t> GetUploadSize(const HttpHeaders& headers) {
  if (headers.Find("x-amz-copy-source") ||
      headers.Get("x-amz-content-sha256").starts_with("STREAMING-") || headers.Find("if-match")) {
    return MakeS3Error(501, "NotImplemented",
                       "CopyObject, aws-chunked bodies and If-Match are not supported for PUT");
  }
  const auto size = ParseDecimal(headers.Get("content-length"));
  if (!size) return MakeS3Error(411, "MissingContentLength", "PUT requires Content-Length");
  return *size;
}

}  // namespace

SourceHandler::SourceHandler(Runtime& runtime, std::string directory, SharedLimiter& limiter,
                             RateWaiter wait_for_rate)
    : runtime_(runtime),
      limiter_(limiter),
      wait_for_rate_(std::move(wait_for_rate)),
      store_(runtime, std::move(directory)) {}

Task<> SourceHandler::Serve(std::unique_ptr<Listener> listener) {
  return ServeHttp(runtime_.clock(), std::move(listener),
                   MakeHttpHandler(std::bind_front(&SourceHandler::HandleRequest, this)));
}

Task<S3Status> SourceHandler::HandleRequest(HttpExchange& exchange, const S3Request& request) {
  if (Status status = CheckRoles(exchange, request); !status) co_return status;
  if (request.bucket == kAdminBucket) {
    co_return co_await HandleAdminRequest(limiter_, exchange, request);
  }
  if (S3Status status = RejectSubresources(request.target); !status) co_return status;

  const Urgency urgency = ParseUrgencyHeaders(
      exchange.request().headers,
      IsReadMethod(exchange.request().method) ? Priority::kDemand : Priority::kPublish,
      runtime_.clock().Now());
  if (Status status = limiter_.AdmitRequest(urgency, runtime_.random()); !status) co_return status;
  const boost::scope::defer_guard finish([&] { limiter_.FinishRequest(urgency); });
  co_await wait_for_rate_(RateKind::kRequest, urgency, 1);
  const Duration latency = limiter_.SampleLatency(runtime_.random());
  if (latency > 0s) co_await runtime_.clock().Sleep(latency);
  co_return co_await RunOperation(exchange, request, urgency);
}

Task<S3Status> SourceHandler::RunOperation(HttpExchange& exchange, const S3Request& request,
                                           Urgency urgency) {
  const std::string& method = exchange.request().method;
  const bool is_object = !request.key.empty();
  const std::string key = is_object ? request.bucket + "/" + request.key : request.bucket;
  if (Status status = ValidateSourceKey(key); !status) co_return status;

  if (is_object && IsReadMethod(method))
    co_return co_await GetObject(exchange, request.target, key, urgency);
  if (is_object && method == "PUT") co_return co_await PutObject(exchange, key, urgency);
  if (is_object && method == "DELETE") {
    if (Status status = DiscardValue(co_await store_.Delete(key)); !status) co_return status;
    co_return co_await exchange.Respond({.status = 204});
  }
  if (method == "GET") co_return co_await ListObjects(exchange, request);
  if (method == "HEAD" || method == "PUT") co_return co_await exchange.Respond({});
  co_return MakeS3Error(405, "MethodNotAllowed", "method {} is not supported", method);
}

Task<S3Status> SourceHandler::GetObject(HttpExchange& exchange, const HttpTarget& target,
                                        std::string key, Urgency urgency) {
  if (exchange.request().method == "GET") limiter_.counters().read_request_count.Add();
  auto opened = co_await store_.OpenObject(key);
  if (!opened) co_return std::unexpected(opened.error());
  const SourceObject& object = opened->object;
  const auto range = StartObjectResponse(
      exchange, target, {key, object.size, object.version, object.modification_time});
  if (!range) co_return std::unexpected(range.error());
  // The grants of a stripe queue together, so that its response waits only before it starts, while
  // heartbeats are still possible.
  std::deque<TaskGroup> queued_grants;
  for (uint64_t sent_size = 0; sent_size < range->length; sent_size += kGrantSize) {
    if (queued_grants.empty()) {
      const uint64_t end = std::min(range->length, sent_size + kMaxStripeSize);
      for (uint64_t offset = sent_size; offset < end; offset += kGrantSize) {
        queued_grants.emplace_back().Spawn(
            WaitForBytes(RateKind::kRead, urgency, std::min(kGrantSize, end - offset)));
      }
    }
    const HttpRange grant{range->offset + sent_size,
                          std::min(kGrantSize, range->length - sent_size)};
    // A queued request holds neither a file nor a buffer.
    if (limiter_.IsLimited(RateKind::kRead) || limiter_.IsLimited(RateKind::kShared)) {
      opened->file.reset();
    }
    co_await queued_grants.front().Join();
    queued_grants.pop_front();
    if (Status status = co_await SendRange(exchange, *opened, grant); !status) co_return status;
  }
  co_return {};
}

Task<Status> SourceHandler::SendRange(HttpExchange& exchange, DirectoryStore::OpenedObject& opened,
                                      HttpRange range) {
  const SourceObject& object = opened.object;
  if (!opened.file) {
    auto reopened = co_await store_.OpenObject(object.key);
    if (!reopened) co_return std::unexpected(reopened.error());
    if (reopened->object.version != object.version) {
      co_return MakeError(ErrorCode::kConflict, "object {:?} changed during the response",
                          object.key);
    }
    opened.file = std::move(reopened->file);
  }
  const Buffer buffer = Buffer::Allocate(std::min(kTransferBufferSize, range.length));
  for (uint64_t sent_size = 0; sent_size < range.length; sent_size += buffer.size()) {
    const Buffer part = buffer.Slice(0, std::min(buffer.size(), range.length - sent_size));
    const auto count = co_await opened.file->ReadAt(range.offset + sent_size, part);
    if (!count) co_return std::unexpected(count.error());
    if (*count < part.size()) {
      co_return MakeError(ErrorCode::kIoError, "object {:?} was truncated", object.key);
    }
    limiter_.counters().read_bytes.Add(part.size());
    if (Status status = co_await exchange.WriteBody(part.span()); !status) co_return status;
  }
  co_return {};
}

Task<S3Status> SourceHandler::PutObject(HttpExchange& exchange, std::string key, Urgency urgency) {
  const HttpHeaders& headers = exchange.request().headers;
  const auto size = GetUploadSize(headers);
  if (!size) co_return std::unexpected(size.error());
  // Otherwise the retries of uploads that cannot succeed would use the rate that reads share.
  if (Status status = co_await store_.CheckFreeSpace(key); !status) co_return status;
  DirectoryStore::Upload upload(store_);
  const auto checksum = co_await ReceiveBody(exchange, *size, urgency, upload);
  if (!checksum) co_return std::unexpected(checksum.error());
  if (const auto expected = headers.Find(kChecksumHeader);
      expected && *expected != FormatChecksumHeader(*checksum)) {
    co_return MakeS3Error(400, "BadDigest", "the body does not match {}", kChecksumHeader);
  }
  const bool may_overwrite =
      exchange.peer().roles.Contains(Role::kAdmin) && !headers.Find("if-none-match");
  const auto version = co_await upload.Commit(std::move(key), !may_overwrite);
  if (!version) co_return std::unexpected(version.error());
  co_return co_await exchange.Respond({.headers = {{"etag", *version}}});
}

Task<Result<uint64_t>> SourceHandler::ReceiveBody(HttpExchange& exchange, uint64_t size,
                                                  Urgency urgency, DirectoryStore::Upload& upload) {
  uint64_t checksum = 0;
  for (uint64_t offset = 0; offset < size; offset += kTransferBufferSize) {
    if (offset % kGrantSize == 0) {
      co_await WaitForBytes(RateKind::kWrite, urgency, std::min(kGrantSize, size - offset));
    }
    const Buffer part = Buffer::Allocate(std::min(kTransferBufferSize, size - offset));
    Status status = DiscardValue(co_await exchange.ReadBody(part.span()));
    if (status) status = co_await upload.Append(part);
    if (!status) co_return std::unexpected(status.error());
    checksum = ComputeChecksum(part.span(), checksum);
    limiter_.counters().written_bytes.Add(part.size());
  }
  co_return checksum;
}

Task<S3Status> SourceHandler::ListObjects(HttpExchange& exchange, const S3Request& request) {
  const auto query = ParseListQuery(request.target);
  if (!query) co_return std::unexpected(query.error());
  if (!query->delimiter.empty()) {
    co_return MakeS3Error(501, "NotImplemented", "listing with a delimiter is not supported");
  }
  const std::string bucket_prefix = request.bucket + "/";
  const auto cursor_id = ParseDecimal(exchange.request().headers.Get(kListingHeader));
  // The extra key shows whether the page is truncated.
  SourceListing listing{.prefix = bucket_prefix + query->prefix,
                        .start_after = bucket_prefix + query->start_after,
                        .page_size = query->max_keys + 1,
                        .cursor = cursors_.TakeCursor(cursor_id.value_or(0))};
  const auto objects = co_await store_.List(listing);
  if (!objects) co_return std::unexpected(objects.error());
  S3ListPage page;
  for (const SourceObject& object : *objects) {
    page.objects.push_back({object.key.substr(bucket_prefix.size()), object.size, object.version,
                            object.modification_time});
  }
  if (page.objects.size() > query->max_keys) {
    cursors_.SaveCursor(std::move(listing.cursor));
    page.objects.pop_back();
    if (!page.objects.empty()) page.continuation = page.objects.back().key;
  }
  auto response = MakeListResponse(request.bucket, request.target, *query, page);
  if (!response) co_return std::unexpected(response.error());
  co_return co_await exchange.Respond(*std::move(response));
}

Task<> SourceHandler::WaitForBytes(RateKind direction, Urgency urgency, uint64_t byte_count) {
  co_await wait_for_rate_(direction, urgency, byte_count);
  co_await wait_for_rate_(RateKind::kShared, urgency, byte_count);
}

}  // namespace tidepool
