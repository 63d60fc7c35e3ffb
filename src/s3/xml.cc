#include "s3/xml.h"

#include <boost/algorithm/string/replace.hpp>
#include <boost/nowide/utf/utf.hpp>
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

void AppendOwnerElement(pugi::xml_node parent) {
  const pugi::xml_node owner = parent.append_child("Owner");
  AppendTextElement(owner, "ID", "tidepool");
  AppendTextElement(owner, "DisplayName", "tidepool");
}

bool IsXmlText(std::string_view text) {
  for (const char* next = text.begin(); next != text.end();) {
    // A decoding error yields a value above 0x10ffff.
    const uint32_t character = boost::nowide::utf::utf_traits<char>::decode(next, text.end());
    const bool is_allowed = character == '\t' || character == '\n' || character == '\r' ||
                            (character >= ' ' && character <= 0xfffd) ||
                            (character >= 0x10000 && character <= 0x10ffff);
    if (!is_allowed) return false;
  }
  return true;
}

std::string FormatXmlTime(WallTime time) {
  // Whole seconds, so that listings agree with Last-Modified headers.
  return std::format("{:%FT%T}.000Z", std::chrono::floor<std::chrono::seconds>(time));
}

HttpResponse MakeXmlResponse(const pugi::xml_document& document, int status) {
  std::ostringstream body;
  document.save(body, "", pugi::format_raw | pugi::format_no_empty_element_tags);
  // pugixml does not escape a carriage return, which a parser would convert to a line feed.
  return {status,
          {{"content-type", "application/xml"}},
          boost::algorithm::replace_all_copy(std::move(body).str(), "\r", "&#13;")};
}

}  // namespace tidepool
