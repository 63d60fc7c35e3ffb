#include "gateway/bucket_view.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

#include "gateway/manifest_wait.h"
#include "s3/s3_server.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// Bounds the versions that one request compares.
constexpr uint64_t kMaxComparedVersionCount = 256;

S3Result<ResolvedObject> StatObject(const S3Result<Version>& version, std::string_view key) {
  if (!version) return std::unexpected(version.error());
  return LookUpObject(*version, key).transform([&](ObjectInfo object) {
    return ResolvedObject{*version, DescribeObject(*version, std::move(object))};
  });
}

// Returns the earliest date in a condition that proves that the client has the newest version.
WallTime ComputeUnmodifiedSince(const VersionHistory& history) {
  const std::vector<VersionInfo>& versions = history.visible_versions;
  const VersionInfo& newest = versions.back();
  // The date of "latest" has decreased, because a newer version was deleted.
  if (newest.number < history.highest_number) return WallTime::max();
  // An HTTP date has whole seconds, which the previous version can share.
  const auto second = std::chrono::floor<std::chrono::seconds>(newest.published_at);
  const auto previous = std::ranges::find(versions, newest.number - 1, &VersionInfo::number);
  const bool is_first_in_second =
      newest.number == 1 || (previous != versions.end() && previous->published_at < second);
  return is_first_in_second ? second : second + 1s;
}

// Splits "VERSION/KEY". Without a slash, the key is empty.
std::pair<std::string_view, std::string> SplitVersionedKey(std::string_view text) {
  const size_t slash_index = text.find('/');
  if (slash_index == std::string_view::npos) return {text, ""};
  return {text.substr(0, slash_index), std::string(text.substr(slash_index + 1))};
}

std::unexpected<S3Error> MakeMissingBucketError(std::string_view dataset) {
  return MakeS3Error(404, "NoSuchBucket", "dataset {:?} does not exist", dataset);
}

// With status 404, a client would conclude that the version lacks the key. Some treat 410 alike.
std::unexpected<S3Error> MakeRemovedVersionError(std::string_view dataset,
                                                 std::string_view segment) {
  return MakeS3Error(409, std::string(kRemovedVersionCode),
                     "dataset {:?} has no version {:?}, which was deleted or may be lost", dataset,
                     segment);
}

}  // namespace

S3ObjectInfo DescribeObject(const Version& version, ObjectInfo object) {
  // The hyphen tells S3 clients that the entity tag is not an MD5 digest.
  return {std::move(object.key), object.size,
          std::format("\"{:016x}{:016x}-1\"", object.checksum, object.size),
          version.GetInfo().published_at};
}

BucketView::BucketView(GatewayState& state, std::string dataset)
    : state_(state), dataset_(std::move(dataset)) {}

S3Result<VersionHistory> BucketView::FetchHistory() const {
  auto history = FetchHistoryOfExistingDataset();
  if (history && history->visible_versions.empty()) return MakeMissingBucketError(dataset_);
  return history;
}

S3Result<VersionHistory> BucketView::FetchHistoryOfExistingDataset() const {
  auto history = state_.versions.FetchHistory(dataset_);
  if (history ? history->highest_number == 0 : history.error().code == ErrorCode::kNotFound)
    return MakeMissingBucketError(dataset_);
  return history;
}

bool BucketView::IsInOpenVersion(std::string_view versioned_key) const {
  const auto number = ParseVersionNumber(SplitVersionedKey(versioned_key).first);
  return number && versioned_key.contains('/') &&
         state_.versions.FindVersion(dataset_, *number, *leases_);
}

S3Result<Version> BucketView::OpenVersion(std::string_view segment) const {
  const auto number = ParseVersionNumber(segment);
  if (number == kLatestVersion) {
    return OpenNewestVersion().transform(
        [](const NewestVersion& newest) { return newest.version; });
  }
  if (number) {
    auto version = state_.versions.OpenVersion(dataset_, *number, *leases_);
    if (version && state_.versions.IsNumberReused(dataset_, *number)) {
      return MakeS3Error(412, "PreconditionFailed",
                         "a restore without `tidepool recover` has given version {1} of dataset "
                         "\"{0}\" other content than this gateway has served: end the downloads "
                         "of that number and restart the gateway",
                         dataset_, *number);
    }
    if (version || version.error().code != ErrorCode::kNotFound) return version;
  }
  const auto history = FetchHistoryOfExistingDataset();
  if (!history) return std::unexpected(history.error());
  // A visible version was published after the open.
  if (number && *number <= history->highest_number &&
      !std::ranges::contains(history->visible_versions, *number, &VersionInfo::number)) {
    return MakeRemovedVersionError(dataset_, segment);
  }
  return MakeS3Error(404, "NoSuchKey",
                     "dataset {:?} has no version {:?}; keys have the form VERSION/KEY", dataset_,
                     segment);
}

