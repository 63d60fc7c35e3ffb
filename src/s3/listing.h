// The ListObjects and ListObjectsV2 messages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "http/message.h"
#include "http/syntax.h"

namespace tidepool {

inline constexpr size_t kMaxS3PageSize = 1000;

struct S3ObjectInfo {
  std::string key;
  uint64_t size = 0;
  std::string etag;  // Includes its quotes.
  WallTime modification_time;
  // Set if a client can have seen other content with a date that is not before `modification_time`.
  // Date conditions before this time then count as modified.
  std::optional<WallTime> unmodified_since;
};

struct S3ListQuery {
  std::string prefix;
  std::string delimiter;
  std::string start_after;  // From the continuation token, start-after or the marker.
  size_t max_keys = kMaxS3PageSize;
};

struct S3ListPage {
  std::vector<S3ObjectInfo> objects;
  std::vector<std::string> common_prefixes;
  // Set if the listing is truncated. A server sets it to the next query's `start_after`, and a
  // client receives the opaque continuation token.
  std::optional<std::string> continuation;
};

// The server side, for both versions of the operation.
Result<S3ListQuery> ParseListQuery(const HttpTarget& target);
// Without encoding-type=url, fails with kInvalidArgument on a key that XML cannot represent.
Result<HttpResponse> MakeListResponse(const std::string& bucket, const HttpTarget& target,
                                      const S3ListQuery& query, const S3ListPage& page);

// The client side, for ListObjectsV2.
Result<S3ListPage> ParseListResponse(std::string_view body);

// Returns the ids of the versions and delete markers of `key` in a ListObjectVersions response.
Result<std::vector<std::string>> ParseVersionIds(std::string_view body, std::string_view key);

}  // namespace tidepool
