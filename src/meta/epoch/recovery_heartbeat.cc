#include "meta/epoch/recovery_heartbeat.h"

#include <string>

#include "http/syntax.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/records/records.h"

namespace tidepool {
namespace {

constexpr Duration kWriteInterval = 500ms;
constexpr Duration kHeartbeatLifetime = 3s;

}  // namespace

Task<> WriteRecoveryHeartbeats(Clock& clock, Catalog& catalog) {
  while (true) {
    const CatalogEntry heartbeat{kRecoveryHeartbeatKey,
                                 std::to_string(ToUnixMilliseconds(clock.GetWallTime()))};
    std::ignore = co_await catalog.Execute({.puts = {heartbeat}});
    co_await clock.Sleep(kWriteInterval);
  }
}

Task<bool> IsRecoveryInProgress(const Clock& clock, Catalog& catalog) {
  const Result<CatalogEntry> heartbeat = co_await catalog.ReadEntry(kRecoveryHeartbeatKey);
  if (!heartbeat || heartbeat->revision == 0) co_return false;
  const std::chrono::milliseconds age(
      ToUnixMilliseconds(clock.GetWallTime()) -
      static_cast<int64_t>(ParseDecimal(heartbeat->value).value_or(0)));
  co_return std::chrono::abs(age) < kHeartbeatLifetime;
}

Task<> WaitForRecoveryInProgress(Clock& clock, Catalog& catalog) {
  while (co_await IsRecoveryInProgress(clock, catalog)) co_await clock.Sleep(kWriteInterval);
}

}  // namespace tidepool
