#include "s3/s3_server.h"

#include <algorithm>
#include <array>
#include <format>
#include <random>
#include <utility>

namespace tidepool {
namespace {

constexpr auto kSupportedParameters = std::to_array<std::string_view>(
    {"continuation-token", "delimiter", "encoding-type", "fetch-owner", "list-type", "marker",
     "max-buckets", "max-keys", "partNumber", "prefix", "start-after", "AWSAccessKeyId", "Expires",
     "Signature"});
// The query parameter "response-NAME" sets the header NAME.
constexpr auto kOverridableHeaders =
    std::to_array<std::string_view>({"cache-control", "content-disposition", "content-encoding",
                                     "content-language", "content-type", "expires"});
constexpr std::string_view kOverridePrefix = "response-";
constexpr uint64_t kMaxPartNumber = 10'000;  // Amazon S3's limit.

Result<S3Request> ParseS3Request(std::string_view text) {
  return ParseHttpTarget(text).transform([](HttpTarget target) {
    const size_t slash_index = std::min(target.path.find('/', 1), target.path.size());
    std::string bucket = target.path.substr(1, slash_index - 1);
    std::string key = target.path.substr(std::min(slash_index + 1, target.path.size()));
    return S3Request{std::move(target), std::move(bucket), std::move(key)};
  });
}

std::string GenerateRequestId() {
  static thread_local std::mt19937_64 random{std::random_device()()};
  return std::format("{:016X}", random());
}

Task<Status> HandleRequest(const S3Handler& handler, HttpExchange& exchange) {
  const std::string request_id = GenerateRequestId();
  exchange.AddResponseHeader("x-amz-request-id", request_id);
  auto request = ParseS3Request(exchange.request().target);
  S3Status status;
  if (request) {
    request->id = request_id;
    status = co_await handler(exchange, *request);
  } else {
    status = std::unexpected(request.error());
  }
  if (status) co_return {};
  status.error().details.emplace_back("RequestId", request_id);
  co_return co_await exchange.Respond(status.error().ToResponse());
}

// Returns whether `object` has the entity tag in `etag_field` or, without that field, has not
// changed since the date in `date_field`. Returns nullopt if the request has neither.
std::optional<bool> MatchesValidator(const HttpHeaders& headers, std::string_view etag_field,
                                     std::string_view date_field, const S3ObjectInfo& object) {
  if (const auto field = headers.Find(etag_field)) return MatchesEtag(*field, object.etag);
  return ParseHttpDate(headers.Get(date_field)).transform([&](auto date) {
    return std::chrono::floor<std::chrono::seconds>(
               object.unmodified_since.value_or(object.modification_time)) <= date;
  });
}

// An If-Range date never matches, since two versions can share a modification second.
S3Result<std::optional<HttpRange>> SelectRange(HttpExchange& exchange, const S3ObjectInfo& object) {
  const HttpHeaders& headers = exchange.request().headers;
  if (headers.Find("if-range").value_or(object.etag) != object.etag) return std::nullopt;
  return ParseHttpRange(headers.Get("range"), object.size).transform_error([&](S3Error error) {
    exchange.AddResponseHeader("content-range", std::format("bytes */{}", object.size));
    // The AWS CRT recognizes an empty object by ActualObjectSize.
    error.details = {{"RangeRequested", std::string(headers.Get("range"))},
                     {"ActualObjectSize", std::to_string(object.size)}};
    return error;
  });
}

S3Result<std::optional<HttpRange>> SelectPart(const HttpTarget& target, const HttpHeaders& headers,
                                              const S3ObjectInfo& object) {
  const auto part_number = ParseDecimal(target.GetParameter("partNumber"));
  if (!part_number || *part_number == 0 || *part_number > kMaxPartNumber) {
    return MakeS3Error(400, "InvalidArgument", "partNumber {:?} is not between 1 and {}",
                       target.GetParameter("partNumber"), kMaxPartNumber);
  }
  if (headers.Find("range")) {
    return MakeS3Error(400, "InvalidRequest", "a request cannot have both Range and partNumber");
  }
  if (*part_number > 1) {
    return MakeS3Error(400, "InvalidPart", "object {:?} has one part, and partNumber is {}",
                       object.key, *part_number);
  }
  if (object.size == 0) return std::nullopt;  // Content-Range cannot express an empty range.
  return HttpRange{0, object.size};
}

void AddContentHeaders(const HttpTarget& target, HttpHeaders& headers) {
  for (const auto& [parameter, value] : target.query) {
    if (!parameter.starts_with(kOverridePrefix)) continue;
    std::string name = parameter.substr(kOverridePrefix.size());
    if (std::ranges::contains(kOverridableHeaders, name)) headers.Add(std::move(name), value);
  }
  if (headers.Find("content-type")) {
    // An object that a browser renders as HTML must not read other objects of this origin.
    headers.Add("content-security-policy", "sandbox");
  } else {
    headers.Add("content-type", "application/octet-stream");
  }
}

}  // namespace

HttpHandler MakeHttpHandler(S3Handler handler) {
  return [handler = std::move(handler)](HttpExchange& exchange) {
    return HandleRequest(handler, exchange);
  };
}

S3Status RejectSubresources(const HttpTarget& target) {
  for (const auto& [name, value] : target.query) {
    if (!std::ranges::contains(kSupportedParameters, name) && !name.starts_with(kOverridePrefix) &&
        !ToLowercase(name).starts_with("x-")) {
      return MakeS3Error(501, "NotImplemented", "query parameter {:?} is not supported", name);
    }
  }
  return {};
}

bool MatchesEtag(std::string_view field, std::string_view etag) {
  // Like Amazon S3, this also accepts an entity tag without its quotes.
  return std::ranges::any_of(SplitList(field, ','), [&](std::string_view element) {
    return element == "*" || element == etag || element == etag.substr(1, etag.size() - 2);
  });
}

S3Result<HttpRange> StartObjectResponse(HttpExchange& exchange, const HttpTarget& target,
                                        const S3ObjectInfo& object, HttpHeaders headers) {
  const HttpRequest& request = exchange.request();
  if (!MatchesValidator(request.headers, "if-match", "if-unmodified-since", object)
           .value_or(true)) {
    return MakeS3Error(412, "PreconditionFailed", "object {:?} has changed: its ETag is {}",
                       object.key, object.etag);
  }
  headers.Add("etag", object.etag);
  headers.Add("last-modified", FormatHttpDate(object.modification_time));
  if (MatchesValidator(request.headers, "if-none-match", "if-modified-since", object)
          .value_or(false)) {
    exchange.SetResponseHead(304, headers, 0);
    return HttpRange{};
  }
  const auto selected = target.query.contains("partNumber")
                            ? SelectPart(target, request.headers, object)
                            : SelectRange(exchange, object);
  if (!selected) return std::unexpected(selected.error());
  if (target.query.contains("partNumber")) headers.Add("x-amz-mp-parts-count", "1");
  const HttpRange range = selected->value_or(HttpRange{0, object.size});
  if (selected->has_value()) {
    headers.Add("content-range", std::format("bytes {}-{}/{}", range.offset,
                                             range.offset + range.length - 1, object.size));
  }
  headers.Add("accept-ranges", "bytes");
  AddContentHeaders(target, headers);
  exchange.SetResponseHead(selected->has_value() ? 206 : 200, headers, range.length);
  return request.method == "HEAD" ? HttpRange{} : range;
}

}  // namespace tidepool
