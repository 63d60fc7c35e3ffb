#include "source_server/s3_handler.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "s3/checksum_header.h"
#include "s3/s3_server.h"
#include "source/source_rpc.h"
#include "source_server/admin_api.h"

namespace tidepool {
namespace {

constexpr Duration kFirstByteTimeout = 500ms;

ObjectAccess GetAccess(std::string_view method) {
  if (method == "GET" || method == "HEAD") return ObjectAccess::kRead;
  return method == "PUT" ? ObjectAccess::kWrite : ObjectAccess::kDelete;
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

// One request and its response.
class S3Call {
 public:
  S3Call(ObjectService& service, PeekableStream& stream, HttpExchange& exchange,
         const S3Request& request)
      : service_(service), stream_(stream), exchange_(exchange), request_(request) {}

  Task<S3Status> HandleRequest() {
    if (Status status = CheckObjectAccess(exchange_.peer(), access_, key_); !status) {
      co_return status;
    }
    if (request_.bucket == kAdminBucket) {
      co_return co_await HandleAdminRequest(service_.limiter(), exchange_, request_);
    }
    if (S3Status status = RejectSubresources(request_.target); !status) co_return status;
    if (Status status = co_await throttled_.WaitForAdmission(); !status) co_return status;
    if (Status status = ValidateSourceKey(key_); !status) co_return status;

    const bool is_object = !request_.key.empty();
    if (is_object && access_ == ObjectAccess::kRead) co_return co_await GetObject();
    if (is_object && method_ == "PUT") co_return co_await PutObject();
    if (is_object && method_ == "DELETE") {
      const Status status = DiscardValue(co_await service_.store().Delete(key_));
      if (!status) co_return status;
      co_return co_await exchange_.Respond({.status = 204});
    }
    if (method_ == "GET") co_return co_await ListObjects();
    if (method_ == "HEAD" || method_ == "PUT") co_return co_await exchange_.Respond({});
    co_return MakeS3Error(405, "MethodNotAllowed", "method {} is not supported", method_);
  }

 private:
  Task<S3Status> GetObject() {
    if (method_ == "GET") service_.limiter().counters().read_request_count.Add();
    auto opened = co_await service_.store().OpenObject(key_);
    if (!opened) co_return std::unexpected(opened.error());
    const SourceObject& object = opened->object;
    const auto range = StartObjectResponse(
        exchange_, request_.target, {key_, object.size, object.version, object.modification_time});
    if (!range) co_return std::unexpected(range.error());
    const auto send_bytes = [this](const Buffer& bytes) {
      return exchange_.WriteBody(bytes.span());
    };
    Task<Status> send = service_.SendObject(throttled_, {.key = key_,
                                                         .version = object.version,
                                                         .offset = range->offset,
                                                         .length = range->length,
                                                         .file = std::move(opened->file),
                                                         .send_bytes = send_bytes});
    // A client that has disconnected leaves the queue.
    if (service_.limiter().LimitsReadBytes()) send = WhenAny(std::move(send), WaitForDisconnect());
    co_return co_await send;
  }

  Task<Status> WaitForDisconnect() {
    if (co_await stream_.PeekByte()) co_await Event().Wait();
    co_return stream_.MakeClosedError();
  }

  Task<Status> ReceivePart(Buffer part) {
    co_return DiscardValue(co_await exchange_.ReadBody(part.span()));
  }

  Task<S3Status> PutObject() {
    const HttpHeaders& headers = exchange_.request().headers;
    const auto size = GetUploadSize(headers);
    if (!size) co_return std::unexpected(size.error());
    if (Status status = co_await service_.store().CheckFreeSpace(key_); !status) co_return status;
    DirectoryStore::Upload upload(service_.store());
    uint64_t checksum = 0;
    for (uint64_t offset = 0; offset < *size; offset += kMaxSourcePayloadSize) {
      if (offset % kGrantSize == 0) {
        co_await throttled_.WaitForBytes(RateKind::kWrite, std::min(kGrantSize, *size - offset));
      }
      const Buffer part = Buffer::Allocate(std::min(kMaxSourcePayloadSize, *size - offset));
      // An HTTP body needs no credit, and an upload loses nothing before its first byte.
      const Duration timeout = offset == 0 ? kFirstByteTimeout : kUploadStallTimeout;
      Status status = co_await WhenAny(
          ReceivePart(part), service_.WaitForUploadEviction(stream_, timeout, [] { return true; }));
      if (status) status = co_await service_.AppendBytes(upload, part, checksum);
      if (!status) co_return status;
    }
    if (const auto expected = headers.Find(kChecksumHeader);
        expected && *expected != FormatChecksumHeader(checksum)) {
      co_return MakeS3Error(400, "BadDigest", "the body does not match {}", kChecksumHeader);
    }
    const bool if_absent = headers.Find("if-none-match").has_value();
    const auto version = co_await CommitUpload(upload, exchange_.peer(), key_, if_absent);
    if (!version) co_return std::unexpected(version.error());
    co_return co_await exchange_.Respond({.headers = {{"etag", *version}}});
  }

  Task<S3Status> ListObjects() {
    const auto query = ParseListQuery(request_.target);
    if (!query) co_return std::unexpected(query.error());
    if (!query->delimiter.empty()) {
      co_return MakeS3Error(501, "NotImplemented", "listing with a delimiter is not supported");
    }
    const std::string bucket_prefix = request_.bucket + "/";
    // The extra key shows whether the page is truncated.
    SourceListing listing{.prefix = bucket_prefix + query->prefix,
                          .start_after = bucket_prefix + query->start_after,
                          .page_size = query->max_keys + 1};
    const auto objects = co_await service_.store().List(listing);
    if (!objects) co_return std::unexpected(objects.error());
    S3ListPage page;
    for (const SourceObject& object : *objects) {
      page.objects.push_back({object.key.substr(bucket_prefix.size()), object.size, object.version,
                              object.modification_time});
    }
    if (page.objects.size() > query->max_keys) {
      page.objects.pop_back();
      if (!page.objects.empty()) page.continuation = page.objects.back().key;
    }
    auto response = MakeListResponse(request_.bucket, request_.target, *query, page);
    if (!response) co_return std::unexpected(response.error());
    co_return co_await exchange_.Respond(*std::move(response));
  }

  ObjectService& service_;
  PeekableStream& stream_;
  HttpExchange& exchange_;
  const S3Request& request_;
  const std::string& method_ = exchange_.request().method;
  ObjectAccess access_ = GetAccess(method_);
  std::string key_ = request_.key.empty() ? request_.bucket : request_.bucket + "/" + request_.key;
  ThrottledRequest throttled_ = service_.MakeRequest(
      {.priority = access_ == ObjectAccess::kRead ? Priority::kDemand : Priority::kPublish});
};

}  // namespace

Task<> ServeS3Requests(ObjectService& service, PeekableStream& stream) {
  const HttpHandler handler =
      MakeHttpHandler([&](HttpExchange& exchange, const S3Request& request) -> Task<S3Status> {
        S3Call call(service, stream, exchange, request);
        co_return co_await call.HandleRequest();
      });
  co_await ServeHttpRequests(service.runtime().clock(), stream, handler,
                             HttpServerOptions().idle_timeout);
}

}  // namespace tidepool
