#pragma once

#include <vector>

#include "snapshot/part/protocol.h"
#include "tidepool/snapshot.h"

namespace tidepool {

struct ObjectLayout {
  std::vector<wire::StagedObjectT> objects;
  uint64_t size = 0;
};

// Validates `objects`, and gives each an aligned range of a staging buffer, in order.
Result<ObjectLayout> ComputeObjectLayout(std::vector<ObjectSize> objects);

}  // namespace tidepool
