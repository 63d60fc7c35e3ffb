#include "s3/listing.h"

#include <algorithm>
#include <utility>

#include "s3/xml.h"

namespace tidepool {
namespace {

bool IsVersion2(const HttpTarget& target) { return target.GetParameter("list-type") == "2"; }

void AppendKeyElement(pugi::xml_node parent, const char* name, const std::string& key,
                      const HttpTarget& target) {
  AppendTextElement(parent, name,
                    target.query.contains("encoding-type") ? EncodeUrlPath(key) : key);
}

void AppendPagingElements(pugi::xml_node root, const HttpTarget& target, const S3ListPage& page) {
  AppendTextElement(root, "IsTruncated", page.continuation ? "true" : "false");
  if (!IsVersion2(target)) {
    AppendKeyElement(root, "Marker", target.GetParameter("marker"), target);
    if (page.continuation) AppendKeyElement(root, "NextMarker", *page.continuation, target);
    return;
  }
  AppendTextElement(root, "KeyCount",
                    std::to_string(page.objects.size() + page.common_prefixes.size()));
  if (target.query.contains("start-after")) {
    AppendKeyElement(root, "StartAfter", target.GetParameter("start-after"), target);
  }
  if (target.query.contains("continuation-token")) {
    AppendTextElement(root, "ContinuationToken", target.GetParameter("continuation-token"));
  }
  if (page.continuation) {
    AppendTextElement(root, "NextContinuationToken", EncodeUrlComponent(*page.continuation));
  }
}

}  // namespace

Result<S3ListQuery> ParseListQuery(const HttpTarget& target) {
  S3ListQuery query{
      .prefix = target.GetParameter("prefix"),
      .delimiter = target.GetParameter("delimiter"),
      .start_after = target.GetParameter(IsVersion2(target) ? "start-after" : "marker")};
  if (const std::string token = target.GetParameter("continuation-token"); !token.empty()) {
    auto start_after = DecodeUrlComponent(token);
    if (!start_after) return AddContext(start_after.error(), "continuation-token");
    query.start_after = std::move(*start_after);
  }
  if (target.query.contains("max-keys")) {
    const auto max_keys = ParseDecimal(target.GetParameter("max-keys"));
    if (!max_keys) {
      return MakeError(ErrorCode::kInvalidArgument, "max-keys {:?} is not a non-negative integer",
                       target.GetParameter("max-keys"));
    }
    query.max_keys = std::min(*max_keys, kMaxS3PageSize);
  }
  if (target.query.contains("encoding-type") && target.GetParameter("encoding-type") != "url") {
    return MakeError(ErrorCode::kInvalidArgument, "encoding-type must be \"url\"");
  }
  return query;
}

Result<HttpResponse> MakeListResponse(const std::string& bucket, const HttpTarget& target,
                                      const S3ListQuery& query, const S3ListPage& page) {
  pugi::xml_document document;
  pugi::xml_node root = AppendRootElement(document, "ListBucketResult");
  AppendTextElement(root, "Name", bucket);
  AppendKeyElement(root, "Prefix", query.prefix, target);
  if (!query.delimiter.empty()) AppendKeyElement(root, "Delimiter", query.delimiter, target);
  AppendTextElement(root, "MaxKeys", std::to_string(query.max_keys));
  if (target.query.contains("encoding-type")) AppendTextElement(root, "EncodingType", "url");
  AppendPagingElements(root, target, page);
  const bool has_owner =
      !IsVersion2(target) || ToLowercase(target.GetParameter("fetch-owner")) == "true";
  for (const S3ObjectInfo& object : page.objects) {
    const pugi::xml_node contents = root.append_child("Contents");
    AppendKeyElement(contents, "Key", object.key, target);
    AppendTextElement(contents, "LastModified", FormatXmlTime(object.modification_time));
    AppendTextElement(contents, "ETag", object.etag);
    AppendTextElement(contents, "Size", std::to_string(object.size));
    AppendTextElement(contents, "StorageClass", "STANDARD");
    if (has_owner) AppendOwnerElement(contents);
  }
  for (const std::string& prefix : page.common_prefixes) {
    AppendKeyElement(root.append_child("CommonPrefixes"), "Prefix", prefix, target);
  }
  const pugi::xml_node invalid =
      root.find_node([](pugi::xml_node node) { return !IsXmlText(node.value()); });
  if (!invalid.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "XML cannot represent the {} {:?}: list with encoding-type=url",
                     invalid.parent().name(), invalid.value());
  }
  return MakeXmlResponse(document);
}

Result<S3ListPage> ParseListResponse(std::string_view body) {
  pugi::xml_document document;
  const bool is_xml = document.load_buffer(body.data(), body.size(),
                                           pugi::parse_default | pugi::parse_ws_pcdata_single);
  const pugi::xml_node root = document.child("ListBucketResult");
  if (!is_xml || root.empty()) {
    return MakeError(ErrorCode::kMalformedData, "the response is not a ListBucketResult");
  }
  const bool is_encoded = root.child_value("EncodingType") == std::string_view("url");
  S3ListPage page;
  for (const pugi::xml_node contents : root.children("Contents")) {
    Result<std::string> key = contents.child_value("Key");
    if (is_encoded) key = DecodeUrlComponent(*key);
    const auto size = ParseDecimal(contents.child_value("Size"));
    const auto time = ParseUtcTime(contents.child_value("LastModified"), "%FT%T");
    if (!key || !size || !time) {
      return MakeError(ErrorCode::kMalformedData, "malformed listing entry for key {:?}",
                       contents.child_value("Key"));
    }
    page.objects.push_back({std::move(*key), *size, contents.child_value("ETag"), *time});
  }
  for (const pugi::xml_node entry : root.children("CommonPrefixes")) {
    Result<std::string> prefix = entry.child_value("Prefix");
    if (is_encoded) prefix = DecodeUrlComponent(*prefix);
    if (!prefix) {
      return MakeError(ErrorCode::kMalformedData, "malformed listing entry for prefix {:?}",
                       entry.child_value("Prefix"));
    }
    page.common_prefixes.push_back(std::move(*prefix));
  }
  if (root.child("IsTruncated").text().as_bool()) {
    page.continuation = root.child_value("NextContinuationToken");
    if (page.continuation->empty()) {
      return MakeError(ErrorCode::kMalformedData, "a truncated listing has no continuation token");
    }
  }
  return page;
}

Result<std::vector<std::string>> ParseVersionIds(std::string_view body, std::string_view key) {
  pugi::xml_document document;
  const bool is_xml = document.load_buffer(body.data(), body.size());
  const pugi::xml_node root = document.child("ListVersionsResult");
  if (!is_xml || root.empty()) {
    return MakeError(ErrorCode::kMalformedData, "the response is not a ListVersionsResult");
  }
  std::vector<std::string> version_ids;
  for (const pugi::xml_node entry : root.children()) {
    if (entry.child_value("Key") == key) version_ids.emplace_back(entry.child_value("VersionId"));
  }
  return version_ids;
}

}  // namespace tidepool
