#include "gateway/sync_listing.h"

#include <chrono>
#include <string>

#include "gateway/manifest_wait.h"

namespace tidepool {

bool IsFromAwsSync(const HttpHeaders& headers) {
  const std::string_view user_agent = headers.Get("user-agent");
  return user_agent.starts_with("aws-cli/") && user_agent.contains("s3.sync");
}

Task<WallTime> GenerateDecreasingTime(Clock& clock) {
  constexpr std::chrono::sys_days kOrigin = std::chrono::year(2025) / 1 / 1;
  const WallTime now = clock.GetWallTime();
  const auto second = std::chrono::floor<std::chrono::seconds>(now);
  co_await clock.Sleep(second + 1s - now);
  co_return kOrigin - (second - kOrigin);
}

S3Result<std::vector<bool>> FindAmbiguousObjects(const BucketView& bucket,
                                                 const std::vector<S3ObjectInfo>& objects) {
  const auto history = bucket.FetchHistory();
  if (!history) return std::unexpected(history.error());
  if (history->highest_number > kMaxComparedVersionCount) {
    return MakeError(ErrorCode::kOutOfRange, "cannot compare more than {} versions",
                     kMaxComparedVersionCount);
  }
  std::vector<bool> is_ambiguous(objects.size());
  for (uint64_t number = 1; number <= history->highest_number; ++number) {
    const std::string segment = std::to_string(number);
    const auto version =
        bucket.CheckNotReplaced(segment).and_then([&] { return bucket.OpenVersion(segment); });
    if (!version) return std::unexpected(version.error());
    for (size_t index = 0; index < objects.size(); ++index) {
      const S3ObjectInfo& object = objects[index];
      if (is_ambiguous[index] || object.key.starts_with(segment + '/')) continue;
      const auto other = LookUpObject(*version, object.key.substr(object.key.find('/') + 1));
      if (GetErrorCode(other) == ErrorCode::kNotFound) continue;
      if (!other) return std::unexpected(other.error());
      is_ambiguous[index] =
          other->size == object.size && DescribeObject(*version, *other).etag != object.etag;
    }
  }
  return is_ambiguous;
}

}  // namespace tidepool
