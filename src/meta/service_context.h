#pragma once

#include <string>

#include "meta/catalog_space.h"
#include "meta/catalog_verifier.h"
#include "meta/dataset_store.h"
#include "meta/epoch_catalog.h"
#include "meta/meta_config.h"
#include "meta/record_writer.h"
#include "meta/source_lease.h"
#include "meta/source_probe.h"
#include "meta/version_auditor.h"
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
  RosterStore roster{source, [this] { return stamps.CheckControlEndpoint(); }};
  EpochCatalog catalog{etcd, source, roster, {ClusterState::kReady, initial_epoch}};
  SourceLease lease{runtime.clock(), boot_clock, config, catalog, roster};
  CatalogSpace space{runtime.clock(), etcd};
  DatasetCache cache{catalog};
  SourceStamps stamps{runtime, config.source, catalog, cache, source};
  CatalogVerifier verifier{runtime.clock(), catalog, cache, source, stamps};
  DatasetStore datasets{runtime.clock(), catalog, cache, &verifier};
  RecordWriter records{catalog, datasets, source, stamps};
  SourceProbe source_probe{runtime.clock(), config.source, source};
  VersionAuditor auditor{*this};

  [[nodiscard]] const EpochRecord& epoch() const { return catalog.epoch(); }
  [[nodiscard]] uint64_t round_id() const { return roster.current().header.round_id; }
  // `version_stamp` is VersionRecord::stamp, which another metadata node may have written.
  [[nodiscard]] std::string SerializeLocation(const std::string& version_stamp = {}) const {
    return SerializeSourceLocation(config.source, stamps.GetIdentityCovering(version_stamp));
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
