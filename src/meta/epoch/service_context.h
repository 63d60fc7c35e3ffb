#pragma once

#include <string>

#include "meta/catalog/catalog_space.h"
#include "meta/epoch/catalog_verifier.h"
#include "meta/epoch/epoch_catalog.h"
#include "meta/epoch/meta_config.h"
#include "meta/epoch/record_writer.h"
#include "meta/epoch/source_lease.h"
#include "meta/epoch/source_probe.h"
#include "meta/epoch/version_auditor.h"
#include "meta/records/dataset_store.h"
#include "source/manifest_io.h"

namespace tidepool {

// What the parts of the metadata service share during one epoch.
struct ServiceContext {
  Runtime& runtime;
  const MetaConfig& config;
  SourceStore& source;
  CatalogClient& etcd;
  EpochRecord initial_epoch;
  BootClock boot_clock;
  PinSessionTableStore session_table{source, [this] { return watermarks.CheckControlEndpoint(); }};
  EpochCatalog catalog{etcd, source, session_table, {ClusterState::kReady, initial_epoch}};
  CatalogSpace space{runtime.clock(), etcd};
  DatasetCache cache{catalog};
  SourceWatermarks watermarks{runtime, config.source, catalog, cache, source};
  SourceLease lease{runtime.clock(), boot_clock, config, catalog, session_table, watermarks};
  CatalogVerifier verifier{runtime.clock(), catalog, cache, source, watermarks};
  DatasetStore datasets{runtime.clock(), catalog, cache, &verifier};
  RecordWriter records{catalog, datasets, source, watermarks};
  SourceProbe source_probe{runtime.clock(), config.source, source};
  VersionAuditor auditor{*this};

  [[nodiscard]] const EpochRecord& epoch() const { return catalog.epoch(); }
  [[nodiscard]] uint64_t round_id() const { return session_table.current().header.round_id; }
  // `version_watermark` is VersionRecord::stamp, which another metadata node may have written.
  [[nodiscard]] std::string SerializeLocation(const std::string& version_watermark = {}) const {
    return SerializeSourceLocation(config.source,
                                   watermarks.GetIdentityCovering(version_watermark));
  }

  // Source reads retry until they are cancelled. These fail instead, so that a commit or a
  // collection reports a stopped source.
  [[nodiscard]] PageLoader MakeBoundedPageLoader() const {
    return [this, load_page = MakePageLoader(source, &runtime)](PageReference reference) {
      return WithTimeout(runtime.clock(), config.source.retry_timeout,
                         load_page(std::move(reference)));
    };
  }
};

}  // namespace tidepool
