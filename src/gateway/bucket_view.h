#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/latest_history.h"
#include "gateway/version_cache.h"
#include "s3/listing.h"
#include "s3/s3_error.h"

namespace tidepool {

inline constexpr std::string_view kLatestSegment = "latest";

struct ResolvedObject {
  Version version;
  S3ObjectInfo info;  // Its key lacks the version segment.
};

S3ObjectInfo DescribeObject(const Version& version, ObjectInfo object);

// A dataset as one request of one S3 client sees it: a bucket with the keys "VERSION/KEY". Its
// methods block.
class BucketView {
 public:
  BucketView(VersionCache& versions, LatestHistory& history, std::string dataset,
             S3ClientId client_id, TimePoint now);

  // Returns the visible versions, oldest first. A dataset without one is NoSuchBucket.
  [[nodiscard]] S3Result<std::vector<VersionInfo>> ListVersions() const;

  // Opens the version that a key's first `segment` names, or fails with NoSuchKey.
  [[nodiscard]] S3Result<Version> OpenVersion(std::string_view segment) const;

  // A request with a Range header may continue a download. Through "latest", it is therefore served
  // from the version that the client saw before, and refused if that version is ambiguous.
  [[nodiscard]] S3Result<ResolvedObject> ResolveObject(std::string_view versioned_key,
                                                       const HttpHeaders& headers) const;

 private:
  // Unlike OpenVersion, it does not add the version to the client's history.
  [[nodiscard]] S3Result<Version> OpenNewestVersion() const;
  // Returns the versions that a download by this client may have started from, oldest first.
  [[nodiscard]] S3Result<std::vector<Version>> OpenCandidateVersions(bool has_etag_condition) const;
  // Returns nullopt if the client has seen no object at `key` that matches `etag_condition`.
  [[nodiscard]] S3Result<std::optional<ResolvedObject>> FindDownloadInProgress(
      std::string_view key, std::string_view etag_condition) const;

  VersionCache& versions_;
  LatestHistory& history_;
  std::string dataset_;
  S3ClientId client_id_;
  TimePoint now_;
};

}  // namespace tidepool
