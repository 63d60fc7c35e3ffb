#include "cli/json.h"

#include <format>
#include <utility>

#include "base/base64.h"
#include "cli/output.h"

namespace tidepool {

std::string FormatJson(const OutputJson& value) {
  return value.dump(-1, ' ', false, OutputJson::error_handler_t::replace);
}

OutputJson MakeKeyJson(const std::string& name, const std::string& key) {
  OutputJson json = {{name, key}};
  if (FormatJson(json) != json.dump(-1, ' ', false, OutputJson::error_handler_t::ignore))
    json[name + "_base64"] = EncodeBase64(key);
  return json;
}

void PrintResult(bool is_json, const OutputJson& value, std::string_view text) {
  PrintLine("{}", is_json ? FormatJson(value) : EscapeLines(text));
}

void PrintJson(const OutputJson& value) { PrintLine("{}", FormatJson(value)); }

Status JsonArrayPrinter::Add(const OutputJson& element) {
  return WriteOutput((std::exchange(is_empty_, false) ? "[" : ",\n ") + FormatJson(element));
}

Status JsonArrayPrinter::Finish() { return WriteOutput(is_empty_ ? "[]\n" : "]\n"); }

void to_json(OutputJson& json, const Error& error) {
  json = {{"code", GetErrorCodeName(error.code)},
          {"message", error.message},
          {"is_retryable", error.IsRetryable()}};
}

void to_json(OutputJson& json, const DatasetInfo& dataset) {
  json = {{"dataset", dataset.name},
          {"latest_version", dataset.latest_version},
          {"version_count", dataset.version_count},
          {"retain_count", dataset.retain_count}};
}

void to_json(OutputJson& json, const SnapshotInfo& snapshot) {
  json = {{"dataset", snapshot.dataset},
          {"name", snapshot.name},
          {"rank_count", snapshot.rank_count},
          {"total_bytes", snapshot.total_bytes},
          {"age_s", std::chrono::duration<double>(snapshot.age).count()},
          {"copy_count", snapshot.copy_count},
          {"live_copy_count",
           snapshot.live_copy_count ? OutputJson(*snapshot.live_copy_count) : OutputJson()}};
}

void to_json(OutputJson& json, const VersionInfo& version) {
  json = {{"dataset", version.dataset},
          {"version", version.number},
          {"object_count", version.object_count},
          {"total_bytes", version.total_bytes},
          {"published_at", FormatTimestamp(version.published_at)},
          {"draft", version.draft},
          {"is_checkpoint", version.is_checkpoint},
          {"content_id", version.content_id},
          {"is_partial", version.is_partial}};
}

void to_json(OutputJson& json, const ObjectInfo& object) {
  json = MakeKeyJson("key", object.key);
  json["size"] = object.size;
  json["checksum"] = std::format("{:016x}", object.checksum);
}

void to_json(OutputJson& json, const PlannedHop& hop) {
  json = {{"tier", hop.tier}, {"node", hop.node}, {"address", hop.address}};
}

void to_json(OutputJson& json, const PinInfo& pin) {
  json = {{"dataset", pin.dataset},
          {"version", pin.version},
          {"name", pin.name},
          {"is_named", pin.is_named},
          {"holder", pin.holder},
          {"is_stale", pin.is_stale},
          {"held_bytes", pin.held_bytes},
          {"created_at", FormatTimestamp(pin.created_at)}};
}

void to_json(OutputJson& json, const NodeInfo& node) {
  json = {{"name", node.name},
          {"role", node.is_regional ? "regional" : "host"},
          {"is_alive", node.is_alive},
          {"rack", node.rack},
          {"addresses", node.addresses},
          {"metrics_address", node.metrics_address},
          {"capacity_bytes", node.capacity_bytes},
          {"problem", node.problem}};
}

}  // namespace tidepool
