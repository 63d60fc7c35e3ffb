#include "gateway/bucket_view.h"

#include <format>
#include <ranges>
#include <utility>

#include "s3/s3_server.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// Bounds the versions that one request opens to prove that an object has never changed.
constexpr uint64_t kMaxComparedVersionCount = 256;

S3Result<ResolvedObject> StatObject(const S3Result<Version>& version, std::string_view key) {
  if (!version) return std::unexpected(version.error());
  return version->Stat(key).transform([&](ObjectInfo object) {
    return ResolvedObject{*version, DescribeObject(*version, std::move(object))};
  });
}

// Splits "VERSION/KEY". Without a slash, the key is empty.
std::pair<std::string_view, std::string> SplitVersionedKey(std::string_view text) {
  const size_t slash_index = text.find('/');
  if (slash_index == std::string_view::npos) return {text, ""};
  return {text.substr(0, slash_index), std::string(text.substr(slash_index + 1))};
}

}  // namespace

S3ObjectInfo DescribeObject(const Version& version, ObjectInfo object) {
  // The hyphen tells S3 clients that the entity tag is not an MD5 digest.
  return {std::move(object.key), object.size,
          std::format("\"{:016x}{:016x}-1\"", object.checksum, object.size),
          version.GetInfo().published_at};
}

BucketView::BucketView(GatewayState& state, std::string dataset, S3ClientId client_id)
    : state_(state), dataset_(std::move(dataset)), client_id_(client_id) {}

S3Result<std::vector<VersionInfo>> BucketView::ListVersions() const {
  auto versions = state_.versions.client().ListVersions(dataset_);
  if (versions ? versions->empty() : versions.error().code == ErrorCode::kNotFound) {
    return MakeS3Error(404, "NoSuchBucket", "dataset {:?} does not exist", dataset_);
  }
  return versions;
}

S3Result<Version> BucketView::OpenVersion(std::string_view segment) const {
  const auto number = ParseVersionNumber(segment);
  if (number == kLatestVersion) return OpenNewestVersion();
  if (number) {
    auto version = state_.versions.OpenVersion(dataset_, *number, *leases_);
    if (version || version.error().code != ErrorCode::kNotFound) return version;
  }
  if (const auto visible = ListVersions(); !visible) return std::unexpected(visible.error());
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

  auto object = [&] {
    if (!headers.Find("range")) return StatObject(OpenNewestVersion(), key);
    const std::string_view etag_condition =
        headers.Find("if-match").value_or(headers.Find("if-range").value_or("*"));
    return etag_condition == "*" ? ResolveUnconditionalRange(key)
                                 : ResolveConditionalRange(key, etag_condition);
  }();
  if (object) RecordLatestUse(object->version, key, key);
  return object;
}

std::optional<ResolvedObject> BucketView::TryResolveObject(std::string_view versioned_key) const {
  const auto [segment, key] = SplitVersionedKey(versioned_key);
  const auto number = ParseVersionNumber(segment);
  const auto version =
      number ? state_.versions.FindVersion(dataset_, *number, *leases_) : std::nullopt;
  auto object = version ? version->TryStat(key) : std::nullopt;
  if (!object) return std::nullopt;
  return ResolvedObject{*version, DescribeObject(*version, *std::move(object))};
}

void BucketView::RecordLatestUse(const Version& version, const std::string& first_key,
                                 const std::string& last_key) const {
  state_.latest_history.RecordUse({client_id_, dataset_}, version.GetInfo().number, first_key,
                                  last_key, *leases_);
}

S3Result<Version> BucketView::OpenNewestVersion() const {
  // Retention can delete the newest version between the two calls, once there is a newer one.
  for (uint64_t previous_number = 0;;) {
    const auto visible = ListVersions();
    if (!visible) return std::unexpected(visible.error());
    const uint64_t number = visible->back().number;
    auto version = state_.versions.OpenVersion(dataset_, number, *leases_);
    if (version || version.error().code != ErrorCode::kNotFound || number == previous_number)
      return version;
    previous_number = number;
  }
}

S3Result<ResolvedObject> BucketView::ResolveConditionalRange(
    const std::string& key, std::string_view etag_condition) const {
  const auto numbers = state_.latest_history.FindVersions({client_id_, dataset_}, key);
  for (const uint64_t number : numbers | std::views::reverse) {
    auto object = StatObject(state_.versions.OpenVersion(dataset_, number, *leases_), key);
    if (object ? MatchesEtag(etag_condition, object->info.etag) : object.error().status != 404) {
      return object;
    }
  }
  return StatObject(OpenNewestVersion(), key);
}

S3Result<ResolvedObject> BucketView::ResolveUnconditionalRange(const std::string& key) const {
  const auto opened_numbers = state_.latest_history.FindVersions({client_id_, dataset_}, key);
  if (state_.allow_ambiguous_latest) {
    auto object = FindCommonObject(opened_numbers, key);
    if (!object) return std::unexpected(object.error());
    if (object->has_value()) return std::move(**object);
  }

  // The download may have started at any time, also at another gateway or before a restart.
  auto newest = StatObject(OpenNewestVersion(), key);
  if (!newest) return newest;
  const uint64_t newest_number = newest->version.GetInfo().number;
  if (newest_number <= kMaxComparedVersionCount) {
    const auto object = FindCommonObject(
        std::views::iota(uint64_t{1}, newest_number + 1) | std::ranges::to<std::vector>(), key);
    if (!object) return std::unexpected(object.error());
    if (object->has_value()) return newest;
  }
  const bool is_head_sufficient = state_.allow_ambiguous_latest && opened_numbers.empty();
  return MakeS3Error(412, "PreconditionFailed",
                     "this range of \"latest/{1}\" may continue a download of an older version: "
                     "read \"{0}/{1}\" or send If-Match{2}",
                     newest_number, key, is_head_sufficient ? ", or start with HEAD" : "");
}

Result<std::optional<ResolvedObject>> BucketView::FindCommonObject(
    const std::vector<uint64_t>& numbers, const std::string& key) const {
  std::optional<ResolvedObject> common;
  for (const uint64_t number : numbers) {
    const auto version = state_.versions.OpenVersion(dataset_, number, *leases_);
    if (!version && version.error().code == ErrorCode::kNotFound) return std::nullopt;
    if (!version) return std::unexpected(version.error());
    const auto object = version->Stat(key);
    if (!object && object.error().code == ErrorCode::kNotFound) continue;
    if (!object) return std::unexpected(object.error());
    S3ObjectInfo info = DescribeObject(*version, *object);
    if (common && common->info.etag != info.etag) return std::nullopt;
    common = ResolvedObject{*version, std::move(info)};
  }
  return common;
}

}  // namespace tidepool
