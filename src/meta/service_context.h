#pragma once

#include <string>

#include "meta/dataset_store.h"
#include "meta/epoch_catalog.h"
#include "meta/meta_config.h"
#include "meta/record_writer.h"
#include "meta/verified_catalog.h"
#include "source/manifest_io.h"

namespace tidepool {

// What the parts of the metadata service share during one epoch.
struct ServiceContext {
  Runtime& runtime;
  const MetaConfig& config;
  SourceStore& source;
  CatalogClient& etcd;
  EpochCatalog epoch_catalog;
  SourceStamps stamps{runtime, config.source, epoch_catalog, source};
  VerifiedCatalog catalog{runtime.clock(), epoch_catalog, source, stamps};
  DatasetStore datasets{runtime.clock(), catalog};
  RecordWriter records{epoch_catalog, datasets, source, stamps};

  [[nodiscard]] const EpochRecord& epoch() const { return epoch_catalog.epoch(); }
  [[nodiscard]] std::string SerializeLocation() const {
    return SerializeSourceLocation(config.source, stamps.identity());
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
