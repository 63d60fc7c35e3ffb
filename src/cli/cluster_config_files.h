#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/result.h"
#include "cli/cluster_layout.h"

namespace tidepool {

using ConfigFiles = std::map<std::filesystem::path, std::string>;

// Returns the text of each process's configuration file, and of a client.toml for the cluster and
// for each host. Each has passed its role's parser, so a bad setting fails before anything starts.
Result<ConfigFiles> GenerateConfigFiles(const ClusterLayout& layout);

}  // namespace tidepool
