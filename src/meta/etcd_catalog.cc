#include "meta/etcd_catalog.h"

#include <algorithm>
#include <deque>
#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "base/base64.h"
#include "http/http_client.h"

namespace tidepool {
namespace {

using Json = nlohmann::json;

// etcd holds a request that it forwarded to a dead leader for 7 s, so attempts time out sooner.
// The timeout follows the observed latency, which lets a slow cluster make progress.
constexpr Duration kMinAttemptTimeout = 400ms;
constexpr Duration kMaxAttemptTimeout = 8s;
constexpr Duration kRetryTimeout = 5s;
constexpr Duration kRetryDelay = 25ms;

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

Result<CatalogReply> DecodeTransactionReply(const std::string& body, size_t read_count) try {
  const Json json = Json::parse(body);
  CatalogReply reply{.succeeded = json.value("succeeded", false),
                     .revision = std::stoll(json.at("header").value("revision", ""))};
  for (size_t index = 0; reply.succeeded && index < read_count; ++index) {
    reply.reads.push_back(DecodeEntries(json.at("responses").at(index).at("response_range")));
  }
  return reply;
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

class EtcdCatalog final : public Catalog {
 public:
  EtcdCatalog(Runtime& runtime, const std::vector<Address>& endpoints, const Security& security)
      : clock_(runtime.clock()) {
    for (const Address& address : endpoints) {
      clients_.emplace_back(
          runtime, HttpClientOptions{
                       .address = address, .security = security, .max_body_size = size_t{1} << 30});
    }
  }

  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override {
    Result<CatalogReply> reply = co_await PostTransaction(transaction, 0);
    if (!reply) co_return reply;
    for (auto&& [range, entries] : std::views::zip(transaction.reads, reply->reads)) {
      const Status status = co_await ReadRemainingPages(range, reply->revision, entries);
      if (!status) co_return std::unexpected(status.error());
    }
    co_return reply;
  }

  Task<Status> Compact(Revision revision) override {
    const Json request = {{"revision", revision}};
    const Result<std::string> body = co_await PostWithRetries("/v3/kv/compaction", request.dump());
    if (body || body.error().message.contains("has been compacted")) co_return {};
    co_return std::unexpected(body.error());
  }

  Task<Result<Revision>> CountUnloggedRevisions() override {
    // The status is local to a member. The read waits until that member has replayed its log.
    if (const auto reply = co_await Execute({}); !reply) co_return std::unexpected(reply.error());
    const Result<std::string> body = co_await PostWithRetries("/v3/maintenance/status", "{}");
    co_return body.and_then(DecodeUnloggedRevisions);
  }

 private:
  Task<Result<CatalogReply>> PostTransaction(const CatalogTransaction& transaction,
                                             Revision read_revision) {
    const Result<std::string> body =
        co_await PostWithRetries("/v3/kv/txn", EncodeTransaction(transaction, read_revision));
    if (!body) co_return std::unexpected(body.error());
    co_return DecodeTransactionReply(*body, transaction.reads.size());
  }

  // Reading at the first page's `revision` keeps the result atomic.
  Task<Status> ReadRemainingPages(const KeyRange& range, Revision revision,
                                  std::vector<CatalogEntry>& entries) {
    for (size_t page_size = entries.size(); range.limit == 0 && page_size == kCatalogPageSize;) {
      CatalogTransaction query{.reads = {range}};
      query.reads.front().begin = entries.back().key + '\0';
      const Result<CatalogReply> page = co_await PostTransaction(query, revision);
      if (!page) co_return std::unexpected(page.error());
      page_size = page->reads.front().size();
      entries.append_range(page->reads.front());
    }
    co_return {};
  }

  Task<Result<std::string>> PostWithRetries(std::string path, std::string body) {
    const HttpRequest request{
        .method = "POST", .target = std::move(path), .body = {Buffer::FromString(std::move(body))}};
    const TimePoint deadline = clock_.Now() + kRetryTimeout;
    Duration timeout = attempt_timeout_;
    while (true) {
      const size_t index = client_index_;
      const TimePoint start = clock_.Now();
      Result<std::string> reply = co_await PostOnce(clients_[index], request, timeout);
      if (reply) {
        attempt_timeout_ =
            std::clamp(3 * (clock_.Now() - start), kMinAttemptTimeout, kMaxAttemptTimeout);
        co_return reply;
      }
      if (reply.error().code == ErrorCode::kDeadlineExceeded) {
        attempt_timeout_ = timeout = std::min(timeout * 3 / 2, kMaxAttemptTimeout);
      }
      if (client_index_ == index) client_index_ = (index + 1) % clients_.size();
      if (!reply.error().IsRetryable() || clock_.Now() >= deadline) {
        // Always retryable for the caller, because an earlier attempt may have been applied.
        co_return MakeError(ErrorCode::kUnavailable, "etcd at {}: {}",
                            clients_[index].options().address, reply.error().message);
      }
      co_await clock_.Sleep(kRetryDelay);
    }
  }

  Task<Result<std::string>> PostOnce(HttpClient& client, const HttpRequest& request,
                                     Duration timeout) {
    Result<HttpResponse> response = co_await WithTimeout(clock_, timeout, client.Send(request));
    if (!response) co_return std::unexpected(response.error());
    if (response->status == 200) co_return std::move(response->body);
    co_return MakeError(
        response->status == 400 ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable,
        "HTTP status {}: {:.300}", response->status, response->body);
  }

  Clock& clock_;
  std::deque<HttpClient> clients_;
  size_t client_index_ = 0;
  Duration attempt_timeout_ = kMinAttemptTimeout;
};

}  // namespace

Result<std::unique_ptr<Catalog>> OpenEtcdCatalog(Runtime& runtime, const EtcdConfig& config) {
  if (config.endpoints.empty())
    return MakeError(ErrorCode::kInvalidArgument, "etcd.endpoints is empty");
  const Result<Security> security = LoadSecurity(config.security);
  if (!security) return AddContext(security.error(), "etcd credentials");
  return std::make_unique<EtcdCatalog>(runtime, config.endpoints, *security);
}

}  // namespace tidepool
