#include "s3/delete_objects.h"

#include <algorithm>
#include <format>
#include <utility>

#include "s3/s3_error.h"
#include "s3/xml.h"

namespace tidepool {

bool CanDeleteInBatch(std::string_view key) {
  return IsXmlText(key) && !key.starts_with(' ') && !key.ends_with(' ') &&
         key.find_first_of("\t\n\r") == std::string_view::npos;
}

std::string FormatDeleteRequest(std::span<const std::string> keys) {
  pugi::xml_document document;
  pugi::xml_node root = AppendRootElement(document, "Delete");
  for (const std::string& key : keys) AppendTextElement(root.append_child("Object"), "Key", key);
  return MakeXmlResponse(document).body;
}

Result<std::map<std::string, Result<bool>>> ParseDeleteResponse(std::string_view body) {
  pugi::xml_document document;
  const bool is_xml = document.load_buffer(body.data(), body.size());
  const pugi::xml_node root = document.child("DeleteResult");
  if (!is_xml || root.empty())
    return MakeError(ErrorCode::kMalformedData, "the response is not a DeleteResult");
  std::map<std::string, Result<bool>> results;
  for (const pugi::xml_node entry : root.children("Deleted"))
    results[entry.child_value("Key")] = entry.child("DeleteMarker").text().as_bool();
  for (const pugi::xml_node entry : root.children("Error")) {
    // An entry has no HTTP status. With status 500, an unknown code is retryable.
    const S3Error error(500, entry.child_value("Code"), entry.child_value("Message"));
    Result<bool> result = MakeError(error.ToError().code, "{}: {}", error.code, error.message);
    if (error.code == "NoSuchKey") result = false;
    results[entry.child_value("Key")] = std::move(result);
  }
  return results;
}

}  // namespace tidepool
