#pragma once

#include "control/control_generated.h"
#include "meta/epoch/service_context.h"

namespace tidepool {

// Makes the epoch own its inherited versions, and the blobs of every epoch that has some in the
// source now. See ownership.h. Only etcd stores that, so a copy of the source inherits no adoption.
// It fails with kConflict if the source shows that its restore is unfinished.
Task<Status> AdoptInheritedData(ServiceContext& context, wire::AdoptRequestT request);

}  // namespace tidepool
