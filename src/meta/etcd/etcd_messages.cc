#include "meta/etcd/etcd_messages.h"

#include <algorithm>
#include <boost/json.hpp>
#include <boost/json/src.hpp>
#include <ranges>
#include <span>

#include "base/base64.h"

namespace tidepool {
namespace {

// Boost's parser, because replies are large: it takes a quarter of the time of nlohmann's or less.
using Json = boost::json::value;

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

// The gateway omits fields that have default values.
std::string_view GetString(const Json& object, std::string_view name) {
  const Json* field = object.as_object().if_contains(name);
  return field == nullptr ? std::string_view() : field->as_string();
}

std::span<const Json> GetArray(const Json& object, std::string_view name) {
  const Json* field = object.as_object().if_contains(name);
  return field == nullptr ? std::span<const Json>() : field->as_array();
}

// The gateway encodes 64-bit integers as strings. Throws if the field and `default_text` are empty.
int64_t GetInteger(const Json& object, std::string_view name, std::string_view default_text = {}) {
  const std::string_view text = GetString(object, name);
  return std::stoll(std::string(text.empty() ? default_text : text));
}

std::vector<CatalogEntry> DecodeEntries(const Json& range) {
  std::vector<CatalogEntry> entries;
  for (const Json& entry : GetArray(range, "kvs")) {
    entries.emplace_back(DecodeBase64(GetString(entry, "key")),
                         DecodeBase64(GetString(entry, "value")),
                         GetInteger(entry, "mod_revision"));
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
  const Json json = boost::json::parse(body);
  const Json* succeeded = json.as_object().if_contains("succeeded");
  CatalogReply reply{.succeeded = succeeded != nullptr && succeeded->as_bool(),
                     .revision = GetInteger(json.at("header"), "revision")};
  for (size_t index = 0; reply.succeeded && index < read_count; ++index) {
    const Json& range = json.at("responses").at(index).at("response_range");
    reply.reads.push_back(DecodeEntries(range));
    reply.key_counts.push_back(GetInteger(range, "count", "0"));
  }
  return EtcdReply{std::move(reply),
                   static_cast<uint64_t>(GetInteger(json.at("header"), "raft_term"))};
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kUnavailable, "malformed reply from etcd: {}", error.what());
}

Result<Revision> DecodeUnloggedRevisions(const std::string& body) try {
  const Json status = boost::json::parse(body);
  return std::max<Revision>(
      0, GetInteger(status.at("header"), "revision") - GetInteger(status, "raftIndex"));
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kUnavailable, "malformed status from etcd: {}", error.what());
}

Result<CatalogUsage> DecodeUsage(const std::string& body) try {
  const Json status = boost::json::parse(body);
  const auto is_no_space = [](const Json& error) {
    return std::string_view(error.as_string()).contains("NOSPACE");
  };
  return CatalogUsage{.used_bytes = static_cast<uint64_t>(GetInteger(status, "dbSizeInUse", "0")),
                      .file_bytes = static_cast<uint64_t>(GetInteger(status, "dbSize", "0")),
                      .revision = GetInteger(status.at("header"), "revision"),
                      .has_alarm = std::ranges::any_of(GetArray(status, "errors"), is_no_space)};
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kUnavailable, "malformed status from etcd: {}", error.what());
}

Result<std::vector<std::string>> MakeDisarmRequests(const std::string& body) try {
  std::vector<std::string> requests;
  const Json reply = boost::json::parse(body);
  for (Json alarm : GetArray(reply, "alarms")) {
    alarm.as_object()["action"] = "DEACTIVATE";
    if (GetString(alarm, "alarm") == "NOSPACE") requests.push_back(boost::json::serialize(alarm));
  }
  return requests;
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kUnavailable, "malformed alarms from etcd: {}", error.what());
}

}  // namespace tidepool
