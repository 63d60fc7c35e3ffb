#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "base/config.h"
#include "base/result.h"

namespace tidepool {

// Adds a long-running role that starts from a TOML file, given as an argument or as --config.
// `run` receives the document with --listen and --insecure applied.
CLI::App& AddServerCommand(CLI::App& app, std::string name, std::string description,
                           std::function<Status(ConfigTable)> run);

}  // namespace tidepool
