// A manifest lookup waits for the source for as long as that is stopped. These functions let a
// worker thread abandon such a wait, so that it stays available to requests for cached manifests.
#pragma once

#include <functional>
#include <string_view>

#include "tidepool/client.h"

namespace tidepool {

// Runs `function`. Returns false if one of its lookups was interrupted, which voids its result.
bool RunWithLookupTimeout(const std::function<void()>& function);

// A gateway's client must call this from ClientOptions::is_interrupted.
bool CheckLookupTimeout();

// Marks the calling thread as being in Version::Stat or Version::List. Scopes must not nest.
class LookupScope {
 public:
  LookupScope();
  LookupScope(LookupScope&&) = delete;
  ~LookupScope();
};

Result<ObjectInfo> LookUpObject(const Version& version, std::string_view key);

}  // namespace tidepool
