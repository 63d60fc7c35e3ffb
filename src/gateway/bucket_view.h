#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "gateway/gateway_state.h"
#include "s3/listing.h"
#include "s3/s3_error.h"

namespace tidepool {

// The S3 error code for a key of a version that was deleted or may be lost.
inline constexpr std::string_view kRemovedVersionCode = "InvalidObjectState";

struct ResolvedObject {
  Version version;
  S3ObjectInfo info;  // Its key lacks the version segment.
};

S3ObjectInfo DescribeObject(const Version& version, ObjectInfo object);

// A dataset as one request sees it: a bucket with the keys "VERSION/KEY". Its
// methods block. The versions that it uses are not idle until its last copy is destroyed. Copies
// must not be used concurrently.
class BucketView {
 public:
  BucketView(GatewayState& state, std::string dataset);

  // A dataset without a visible version is NoSuchBucket.
  [[nodiscard]] S3Result<VersionHistory> FetchHistory() const;

  // Opens the version that a key's first `segment` names. It fails with NoSuchKey if no version
  // has had that name, and with kRemovedVersionCode if one may have had it.
  [[nodiscard]] S3Result<Version> OpenVersion(std::string_view segment) const;

  // Returns whether a key or prefix starts with the number of an open version, so that its request
  // needs no metadata service. It never blocks.
  [[nodiscard]] bool IsInOpenVersion(std::string_view versioned_key) const;

  // A request with a Range header may continue a download. Through "latest", it is therefore served
  // only if it names its content by an entity tag, or if the object is equal in all versions.
  [[nodiscard]] S3Result<ResolvedObject> ResolveObject(std::string_view versioned_key,
                                                       const HttpHeaders& headers) const;

  // Like ResolveObject, but never blocks. It succeeds for a version number whose manifest is
  // cached.
  [[nodiscard]] std::optional<ResolvedObject> TryResolveObject(
      std::string_view versioned_key) const;

  enum class SizeFilter : uint8_t { kAnySize, kEqualSize };
  // Returns whether it is proven that no version of `history` has had other content under the key
  // of one of `objects`. Nothing is proven if a version is deleted or may be lost.
  [[nodiscard]] Result<bool> HasUniqueContent(std::span<const S3ObjectInfo> objects,
                                              const VersionHistory& history,
                                              SizeFilter filter) const;

 private:
  struct NewestVersion {
    Version version;
    VersionHistory history;  // `version` is its last visible one.
  };

  // Unlike FetchHistory, it succeeds if every version is deleted.
  [[nodiscard]] S3Result<VersionHistory> FetchHistoryOfExistingDataset() const;
  [[nodiscard]] S3Result<NewestVersion> OpenNewestVersion() const;
  [[nodiscard]] S3Result<ResolvedObject> StatNewestObject(const std::string& key) const;
  // Resolves a range of "latest" that names its content. The caller still checks the condition.
  [[nodiscard]] S3Result<ResolvedObject> ResolveConditionalRange(
      const std::string& key, std::string_view etag_condition) const;
  // Resolves a range of "latest" if every version that its download can have started from agrees.
  [[nodiscard]] S3Result<ResolvedObject> ResolveUnconditionalRange(const std::string& key) const;

  GatewayState& state_;
  std::string dataset_;
  std::shared_ptr<IdleTimer::Leases> leases_ = std::make_shared<IdleTimer::Leases>();
};

}  // namespace tidepool
