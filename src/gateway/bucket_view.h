#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/gateway_state.h"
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
// methods block. The versions that it uses are not idle until its last copy is destroyed. Copies
// must not be used concurrently.
class BucketView {
 public:
  BucketView(GatewayState& state, std::string dataset, S3ClientId client_id);

  // A dataset without a visible version is NoSuchBucket.
  [[nodiscard]] S3Result<VersionHistory> FetchHistory() const;

  // Opens the version that a key's first `segment` names, or fails with NoSuchKey.
  [[nodiscard]] S3Result<Version> OpenVersion(std::string_view segment) const;

  // Fails with PreconditionFailed if the number in `segment` has recently had other content, so
  // that a download or listing of that content cannot continue with the current one.
  [[nodiscard]] S3Status CheckNotReplaced(std::string_view segment) const;

  // A request with a Range header may continue a download. Through "latest", it is therefore served
  // from the version that the client saw before, and refused if that version is ambiguous. A GET
  // may continue the copy of a directory, so it is refused if the client has listed other content.
  [[nodiscard]] S3Result<ResolvedObject> ResolveObject(std::string_view versioned_key,
                                                       const HttpHeaders& headers,
                                                       bool is_head) const;

  // Like ResolveObject, but never blocks. It succeeds for a version number whose manifest is
  // cached.
  [[nodiscard]] std::optional<ResolvedObject> TryResolveObject(
      std::string_view versioned_key) const;

  // Records that the client receives `page` of `version` through "latest". Fails instead if the
  // page starts a subdirectory that has changed since the client listed its parent.
  [[nodiscard]] S3Status RecordLatestPage(const Version& version, const ListOptions& options,
                                          const ListPage& page) const;

 private:
  struct NewestVersion {
    Version version;
    VersionHistory history;  // `version` is its last visible one.
  };

  // Records that the client has learned the sizes of these keys through "latest", and so may start
  // to download them.
  void RecordLatestUse(const Version& version, const std::string& first_key,
                       const std::string& last_key) const;
  // Returns nullopt if the version has been deleted or replaced.
  [[nodiscard]] Result<std::optional<Version>> OpenListedVersion(
      const VersionIdentity& identity) const;
  // Fails with PreconditionFailed unless `object` is equal or absent in `listed_version`.
  [[nodiscard]] S3Status CheckUnchangedSinceListing(const ResolvedObject& object,
                                                    const VersionIdentity& listed_version,
                                                    bool has_range) const;
  [[nodiscard]] S3Result<NewestVersion> OpenNewestVersion() const;
  [[nodiscard]] S3Result<ResolvedObject> StatNewestObject(const std::string& key) const;
  // Resolves a range of "latest" that names its content. The caller still checks the condition.
  [[nodiscard]] S3Result<ResolvedObject> ResolveConditionalRange(
      const std::string& key, std::string_view etag_condition) const;
  // Resolves a range of "latest" if every version that its download can have started from agrees.
  [[nodiscard]] S3Result<ResolvedObject> ResolveUnconditionalRange(const std::string& key) const;
  // Returns the object from the last of the versions `numbers` that has `key`. Returns nullopt if
  // its content differs between them, or is unknown because one of them has been deleted or
  // replaced.
  [[nodiscard]] Result<std::optional<ResolvedObject>> FindCommonObject(
      const std::vector<uint64_t>& numbers, const std::string& key) const;

  GatewayState& state_;
  std::string dataset_;
  S3ClientId client_id_;
  std::shared_ptr<IdleTimer::Leases> leases_ = std::make_shared<IdleTimer::Leases>();
};

}  // namespace tidepool
