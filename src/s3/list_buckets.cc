#include "s3/list_buckets.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "s3/xml.h"

namespace tidepool {
namespace {

constexpr uint64_t kMaxBucketCount = 10'000;  // Amazon S3's limit on max-buckets.
constexpr auto kObjectListParameters = std::to_array<std::string_view>(
    {"delimiter", "encoding-type", "list-type", "marker", "max-keys", "start-after"});

}  // namespace

S3Result<HttpResponse> MakeBucketListResponse(const HttpTarget& target,
                                              std::vector<S3BucketInfo> buckets) {
  // A client that names the bucket in the Host header would parse a bucket list as an empty bucket.
  if (std::ranges::any_of(kObjectListParameters,
                          [&](std::string_view name) { return target.query.contains(name); })) {
    return MakeS3Error(400, "InvalidRequest",
                       "the path of this object listing has no bucket: use path-style addressing");
  }
  std::optional<uint64_t> max_count = buckets.size();
  if (target.query.contains("max-buckets")) {
    max_count = ParseDecimal(target.GetParameter("max-buckets"));
    if (!max_count || *max_count == 0 || *max_count > kMaxBucketCount) {
      return MakeS3Error(400, "InvalidArgument", "max-buckets {:?} is not between 1 and {}",
                         target.GetParameter("max-buckets"), kMaxBucketCount);
    }
  }
  const std::string prefix = target.GetParameter("prefix");
  const std::string start_after = target.GetParameter("continuation-token");
  std::erase_if(buckets, [&](const S3BucketInfo& bucket) {
    return !bucket.name.starts_with(prefix) || bucket.name <= start_after;
  });
  std::ranges::sort(buckets, {}, &S3BucketInfo::name);

  pugi::xml_document document;
  pugi::xml_node root = AppendRootElement(document, "ListAllMyBucketsResult");
  AppendOwnerElement(root);
  pugi::xml_node list = root.append_child("Buckets");
  for (const S3BucketInfo& bucket : buckets | std::views::take(*max_count)) {
    const pugi::xml_node element = list.append_child("Bucket");
    AppendTextElement(element, "Name", bucket.name);
    AppendTextElement(element, "CreationDate", FormatXmlTime(bucket.creation_time));
  }
  if (buckets.size() > *max_count) {
    AppendTextElement(root, "ContinuationToken", buckets[*max_count - 1].name);
  }
  if (!prefix.empty() && IsXmlText(prefix)) AppendTextElement(root, "Prefix", prefix);
  return MakeXmlResponse(document);
}

}  // namespace tidepool
