#include "gateway/bucket_view.h"

#include <algorithm>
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

VersionIdentity GetIdentity(const Version& version) {
  return {version.GetInfo().number, version.GetInfo().content_id};
}

S3Status MakeChangedSinceListingError(std::string_view path, uint64_t listed_number,
                                      uint64_t number) {
  return MakeS3Error(
      412, "PreconditionFailed",
      "\"latest/{}\" was listed in version {} and may differ in version {}, so a copy "
      "would mix versions: copy \"{}/\" into an empty directory, or list again",
      path, listed_number, number, number);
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

S3Result<VersionHistory> BucketView::FetchHistory() const {
  auto history = state_.versions.FetchHistory(dataset_);
  if (history ? history->visible_versions.empty() : history.error().code == ErrorCode::kNotFound) {
    return MakeS3Error(404, "NoSuchBucket", "dataset {:?} does not exist", dataset_);
  }
  return history;
}

S3Status BucketView::CheckNotReplaced(std::string_view segment) const {
  const auto number = ParseVersionNumber(segment);
  if (!number || !state_.versions.IsReplaced(dataset_, *number)) return {};
  return MakeS3Error(412, "PreconditionFailed",
                     "{}@{} had other content before a restore of the source, and this request may "
                     "continue a read of it: send If-Match, or restart the gateway and the read",
                     dataset_, *number);
}

S3Result<Version> BucketView::OpenVersion(std::string_view segment) const {
  const auto number = ParseVersionNumber(segment);
  if (number == kLatestVersion) {
    return OpenNewestVersion().transform(
        [](const NewestVersion& newest) { return newest.version; });
  }
  if (number) {
    auto version = state_.versions.OpenVersion(dataset_, *number, *leases_);
    if (version || version.error().code != ErrorCode::kNotFound) return version;
  }
  if (const auto history = FetchHistory(); !history) return std::unexpected(history.error());
  return MakeS3Error(404, "NoSuchKey",
                     "dataset {:?} has no version {:?}; keys have the form VERSION/KEY", dataset_,
                     segment);
}

S3Result<ResolvedObject> BucketView::ResolveObject(std::string_view versioned_key,
                                                   const HttpHeaders& headers, bool is_head) const {
  const auto [segment, key] = SplitVersionedKey(versioned_key);
  if (!ValidateKey(key)) {
    return MakeS3Error(404, "NoSuchKey", "key {:?} does not have the form VERSION/KEY",
                       versioned_key);
  }
  const bool has_range = headers.Find("range").has_value();
  const std::string_view etag_condition =
      headers.Find("if-match").value_or(headers.Find("if-range").value_or("*"));
  const bool is_unconditional_range = has_range && etag_condition.contains('*');
  if (ParseVersionNumber(segment) != kLatestVersion) {
    auto object = StatObject(OpenVersion(segment), key);
    if (!is_unconditional_range) return object;
    return CheckNotReplaced(segment).and_then([&] { return std::move(object); });
  }

  auto object = [&] {
    if (!has_range) return StatNewestObject(key);
    return is_unconditional_range ? ResolveUnconditionalRange(key)
                                  : ResolveConditionalRange(key, etag_condition);
  }();
  const auto listed_version =
      state_.listing_history.FindKeyVersion({client_id_, dataset_}, key, *leases_);
  if (!object) return object;
  if (listed_version && !is_head) {
    const S3Status status = CheckUnchangedSinceListing(*object, *listed_version, has_range);
    if (!status) return std::unexpected(status.error());
  }
  RecordLatestUse(object->version, key, key);
  return object;
}

std::optional<ResolvedObject> BucketView::TryResolveObject(std::string_view versioned_key) const {
  const auto [segment, key] = SplitVersionedKey(versioned_key);
  const auto number = ParseVersionNumber(segment);
  const auto version =
      number ? state_.versions.FindVersion(dataset_, *number, *leases_) : std::nullopt;
  auto object = version ? version->TryStat(key) : std::nullopt;
  if (!object || !CheckNotReplaced(segment)) return std::nullopt;
  return ResolvedObject{*version, DescribeObject(*version, *std::move(object))};
}

S3Status BucketView::RecordLatestPage(const Version& version, const ListOptions& options,
                                      const ListPage& page) const {
  VersionIdentity pass_version = GetIdentity(version);
  const auto parent_version =
      options.start_after.empty()
          ? state_.listing_history.TakePrefixVersion({client_id_, dataset_}, options.prefix)
          : std::nullopt;
  if (parent_version && parent_version->content_id != pass_version.content_id) {
    const auto parent = OpenListedVersion(*parent_version);
    if (!parent) return std::unexpected(parent.error());
    bool is_unchanged = false;
    // Equal first pages prove nothing about later pages.
    if (parent->has_value() && !page.next_start_after) {
      const auto expected = (*parent)->List(options);
      if (!expected) return std::unexpected(expected.error());
      is_unchanged = !expected->next_start_after && expected->objects == page.objects &&
                     expected->common_prefixes == page.common_prefixes;
    }
    if (!is_unchanged) {
      return MakeChangedSinceListingError(options.prefix, parent_version->number,
                                          pass_version.number);
    }
    pass_version = *parent_version;
  }
  state_.listing_history.RecordPage({client_id_, dataset_}, pass_version, page, *leases_);
  if (!page.objects.empty()) {
    RecordLatestUse(version, page.objects.front().key, page.objects.back().key);
  }
  return {};
}

Result<std::optional<Version>> BucketView::OpenListedVersion(
    const VersionIdentity& identity) const {
  const auto version = state_.versions.OpenVersion(dataset_, identity.number, *leases_);
  if (!version && version.error().code != ErrorCode::kNotFound)
    return std::unexpected(version.error());
  if (!version || GetIdentity(*version) != identity) return std::nullopt;
  return *version;
}

S3Status BucketView::CheckUnchangedSinceListing(const ResolvedObject& object,
                                                const VersionIdentity& listed_version,
                                                bool has_range) const {
  if (object.version.GetInfo().content_id == listed_version.content_id) return {};
  const auto version = OpenListedVersion(listed_version);
  if (!version) return std::unexpected(version.error());
  if (version->has_value()) {
    const auto listed = StatObject(**version, object.info.key);
    if (listed ? listed->info.etag == object.info.etag : listed.error().status == 404) return {};
    if (!listed) return std::unexpected(listed.error());
  }
  // A download that started before the listing keeps its version, unless "latest" has moved back.
  if (const uint64_t number = object.version.GetInfo().number; number < listed_version.number) {
    const auto history = FetchHistory();
    if (!history) return std::unexpected(history.error());
    if (has_range && number != history->visible_versions.back().number) return {};
  }
  state_.listing_history.MarkFailed({client_id_, dataset_}, listed_version);
  return MakeChangedSinceListingError(object.info.key, listed_version.number,
                                      object.version.GetInfo().number);
}

void BucketView::RecordLatestUse(const Version& version, const std::string& first_key,
                                 const std::string& last_key) const {
  state_.latest_history.RecordUse({client_id_, dataset_}, version.GetInfo().number, first_key,
                                  last_key, *leases_);
}

S3Result<BucketView::NewestVersion> BucketView::OpenNewestVersion() const {
  // Retention can delete the newest version between the two calls, once there is a newer one.
  for (uint64_t previous_number = 0;;) {
    auto history = FetchHistory();
    if (!history) return std::unexpected(history.error());
    const uint64_t number = history->visible_versions.back().number;
    const auto version = state_.versions.OpenVersion(dataset_, number, *leases_);
    if (version) return NewestVersion{*version, *std::move(history)};
    if (version.error().code != ErrorCode::kNotFound || number == previous_number) {
      return std::unexpected(version.error());
    }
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
  const auto numbers = state_.latest_history.FindVersions({client_id_, dataset_}, key);
  for (const uint64_t number : numbers | std::views::reverse) {
    auto object = StatObject(state_.versions.OpenVersion(dataset_, number, *leases_), key);
    if (object ? MatchesEtag(etag_condition, object->info.etag) : object.error().status != 404) {
      return object;
    }
  }
  return StatNewestObject(key);
}

S3Result<ResolvedObject> BucketView::ResolveUnconditionalRange(const std::string& key) const {
  const auto opened_numbers = state_.latest_history.FindVersions({client_id_, dataset_}, key);
  if (state_.allow_ambiguous_latest) {
    auto object = FindCommonObject(opened_numbers, key);
    if (!object) return std::unexpected(object.error());
    if (object->has_value()) return std::move(**object);
  }

  // The download may have started at any time, also at another gateway or before a restart.
  const auto newest = OpenNewestVersion();
  if (!newest) return std::unexpected(newest.error());
  auto newest_object = StatObject(newest->version, key);
  if (!newest_object) return newest_object;
  // A deleted version can have a higher number than the newest visible one.
  if (const uint64_t count = newest->history.highest_number; count <= kMaxComparedVersionCount) {
    const auto object = FindCommonObject(
        std::views::iota(uint64_t{1}, count + 1) | std::ranges::to<std::vector>(), key);
    if (!object) return std::unexpected(object.error());
    if (object->has_value()) return newest_object;
  }
  const bool is_head_sufficient = state_.allow_ambiguous_latest && opened_numbers.empty();
  return MakeS3Error(412, "PreconditionFailed",
                     "this range of \"latest/{1}\" may continue a download of another version: "
                     "read \"{0}/{1}\" or send If-Match{2}",
                     newest->version.GetInfo().number, key,
                     is_head_sufficient ? ", or start with HEAD" : "");
}

Result<std::optional<ResolvedObject>> BucketView::FindCommonObject(
    const std::vector<uint64_t>& numbers, const std::string& key) const {
  std::optional<ResolvedObject> common;
  for (const uint64_t number : numbers) {
    if (state_.versions.IsReplaced(dataset_, number)) return std::nullopt;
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
