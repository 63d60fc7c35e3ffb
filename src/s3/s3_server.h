// The parts of an S3 server that the source server and the gateway share.
#pragma once

#include <functional>
#include <string>

#include "http/http_server.h"
#include "http/syntax.h"
#include "s3/listing.h"
#include "s3/s3_error.h"

namespace tidepool {

// A path-style request. `key` is empty for a bucket operation, and `bucket` for ListBuckets.
struct S3Request {
  HttpTarget target;
  std::string bucket;
  std::string key;
  std::string id;  // The response's x-amz-request-id.
};

using S3Handler = std::function<Task<S3Status>(HttpExchange&, const S3Request&)>;

// Returns a handler that parses the target, and sends the errors of `handler` as XML.
HttpHandler MakeHttpHandler(S3Handler handler);

// Fails with NotImplemented if the query selects a subresource, such as "acl" or "uploads".
S3Status RejectSubresources(const HttpTarget& target);

// Returns whether an If-Match or If-None-Match `field` lists `etag` or is "*".
bool MatchesEtag(std::string_view field, std::string_view etag);

// Evaluates the conditions, the range, partNumber and the response-* overrides of a GET or HEAD of
// `object`, which has one part. Sets the response head, with the extra `headers`. Returns the bytes
// that the caller must write, which are none for HEAD and for status 304.
S3Result<HttpRange> StartObjectResponse(HttpExchange& exchange, const HttpTarget& target,
                                        const S3ObjectInfo& object, HttpHeaders headers = {});

}  // namespace tidepool
