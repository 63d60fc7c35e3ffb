#include "gateway/gateway_handler.h"

#include <chrono>
#include <format>
#include <utility>

#include "base/log.h"
#include "base/units.h"
#include "gateway/bucket_listing.h"
#include "gateway/manifest_wait.h"
#include "gateway/object_sender.h"
#include "s3/list_buckets.h"
#include "s3/s3_server.h"
#include "s3/xml.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

constexpr size_t kReadAheadBytesPerThread = 128 * kMiB;
// The other workers of a thread stay free for open versions during a metadata outage.
constexpr size_t kMaxMetadataWorkerCount = 20;
constexpr Duration kMetadataWorkerTimeout = 30s;

S3Result<HttpResponse> ListBuckets(const Client& client, const HttpTarget& target) {
  const auto datasets = client.ListDatasets();
  if (!datasets) return std::unexpected(datasets.error());
  std::vector<S3BucketInfo> buckets;
  for (const DatasetInfo& dataset : *datasets) {
    if (dataset.version_count > 0) buckets.push_back({dataset.name, dataset.oldest_published_at});
  }
  return MakeBucketListResponse(target, std::move(buckets));
}

// An empty constraint means us-east-1.
HttpResponse MakeLocationResponse() {
  pugi::xml_document document;
  AppendRootElement(document, "LocationConstraint");
  return MakeXmlResponse(document);
}

// rclone skips a file of equal size and time. It prefers `x-amz-meta-mtime`, in this format, to
// Last-Modified, whose whole seconds two versions can share.
std::string FormatUnixTime(Timestamp time) {
  const auto count = std::chrono::floor<std::chrono::milliseconds>(time).time_since_epoch().count();
  return std::format("{}.{:03}", count / 1000, count % 1000);
}

// Blocking calls of the client library run on the loop's worker threads.
class GatewayHandler {
 public:
  GatewayHandler(GatewayState& state, EventLoop& loop) : state_(state), loop_(loop) {}

  Task<S3Status> HandleRequest(HttpExchange& exchange, const S3Request& request) {
    state_.request_count.Add();
    S3Status status = state_.access_policy.AuthorizeRequest(exchange.request(), request.target,
                                                            loop_.clock().GetWallTime());
    if (status) status = co_await RunOperation(exchange, request);
    if (!status && status.error().status >= 500) state_.failure_count.Add();
    if (!status && status.error().status == 500) {
      LogWarning("request failed", {{"request_id", request.id},
                                    {"path", request.target.path},
                                    {"error", status.error().message}});
    }
    co_return status;
  }

 private:
  // The worker's function owns this, since it outlives a cancelled request and even the handler.
  struct WorkerPermit {
    std::shared_ptr<Semaphore> semaphore;
    Permit permit;
  };

  Task<Result<WorkerPermit>> AcquireMetadataPermit() {
    Permit permit = co_await metadata_workers_->Acquire();
    co_return WorkerPermit{metadata_workers_, std::move(permit)};
  }

  template <typename Function, typename Value = std::invoke_result_t<Function>>
  Task<Value> CallOnWorker(bool needs_metadata, Function function) {
    Result<WorkerPermit> permit;
    if (needs_metadata)
      permit = co_await WithTimeout(loop_.clock(), kMetadataWorkerTimeout, AcquireMetadataPermit());
    if (!permit) co_return AddContext(permit.error(), "waiting for the metadata service");
    auto try_call = [permit = *std::move(permit), function] {
      std::optional<Value> value;
      if (!RunWithLookupTimeout([&] { value = function(); })) value.reset();
      return value;
    };
    std::optional<Value> value = co_await loop_.RunBlocking(std::move(try_call));
    if (value) co_return *std::move(value);

    Permit source_permit = co_await source_workers_->Acquire();
    auto call = [permit = WorkerPermit{source_workers_, std::move(source_permit)},
                 function = std::move(function)] { return function(); };
    co_return co_await loop_.RunBlocking(std::move(call));
  }

