#include "source_server/admin_api.h"

#include <nlohmann/json.hpp>

#include "base/config.h"
#include "io/serve.h"

namespace tidepool {
namespace {

constexpr size_t kMaxLimitsSize = 4096;

HttpResponse MakeStatsResponse(const SourceServerCounters& counters) {
  const ConnectionCounters& connections = GetConnectionCounters();
  const nlohmann::json stats = {
      {"read_bytes", counters.read_bytes.value()},
      {"written_bytes", counters.written_bytes.value()},
      {"request_count", counters.request_count.value()},
      {"read_request_count", counters.read_request_count.value()},
      {"refused_count", counters.refused_count.value()},
      {"pending_count", counters.pending_count.value()},
      {"connection_count", connections.accepted_count.value()},
      {"handshake_count", connections.handshake_count.value()},
      {"failed_handshake_count", connections.failed_handshake_count.value()}};
  return {200, {{"content-type", "application/json"}}, stats.dump() + "\n"};
}

}  // namespace

Task<S3Status> HandleAdminRequest(SharedLimiter& limiter, HttpExchange& exchange,
                                  const S3Request& request) {
  const std::string& method = exchange.request().method;
  if (method == "GET" && request.key == "stats") {
    co_return co_await exchange.Respond(MakeStatsResponse(limiter.counters()));
  }
  if (method != "PUT" || request.key != "limits") {
    co_return MakeError(ErrorCode::kNotFound, "expected GET /_admin/stats or PUT /_admin/limits");
  }
  const auto body = co_await exchange.ReadWholeBody(kMaxLimitsSize);
  if (!body) co_return std::unexpected(body.error());
  const auto limits = ParseConfig(ConfigTable::ParseText(*body, "limits"), ParseSourceLimits);
  if (!limits) co_return std::unexpected(limits.error());
  limiter.SetLimits(*limits);
  co_return co_await exchange.Respond({});
}

}  // namespace tidepool
