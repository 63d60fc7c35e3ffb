#include "meta/etcd_messages.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/base64.h"

namespace tidepool {
namespace {

using Json = nlohmann::json;

// Requests hold only numbers and base64, which need no escaping, so they are formatted directly.
std::string EncodeRange(const KeyRange& range) {
  std::string fields = std::format(R"("key":"{}")", EncodeBase64(range.begin));
  if (!range.end.empty()) fields += std::format(R"(,"range_end":"{}")", EncodeBase64(range.end));
  return fields;
}

// A `revision` of 0 is the current one.
std::string EncodeRead(const KeyRange& range, Revision revision) {
  std::string fields = EncodeRange(range);
  if (!range.end.empty()) {
    fields += std::format(R"(,"limit":{},"min_mod_revision":{},"revision":{})",
                          range.limit == 0 ? kCatalogPageSize : range.limit, range.min_revision,
                          revision);
  }
  return std::format(R"({{"request_range":{{{}}}}})", fields);
}

std::string EncodeCondition(const CatalogCondition& condition) {
  const std::string key = EncodeBase64(condition.key);
  if (condition.value) {
    return std::format(R"({{"key":"{}","target":"VALUE","value":"{}"}})", key,
                       EncodeBase64(*condition.value));
  }
  return std::format(R"({{"key":"{}","target":"MOD","mod_revision":{}}})", key, condition.revision);
}

// The gateway omits fields that have default values, and encodes 64-bit integers as strings.
std::vector<CatalogEntry> DecodeEntries(const Json& range) {
  std::vector<CatalogEntry> entries;
  if (!range.contains("kvs")) return entries;
  for (const Json& entry : range["kvs"]) {
    entries.emplace_back(DecodeBase64(entry.value("key", "")),
                         DecodeBase64(entry.value("value", "")),
                         std::stoll(entry.value("mod_revision", "")));
  }
  return entries;
}

}  // namespace

std::string EncodeTransaction(const CatalogTransaction& transaction, Revision read_revision) {
  std::vector<std::string> operations;
  for (const KeyRange& range : transaction.reads) {
    operations.push_back(EncodeRead(range, read_revision));
  }
  for (const CatalogEntry& put : transaction.puts) {
    operations.push_back(std::format(R"({{"request_put":{{"key":"{}","value":"{}"}}}})",
                                     EncodeBase64(put.key), EncodeBase64(put.value)));
  }
  for (const KeyRange& range : transaction.deletes) {
    operations.push_back(std::format(R"({{"request_delete_range":{{{}}}}})", EncodeRange(range)));
  }
  // etcd answers a transaction without operations from the member's local, possibly stale, state.
  if (operations.empty()) operations.push_back(EncodeRead({.begin = "/"}, 0));
  return std::format(R"({{"compare":{::s},"success":{::s}}})",
                     transaction.conditions | std::views::transform(EncodeCondition), operations);
}

Result<EtcdReply> DecodeTransactionReply(const std::string& body, size_t read_count) try {
  const Json json = Json::parse(body);
  CatalogReply reply{.succeeded = json.value("succeeded", false),
                     .revision = std::stoll(json.at("header").value("revision", ""))};
  for (size_t index = 0; reply.succeeded && index < read_count; ++index) {
    reply.reads.push_back(DecodeEntries(json.at("responses").at(index).at("response_range")));
  }
  return EtcdReply{std::move(reply), std::stoull(json.at("header").value("raft_term", ""))};
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kUnavailable, "malformed reply from etcd: {}", error.what());
}

Result<Revision> DecodeUnloggedRevisions(const std::string& body) try {
  const Json status = Json::parse(body);
  return std::max<Revision>(0, std::stoll(status.at("header").value("revision", "")) -
                                   std::stoll(status.value("raftIndex", "")));
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kUnavailable, "malformed status from etcd: {}", error.what());
}

Result<CatalogUsage> DecodeUsage(const std::string& body) try {
  const Json status = Json::parse(body);
  return CatalogUsage{.used_bytes = std::stoull(status.value("dbSizeInUse", "0")),
                      .file_bytes = std::stoull(status.value("dbSize", "0")),
                      .revision = std::stoll(status.at("header").value("revision", "")),
                      .has_alarm = status.value("errors", Json()).dump().contains("NOSPACE")};
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kUnavailable, "malformed status from etcd: {}", error.what());
}

Result<std::vector<std::string>> MakeDisarmRequests(const std::string& body) try {
  std::vector<std::string> requests;
  for (Json alarm : Json::parse(body).value("alarms", Json::array())) {
    alarm["action"] = "DEACTIVATE";
    if (alarm.value("alarm", "") == "NOSPACE") requests.push_back(alarm.dump());
  }
  return requests;
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kUnavailable, "malformed alarms from etcd: {}", error.what());
}

}  // namespace tidepool
