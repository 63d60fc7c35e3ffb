#pragma once

#include "base/random.h"
#include "control/control_generated.h"
#include "meta/catalog.h"
#include "source/source_store.h"

namespace tidepool {

// Rebuilds `catalog` from the records in `source` and starts a new epoch. Open drafts are lost.
// Versions are not collected until every known host has reported its process pins. An interrupted
// recovery changes nothing that the next one needs. Another cluster's catalog is refused.
Task<Result<wire::RecoverReplyT>> RecoverCatalog(CatalogClient& catalog, SourceStore& source,
                                                 Random& random);

}  // namespace tidepool