  Task<S3Status> RunOperation(HttpExchange& exchange, const S3Request& request) {
    const bool is_location = request.key.empty() && request.target.query.contains("location");
    if (S3Status status = RejectSubresources(request.target); !status && !is_location) {
      co_return status;
    }
    if (request.target.path == "/") {
      co_return co_await RespondFromWorker(
          exchange,
          std::bind_front(ListBuckets, std::cref(state_.versions.client()), request.target));
    }
    if (const Status status = ValidateDatasetName(request.bucket); !status) {
      co_return MakeS3Error(400, "InvalidBucketName", "{}", status.error().message);
    }
    const BucketView bucket(state_, request.bucket);
    if (!request.key.empty()) co_return co_await GetObject(exchange, bucket, request);
    if (is_location) co_return co_await RespondIfExists(exchange, bucket, MakeLocationResponse());
    if (exchange.request().method == "HEAD")
      co_return co_await RespondIfExists(exchange, bucket, {});
    co_return co_await ListObjects(exchange, bucket, request);
  }

  Task<S3Result<ResolvedObject>> ResolveObject(const BucketView& bucket, const std::string& key,
                                               const HttpRequest& request) {
    if (auto object = bucket.TryResolveObject(key)) co_return *std::move(object);
    co_return co_await CallOnWorker(
        !bucket.IsInOpenVersion(key),
        [bucket, key, headers = request.headers] { return bucket.ResolveObject(key, headers); });
  }

  Task<S3Status> GetObject(HttpExchange& exchange, const BucketView& bucket,
                           const S3Request& request) {
    const auto object = co_await ResolveObject(bucket, request.key, exchange.request());
    if (!object) co_return std::unexpected(object.error());
    const VersionInfo& version = object->version.GetInfo();
    const auto range =
        StartObjectResponse(exchange, request.target, object->info,
                            {{"x-amz-meta-tidepool-version", std::to_string(version.number)},
                             {"x-amz-meta-mtime", FormatUnixTime(version.published_at)}});
    if (!range) co_return std::unexpected(range.error());
    const Status status =
        co_await SendObjectRange(loop_, read_ahead_budget_, exchange, *object, *range);
    if (status) state_.sent_bytes.Add(range->length);
    co_return status;
  }

  Task<S3Status> ListObjects(HttpExchange& exchange, const BucketView& bucket,
                             const S3Request& request) {
    const auto query = ParseListQuery(request.target);
    const bool is_sync = IsFromAwsSync(exchange.request().headers);
    const auto make_response = [bucket, request, query, is_sync]() -> S3Result<HttpResponse> {
      if (!query) return std::unexpected(query.error());
      const auto page = ListBucket(bucket, *query);
      if (!page) return std::unexpected(page.error());
      if (is_sync) {
        const S3Status status = CheckSyncIsExact(bucket, query->prefix, page->objects);
        if (!status) return std::unexpected(status.error());
      }
      return MakeListResponse(request.bucket, request.target, *query, *page);
    };
    return RespondFromWorker(exchange, make_response,
                             query && (is_sync || !bucket.IsInOpenVersion(query->prefix)));
  }

  Task<S3Status> RespondIfExists(HttpExchange& exchange, const BucketView& bucket,
                                 const HttpResponse& response) {
    return RespondFromWorker(exchange, [bucket, response] {
      return bucket.FetchHistory().transform([&](const auto&) { return response; });
    });
  }

  Task<S3Status> RespondFromWorker(HttpExchange& exchange,
                                   std::function<S3Result<HttpResponse>()> make_response,
                                   bool needs_metadata = true) {
    auto response = co_await CallOnWorker(needs_metadata, std::move(make_response));
    if (!response) co_return std::unexpected(response.error());
    co_return co_await exchange.Respond(std::move(*response));
  }

  GatewayState& state_;
  EventLoop& loop_;
  Semaphore read_ahead_budget_{kReadAheadBytesPerThread};
  std::shared_ptr<Semaphore> metadata_workers_ =
      std::make_shared<Semaphore>(kMaxMetadataWorkerCount);
  std::shared_ptr<Semaphore> source_workers_ = std::make_shared<Semaphore>(kMaxSourceWorkerCount);
};

}  // namespace

Task<> ServeGateway(GatewayState& state, EventLoop& loop, std::unique_ptr<Listener> listener) {
  GatewayHandler handler(state, loop);
  co_await ServeHttp(loop.clock(), std::move(listener),
                     MakeHttpHandler(std::bind_front(&GatewayHandler::HandleRequest, &handler)));
}

}  // namespace tidepool