S3Result<ResolvedObject> BucketView::ResolveObject(std::string_view versioned_key,
                                                   const HttpHeaders& headers) const {
  const auto [segment, key] = SplitVersionedKey(versioned_key);
  if (!ValidateKey(key)) {
    return MakeS3Error(404, "NoSuchKey", "key {:?} does not have the form VERSION/KEY",
                       versioned_key);
  }
  if (ParseVersionNumber(segment) != kLatestVersion) return StatObject(OpenVersion(segment), key);
  if (!headers.Find("range")) return StatNewestObject(key);
  const std::string_view etag_condition =
      headers.Find("if-match").value_or(headers.Find("if-range").value_or("*"));
  if (!etag_condition.contains('*')) return ResolveConditionalRange(key, etag_condition);
  return ResolveUnconditionalRange(key);
}

std::optional<ResolvedObject> BucketView::TryResolveObject(std::string_view versioned_key) const {
  const auto [segment, key] = SplitVersionedKey(versioned_key);
  const auto number = ParseVersionNumber(segment);
  const auto version =
      number ? state_.versions.FindVersion(dataset_, *number, *leases_) : std::nullopt;
  auto object = version ? version->TryStat(key) : std::nullopt;
  if (!object || state_.versions.IsNumberReused(dataset_, *number)) return std::nullopt;
  return ResolvedObject{*version, DescribeObject(*version, *std::move(object))};
}

S3Result<BucketView::NewestVersion> BucketView::OpenNewestVersion() const {
  // Retention can delete the newest version between the two calls, once there is a newer one.
  for (uint64_t previous_number = 0;;) {
    auto history = FetchHistoryOfExistingDataset();
    if (!history) return std::unexpected(history.error());
    if (history->visible_versions.empty()) return MakeRemovedVersionError(dataset_, "latest");
    const uint64_t number = history->visible_versions.back().number;
    const auto version = state_.versions.OpenVersion(dataset_, number, *leases_);
    if (version) return NewestVersion{*version, *std::move(history)};
    if (version.error().code != ErrorCode::kNotFound) return std::unexpected(version.error());
    if (number == previous_number) return MakeRemovedVersionError(dataset_, "latest");
    previous_number = number;
  }
}

S3Result<ResolvedObject> BucketView::StatNewestObject(const std::string& key) const {
  const auto newest = OpenNewestVersion();
  if (!newest) return std::unexpected(newest.error());
  auto object = StatObject(newest->version, key);
  if (object) object->info.unmodified_since = ComputeUnmodifiedSince(newest->history);
  return object;
}

S3Result<ResolvedObject> BucketView::ResolveConditionalRange(
    const std::string& key, std::string_view etag_condition) const {
  // An entity tag identifies the content, so any version that has it can continue the download,
  // which then does not depend on the metadata service.
  for (const Version& version : state_.versions.ListOpenVersions(dataset_) | std::views::reverse |
                                    std::views::take(kMaxComparedVersionCount)) {
    auto object = StatObject(version, key);
    if (!object || !MatchesEtag(etag_condition, object->info.etag)) continue;
    // Only the matching version gets a lease, so that the others can become idle.
    state_.versions.FindVersion(dataset_, version.GetInfo().number, *leases_);
    return object;
  }
  return StatNewestObject(key);
}

S3Result<ResolvedObject> BucketView::ResolveUnconditionalRange(const std::string& key) const {
  const auto newest = OpenNewestVersion();
  if (!newest) return std::unexpected(newest.error());
  auto object = StatObject(newest->version, key);
  if (!object) return object;
  const auto is_unique =
      HasUniqueContent(std::span(&object->info, 1), newest->history, SizeFilter::kAnySize);
  if (!is_unique) return std::unexpected(is_unique.error());
  if (*is_unique) return object;
  return MakeS3Error(412, "PreconditionFailed",
                     "this range of \"latest/{1}\" may continue a download of another version: "
                     "read \"{0}/{1}\" or send If-Match, as boto3 and the AWS CLI do with "
                     "response_checksum_validation=when_supported",
                     newest->version.GetInfo().number, key);
}

Result<bool> BucketView::HasUniqueContent(std::span<const S3ObjectInfo> objects,
                                          const VersionHistory& history, SizeFilter filter) const {
  const uint64_t highest_number = history.highest_number;
  // After a recovery, it includes the skipped numbers, which lost versions may have had.
  if (highest_number > kMaxComparedVersionCount) return false;
  // A deleted version may still be open, and each comparison with it would renew its lease.
  if (history.visible_versions.size() != highest_number) return false;
  for (uint64_t number = 1; number <= highest_number; ++number) {
    const auto version = state_.versions.OpenVersion(dataset_, number, *leases_);
    if (GetErrorCode(version) == ErrorCode::kNotFound) return false;
    if (!version) return std::unexpected(version.error());
    if (state_.versions.IsNumberReused(dataset_, number)) return false;
    for (const S3ObjectInfo& object : objects) {
      const auto other = LookUpObject(*version, object.key);
      if (GetErrorCode(other) == ErrorCode::kNotFound) continue;
      if (!other) return std::unexpected(other.error());
      if (filter == SizeFilter::kEqualSize && other->size != object.size) continue;
      if (DescribeObject(*version, *other).etag != object.etag) return false;
    }
  }
  return true;
}

}  // namespace tidepool
