#pragma once

#include "cache/chunk_cache.h"
#include "read/activity.h"
#include "read/fetch/subscription.h"
#include "read/flow/flow_control.h"
#include "read/routing/routing.h"

namespace tidepool {

// What the classes of this module call. They must outlive those classes.
struct ServeDependencies : FetchDependencies {
  FlowControl& flow;
  ChunkCache* cache;           // Null in a client.
  ActivityRecorder* activity;  // Optional.
};

}  // namespace tidepool
