#pragma once

#include <pugixml.hpp>
#include <string>

#include "base/time.h"
#include "http/message.h"

namespace tidepool {

// Adds the root element, in the S3 namespace.
pugi::xml_node AppendRootElement(pugi::xml_document& document, const char* name);
void AppendTextElement(pugi::xml_node parent, const char* name, const std::string& text);

// The format is "2009-10-12T17:50:30.000Z".
std::string FormatXmlTime(WallTime time);

HttpResponse MakeXmlResponse(const pugi::xml_document& document, int status = 200);

}  // namespace tidepool
