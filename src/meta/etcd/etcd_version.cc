#include "meta/etcd/etcd_version.h"

#include <array>
#include <sstream>

namespace tidepool {

bool IsSupportedEtcdVersion(const std::string& version) {
  using Release = std::array<int, 3>;
  // The first release of each series with the fix for etcd issue 20418.
  constexpr std::array kFixedReleases = {Release{3, 4, 42}, Release{3, 5, 28}, Release{3, 6, 9}};
  Release release{};
  char separator = 0;
  std::istringstream(version) >> release[0] >> separator >> release[1] >> separator >> release[2];
  for (const Release& fixed : kFixedReleases) {
    if (release[0] == fixed[0] && release[1] == fixed[1]) return release >= fixed;
  }
  return release > kFixedReleases.back();
}

}  // namespace tidepool
