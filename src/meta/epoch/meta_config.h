#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "io/security.h"
#include "meta/etcd/etcd_catalog.h"
#include "meta/records/grants.h"
#include "source/source_config.h"

namespace tidepool {

class ConfigTable;

// The configuration of `tidepool meta`. Each field is the TOML key of the same name.
struct MetaConfig {
  Address listen = "127.0.0.1:7600";
  Address metrics_listen;  // Empty disables the metrics endpoint.
  SecurityConfig security;
  SourceConfig source;
  EtcdConfig etcd;

  // A node without heartbeats for this long is marked unavailable, and its pins are stale.
  Duration absence_timeout = 5s;
  // After this much longer, it loses its position in the member list.
  Duration member_timeout = 10min;

  // For this long after its last read of the source, a node answers `latest` and listings.
  Duration source_lease = 120s;

  Duration gc_interval = 1min;              // 0 disables background collection.
  uint64_t gc_memory = uint64_t{64} << 20;  // For the mark set, which takes 8 bytes a blob.
  Duration draft_timeout = 24h;    // Collection aborts a draft without uploads for this long.
  Duration snapshot_timeout = 1h;  // A job without a rank for this long loses its snapshots.

  std::vector<Grant> grants;
};

MetaConfig ParseMetaConfig(ConfigTable& table);

}  // namespace tidepool
