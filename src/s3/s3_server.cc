#include "s3/s3_server.h"

#include <algorithm>
#include <array>
#include <format>
#include <utility>

namespace tidepool {
namespace {

constexpr auto kSupportedParameters = std::to_array<std::string_view>(
    {"continuation-token", "delimiter", "encoding-type", "fetch-owner", "list-type", "marker",
     "max-keys", "prefix", "start-after", "AWSAccessKeyId", "Expires", "Signature"});

Result<S3Request> ParseS3Request(std::string_view text) {
  return ParseHttpTarget(text).transform([](HttpTarget target) {
    const size_t slash_index = std::min(target.path.find('/', 1), target.path.size());
    std::string bucket = target.path.substr(1, slash_index - 1);
    std::string key = target.path.substr(std::min(slash_index + 1, target.path.size()));
    return S3Request{std::move(target), std::move(bucket), std::move(key)};
  });
}

Task<Status> HandleRequest(const S3Handler& handler, HttpExchange& exchange) {
  const auto request = ParseS3Request(exchange.request().target);
  if (!request) co_return co_await exchange.Respond(S3Error(request.error()).ToResponse());
  const S3Status status = co_await handler(exchange, *request);
  if (status) co_return {};
  co_return co_await exchange.Respond(status.error().ToResponse());
}

// Returns whether `object` has the entity tag in `etag_field` or, without that field, has not
// changed since the date in `date_field`. Returns nullopt if the request has neither.
std::optional<bool> MatchesValidator(const HttpHeaders& headers, std::string_view etag_field,
                                     std::string_view date_field, const S3ObjectInfo& object) {
  if (const auto field = headers.Find(etag_field)) return MatchesEtag(*field, object.etag);
  return ParseHttpDate(headers.Get(date_field)).transform([&](auto date) {
    return std::chrono::floor<std::chrono::seconds>(object.modification_time) <= date;
  });
}

// An If-Range date never matches, since two versions can share a modification second.
Result<std::optional<HttpRange>> SelectRange(const HttpHeaders& headers,
                                             const S3ObjectInfo& object) {
  if (headers.Find("if-range").value_or(object.etag) != object.etag) return std::nullopt;
  return ParseHttpRange(headers.Get("range"), object.size);
}

}  // namespace

HttpHandler MakeHttpHandler(S3Handler handler) {
  return [handler = std::move(handler)](HttpExchange& exchange) {
    return HandleRequest(handler, exchange);
  };
}

S3Status RejectSubresources(const HttpTarget& target) {
  for (const auto& [name, value] : target.query) {
    if (!std::ranges::contains(kSupportedParameters, name) && !name.starts_with("response-") &&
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

S3Result<HttpRange> StartObjectResponse(HttpExchange& exchange, const S3ObjectInfo& object,
                                        HttpHeaders headers) {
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
  const auto selected = SelectRange(request.headers, object);
  if (!selected) return std::unexpected(selected.error());
  const HttpRange range = selected->value_or(HttpRange{0, object.size});
  if (selected->has_value()) {
    headers.Add("content-range", std::format("bytes {}-{}/{}", range.offset,
                                             range.offset + range.length - 1, object.size));
  }
  headers.Add("accept-ranges", "bytes");
  headers.Add("content-type", "application/octet-stream");
  exchange.SetResponseHead(selected->has_value() ? 206 : 200, headers, range.length);
  return request.method == "HEAD" ? HttpRange{} : range;
}

}  // namespace tidepool
