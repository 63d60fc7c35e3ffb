#pragma once

#include <optional>
#include <string>

#include "client/manifest/manifest_reader.h"

namespace tidepool {

struct ShardRange {
  std::string start_after;
  std::optional<std::string> last_key;  // Unset without an end.
};

// Returns the range of `shard` among the keys with `prefix`, from one page of each level for each
// bound. A damaged page widens the range, so the shards always cover every key.
Task<Result<ShardRange>> FindShardRange(ManifestReader& manifest, std::string prefix,
                                        KeyShard shard);

}  // namespace tidepool
