// The JSON form of results. Scripts depend on the field names, which docs/cli.md lists.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "tidepool/catalog.h"
#include "tidepool/error.h"
#include "tidepool/version.h"

namespace tidepool {

using OutputJson = nlohmann::ordered_json;

// Returns one line. Invalid UTF-8 becomes U+FFFD.
std::string FormatJson(const OutputJson& value);

// Returns an object with the field `name`, and with "NAME_base64" unless `key` is valid UTF-8.
OutputJson MakeKeyJson(const std::string& name, const std::string& key);

// Prints `value` if `is_json`, and otherwise `text`.
void PrintResult(bool is_json, const OutputJson& value, std::string_view text);
void PrintJson(const OutputJson& value);

// Prints an array of any length in constant memory. Without Finish() the output is not valid JSON,
// so a failed command cannot be mistaken for a short result.
class JsonArrayPrinter {
 public:
  Status Add(const OutputJson& element);
  Status Finish();

 private:
  bool is_empty_ = true;
};

// nlohmann::json finds these conversions by name.
void to_json(OutputJson& json, const Error& error);
void to_json(OutputJson& json, const DatasetInfo& dataset);
void to_json(OutputJson& json, const VersionInfo& version);
void to_json(OutputJson& json, const SnapshotInfo& snapshot);
void to_json(OutputJson& json, const ObjectInfo& object);
void to_json(OutputJson& json, const PlannedHop& hop);
void to_json(OutputJson& json, const PinInfo& pin);
void to_json(OutputJson& json, const NodeInfo& node);

}  // namespace tidepool
