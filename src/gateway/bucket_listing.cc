#include "gateway/bucket_listing.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

#include "gateway/manifest_wait.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// Builds one page from the top-level directories, such as "7/", in ascending order.
class PageBuilder {
 public:
  PageBuilder(const BucketView& bucket, S3ListQuery query)
      : bucket_(bucket), query_(std::move(query)), last_position_(query_.start_after) {}

  S3Result<S3ListPage> BuildPage() && {
    const auto directories = FindDirectories();
    if (!directories) return std::unexpected(directories.error());
    for (const std::string& directory : *directories) {
      const bool collapses = !query_.delimiter.empty() && !query_.prefix.contains('/');
      const bool contains_start = !collapses && query_.start_after.starts_with(directory);
      if (directory <= query_.start_after && !contains_start) continue;
      if (GetFreeCount() == 0) {
        if (query_.max_keys > 0) page_.continuation = last_position_;
      } else if (collapses) {
        last_position_ = page_.common_prefixes.emplace_back(directory);
      } else if (const S3Status status = AddVersion(directory); !status) {
        return std::unexpected(status.error());
      }
      if (page_.continuation) break;
    }
    return std::move(page_);
  }

 private:
  [[nodiscard]] size_t GetFreeCount() const {
    return query_.max_keys - page_.objects.size() - page_.common_prefixes.size();
  }

  // Returns the directories that the prefix selects.
  [[nodiscard]] S3Result<std::vector<std::string>> FindDirectories() const {
    if (const size_t slash_index = query_.prefix.find('/'); slash_index != std::string::npos) {
      return std::vector{query_.prefix.substr(0, slash_index + 1)};
    }
    if (!query_.delimiter.empty() && query_.delimiter != "/") {
      return MakeS3Error(501, "NotImplemented",
                         "delimiter {:?} needs a prefix that starts with VERSION/",
                         query_.delimiter);
    }
    return bucket_.FetchHistory().transform([&](const VersionHistory& history) {
      std::vector<std::string> directories;
      for (const VersionInfo& info : history.visible_versions)
        directories.push_back(std::format("{}/", info.number));
      std::erase_if(directories,
                    [&](const auto& name) { return !name.starts_with(query_.prefix); });
      std::ranges::sort(directories);
      return directories;
    });
  }

  // A missing version must not look empty, or a synchronizing client would delete its local copy.
  [[nodiscard]] S3Status HandleOpenError(std::string_view directory, S3Error error) const {
    if (error.code != "NoSuchKey" && error.code != kRemovedVersionCode)
      return std::unexpected(std::move(error));
    const bool is_requested =
        query_.prefix.starts_with(directory) || query_.start_after.starts_with(directory);
    if (!is_requested) return {};
    // The only error that S3 clients expect as a listing's "not found".
    return MakeS3Error(404, "NoSuchBucket", "{}", error.message);
  }

  S3Status AddVersion(const std::string& directory) {
    const std::string segment = directory.substr(0, directory.size() - 1);
    const auto version = bucket_.OpenVersion(segment);
    if (!version) return HandleOpenError(directory, version.error());
    const auto remove_directory = [&](const std::string& key) {
      return key.starts_with(directory) ? key.substr(directory.size()) : "";
    };
    const ListOptions options{remove_directory(query_.prefix), remove_directory(query_.start_after),
                              query_.delimiter, GetFreeCount()};
    const LookupScope scope;
    auto listed = version->List(options);
    if (!listed) return std::unexpected(listed.error());

    if (!listed->objects.empty()) last_position_ = directory + listed->objects.back().key;
    if (listed->next_start_after) page_.continuation = directory + *listed->next_start_after;
    for (ObjectInfo& object : listed->objects) {
      object.key.insert(0, directory);
      page_.objects.push_back(DescribeObject(*version, std::move(object)));
    }
    for (const std::string& prefix : listed->common_prefixes) {
      page_.common_prefixes.push_back(directory + prefix);
    }
    return {};
  }

  const BucketView& bucket_;
  S3ListQuery query_;
  std::string last_position_;  // The continuation that follows the last entry of the page.
  S3ListPage page_;
};

// The pages of a listing and the reads that follow it are unrelated requests, between which the
// newest version can change.
S3Status RejectListingOfLatest(const BucketView& bucket, std::string_view prefix) {
  const std::string_view segment = prefix.substr(0, prefix.find('/'));
  if (ParseVersionNumber(segment) != kLatestVersion) return {};
  const auto history = bucket.FetchHistory();
  if (!history) return std::unexpected(history.error());
  const std::string_view suffix = prefix.contains('/') ? prefix.substr(segment.size()) : "/";
  return MakeS3Error(400, "InvalidRequest",
                     "prefix {:?} cannot be listed, because a copy could mix versions: list {:?}",
                     prefix, std::format("{}{}", history->visible_versions.back().number, suffix));
}

}  // namespace

S3Result<S3ListPage> ListBucket(const BucketView& bucket, S3ListQuery query) {
  return RejectListingOfLatest(bucket, query.prefix).and_then([&] {
    return PageBuilder(bucket, std::move(query)).BuildPage();
  });
}

bool IsFromAwsSync(const HttpHeaders& headers) {
  return std::ranges::any_of(headers.Get("user-agent") | std::views::split(' '), [](auto field) {
    return std::string_view(field) == "md/command#s3.sync";
  });
}

S3Status CheckSyncIsExact(const BucketView& bucket, std::string_view prefix,
                          std::vector<S3ObjectInfo> objects) {
  // In a copy of the whole bucket, each version has its own directory.
  if (!prefix.contains('/') || objects.empty()) return {};
  for (S3ObjectInfo& object : objects) object.key.erase(0, prefix.find('/') + 1);
  const auto history = bucket.FetchHistory();
  if (!history) return std::unexpected(history.error());
  const auto is_unique =
      bucket.HasUniqueContent(objects, *history, BucketView::SizeFilter::kEqualSize);
  if (!is_unique) return std::unexpected(is_unique.error());
  if (*is_unique) return {};
  return MakeS3Error(400, "InvalidRequest",
                     "`aws s3 sync` of {:?} could keep a file of equal size from another version: "
                     "use `aws s3 cp --recursive`, `rclone sync` or `tidepool get`",
                     prefix);
}

}  // namespace tidepool
