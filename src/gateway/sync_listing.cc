#include "gateway/sync_listing.h"

#include <format>
#include <string>

#include "gateway/manifest_wait.h"

namespace tidepool {
namespace {

S3Status RefuseSync(std::string_view reason) {
  return MakeS3Error(400, "InvalidRequest",
                     "`aws s3 sync` could keep another version's file of equal size, because {}: "
                     "use `aws s3 cp --recursive`, `rclone sync` or `tidepool get`",
                     reason);
}

}  // namespace

bool IsFromAwsSync(const HttpHeaders& headers) {
  const std::string_view user_agent = headers.Get("user-agent");
  return user_agent.starts_with("aws-cli/") && user_agent.contains("s3.sync");
}

S3Status CheckSizesIdentifyContent(const BucketView& bucket,
                                   const std::vector<S3ObjectInfo>& objects) {
  if (objects.empty()) return {};
  const auto history = bucket.FetchHistory();
  if (!history) return std::unexpected(history.error());
  if (history->highest_number > kMaxComparedVersionCount)
    return RefuseSync(std::format("the dataset has over {} versions", kMaxComparedVersionCount));
  if (history->highest_number != history->visible_versions.size())
    return RefuseSync("the dataset has a deleted version");
  for (const VersionInfo& info : history->visible_versions) {
    const std::string segment = std::to_string(info.number);
    const auto version =
        bucket.CheckNotReplaced(segment).and_then([&] { return bucket.OpenVersion(segment); });
    if (!version) return std::unexpected(version.error());
    for (const S3ObjectInfo& object : objects) {
      if (object.key.starts_with(segment + '/')) continue;
      const auto other = LookUpObject(*version, object.key.substr(object.key.find('/') + 1));
      if (GetErrorCode(other) == ErrorCode::kNotFound) continue;
      if (!other) return std::unexpected(other.error());
      if (other->size == object.size && DescribeObject(*version, *other).etag != object.etag)
        return RefuseSync(std::format("{:?} differs in version {}", object.key, info.number));
    }
  }
  return {};
}

}  // namespace tidepool
