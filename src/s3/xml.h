#pragma once

#include <pugixml.hpp>
#include <string>
#include <string_view>

#include "base/time.h"
#include "http/message.h"

namespace tidepool {

// Adds the root element, in the S3 namespace.
pugi::xml_node AppendRootElement(pugi::xml_document& document, const char* name);
void AppendTextElement(pugi::xml_node parent, const char* name, const std::string& text);
// Adds the constant owner of every bucket and object.
void AppendOwnerElement(pugi::xml_node parent);

// Returns whether `text` is UTF-8 and has only characters that XML 1.0 can represent.
bool IsXmlText(std::string_view text);

// The format is "2009-10-12T17:50:30.000Z".
std::string FormatXmlTime(WallTime time);

// Every text in `document` must satisfy IsXmlText.
HttpResponse MakeXmlResponse(const pugi::xml_document& document, int status = 200);

}  // namespace tidepool
