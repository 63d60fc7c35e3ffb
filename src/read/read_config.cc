#include "read/read_config.h"

#include "base/config.h"
#include "format/chunk.h"

namespace tidepool {

ReadEngineConfig ParseReadEngineConfig(ConfigTable& table) {
  ReadEngineConfig config;
  config.hedging =
      table.GetChoice("hedging", config.hedging,
                      {{"progress", HedgingMode::kProgress}, {"none", HedgingMode::kNone}});
  config.hedge_budget = table.GetDouble("hedge_budget", config.hedge_budget, 0, 1);
  config.relay = table.GetChoice("relay", config.relay,
                                 {{"tree", RelayMode::kTree}, {"redirect", RelayMode::kRedirect}});
  config.max_inflight_bytes = table.GetSize("max_inflight_bytes", config.max_inflight_bytes);
  if (config.max_inflight_bytes < kChunkSize) {
    table.Reject("max_inflight_bytes", "must be at least 1 MiB");
  }
  config.peer_bandwidth = table.GetRate("peer_bandwidth", config.peer_bandwidth);
  config.max_connections = table.GetInteger("max_connections", config.max_connections, 16);
  return config;
}

}  // namespace tidepool
