#pragma once

#include <string>

namespace tidepool {

// Returns whether the etcd release "MAJOR.MINOR.PATCH" stays linearizable after a pause of a
// member.
bool IsSupportedEtcdVersion(const std::string& version);

}  // namespace tidepool
