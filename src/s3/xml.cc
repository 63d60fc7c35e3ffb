#include "s3/xml.h"

#include <format>
#include <sstream>

namespace tidepool {

pugi::xml_node AppendRootElement(pugi::xml_document& document, const char* name) {
  pugi::xml_node root = document.append_child(name);
  root.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
  return root;
}

void AppendTextElement(pugi::xml_node parent, const char* name, const std::string& text) {
  parent.append_child(name).text() = text.c_str();
}

std::string FormatXmlTime(WallTime time) {
  // Whole seconds, so that listings agree with Last-Modified headers.
  return std::format("{:%FT%T}.000Z", std::chrono::floor<std::chrono::seconds>(time));
}

HttpResponse MakeXmlResponse(const pugi::xml_document& document, int status) {
  std::ostringstream body;
  document.save(body, "", pugi::format_raw | pugi::format_no_empty_element_tags);
  return {status, {{"content-type", "application/xml"}}, std::move(body).str()};
}

}  // namespace tidepool
