#pragma once

#include "control/control_generated.h"
#include "io/runtime.h"
#include "meta/catalog/catalog.h"
#include "meta/epoch/meta_config.h"
#include "source/source_store.h"

namespace tidepool {

// Rebuilds `catalog` from the records in `source` and starts a new epoch. Open drafts are lost.
// An interrupted recovery changes nothing that the next one needs. It refuses another cluster's
// catalog, and a source that a running cluster uses.
Task<Result<wire::RecoverReplyT>> RecoverCatalog(Runtime& runtime, const MetaConfig& config,
                                                 CatalogClient& catalog, SourceStore& source,

                                                 wire::RecoverRequestT request);

}  // namespace tidepool
