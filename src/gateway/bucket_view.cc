#include "gateway/bucket_view.h"

#include <format>
#include <utility>

#include "s3/s3_server.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

Result<ResolvedObject> StatObject(const Version& version, std::string_view key) {
  return version.Stat(key).transform([&](ObjectInfo object) {
    return ResolvedObject{version, DescribeObject(version, std::move(object))};
  });
}

}  // namespace

S3ObjectInfo DescribeObject(const Version& version, ObjectInfo object) {
  // The hyphen tells S3 clients that the entity tag is not an MD5 digest.
  return {std::move(object.key), object.size,
          std::format("\"{:016x}{:016x}-1\"", object.checksum, object.size),
          version.GetInfo().published_at};
}

BucketView::BucketView(VersionCache& versions, LatestHistory& history, std::string dataset,
                       S3ClientId client_id, TimePoint now)
    : versions_(versions),
      history_(history),
      dataset_(std::move(dataset)),
      client_id_(client_id),
      now_(now) {}

S3Result<std::vector<VersionInfo>> BucketView::ListVersions() const {
  auto versions = versions_.client().ListVersions(dataset_);
  if (versions ? versions->empty() : versions.error().code == ErrorCode::kNotFound) {
    return MakeS3Error(404, "NoSuchBucket", "dataset {:?} does not exist", dataset_);
  }
  return versions;
}

S3Result<Version> BucketView::OpenVersion(std::string_view segment) const {
  const auto number = ParseVersionNumber(segment);
  if (number == kLatestVersion) {
    auto version = OpenNewestVersion();
    if (version) history_.RecordUse(client_id_, dataset_, version->GetInfo().number, now_);
    return version;
  }
  if (number) {
    auto version = versions_.OpenVersion(dataset_, *number, now_);
    if (version || version.error().code != ErrorCode::kNotFound) return version;
  }
  if (const auto visible = ListVersions(); !visible) return std::unexpected(visible.error());
  return MakeS3Error(404, "NoSuchKey",
                     "dataset {:?} has no version {:?}; keys have the form VERSION/KEY", dataset_,
                     segment);
}

S3Result<ResolvedObject> BucketView::ResolveObject(std::string_view versioned_key,
                                                   const HttpHeaders& headers) const {
  const size_t slash_index = versioned_key.find('/');
  const std::string_view segment = versioned_key.substr(0, slash_index);
  const std::string_view key = versioned_key.substr(slash_index + 1);
  if (slash_index == std::string_view::npos || !ValidateKey(key)) {
    return MakeS3Error(404, "NoSuchKey", "key {:?} does not have the form VERSION/KEY",
                       versioned_key);
  }
  if (ParseVersionNumber(segment) == kLatestVersion && headers.Find("range")) {
    auto object = FindDownloadInProgress(
        key, headers.Find("if-match").value_or(headers.Find("if-range").value_or("*")));
    if (!object) return std::unexpected(object.error());
    if (object->has_value()) return std::move(**object);
  }
  const auto version = OpenVersion(segment);
  if (!version) return std::unexpected(version.error());
  return StatObject(*version, key);
}

S3Result<Version> BucketView::OpenNewestVersion() const {
  // Retention can delete the newest version between the two calls, once there is a newer one.
  for (uint64_t previous_number = 0;;) {
    const auto visible = ListVersions();
    if (!visible) return std::unexpected(visible.error());
    const uint64_t number = visible->back().number;
    auto version = versions_.OpenVersion(dataset_, number, now_);
    if (version || version.error().code != ErrorCode::kNotFound || number == previous_number)
      return version;
    previous_number = number;
  }
}

S3Result<std::vector<Version>> BucketView::OpenCandidateVersions(bool has_etag_condition) const {
  const LatestHistory::Entry seen = history_.GetEntry(client_id_, dataset_);
  std::vector<Version> candidates;
  for (const auto& [number, last_use_time] : seen.last_use_times) {
    const auto version = versions_.OpenVersion(dataset_, number, now_);
    if (version) {
      candidates.push_back(*version);
    } else if (version.error().code != ErrorCode::kNotFound) {
      return std::unexpected(version.error());
    } else if (!has_etag_condition) {
      return MakeS3Error(412, "PreconditionFailed",
                         "this client last saw version {} as \"latest\", which has been deleted: "
                         "name a version, send If-Match or start with HEAD",
                         number);
    }
  }
  // After a long pause, the request may equally be the start of a new download.
  if (seen.is_expired) {
    const auto newest = OpenNewestVersion();
    if (!newest) return std::unexpected(newest.error());
    candidates.push_back(*newest);
  }
  return candidates;
}

S3Result<std::optional<ResolvedObject>> BucketView::FindDownloadInProgress(
    std::string_view key, std::string_view etag_condition) const {
  const auto candidates = OpenCandidateVersions(etag_condition != "*");
  if (!candidates) return std::unexpected(candidates.error());
  std::optional<ResolvedObject> found;
  for (const Version& version : *candidates) {
    auto object = StatObject(version, key);
    if (!object && object.error().code != ErrorCode::kNotFound) {
      return std::unexpected(object.error());
    }
    if (!object || !MatchesEtag(etag_condition, object->info.etag)) continue;
    if (found && found->info.etag != object->info.etag) {
      return MakeS3Error(412, "PreconditionFailed",
                         "{2:?} differs between versions {0} and {1}, and this range may continue "
                         "a download of either: read \"{1}/{2}\" or send If-Match",
                         found->version.GetInfo().number, version.GetInfo().number, key);
    }
    found = std::move(*object);
  }
  if (found) history_.RecordUse(client_id_, dataset_, found->version.GetInfo().number, now_);
  return found;
}

}  // namespace tidepool
