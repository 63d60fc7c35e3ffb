// Each function declares subcommands of `tidepool` and is defined in the file named after it.
#pragma once

#include <CLI/CLI.hpp>

namespace tidepool {

// The headings under which `tidepool --help` lists the commands.
inline constexpr const char* kDataGroup = "DATA";
inline constexpr const char* kVersionGroup = "VERSIONS";
inline constexpr const char* kClusterGroup = "CLUSTER";
inline constexpr const char* kServerGroup = "SERVERS";

void AddCollectionCommand(CLI::App& app);  // gc, which AddLifecycleCommands adds
void AddDoctorCommand(CLI::App& app);
void AddDraftCommands(CLI::App& app);
void AddGatewayCommand(CLI::App& app);
void AddHistoryCommands(CLI::App& app);  // diff, du, rollback
void AddImportCommand(CLI::App& app);
void AddInitCommand(CLI::App& app);
void AddLifecycleCommands(CLI::App& app);  // delete, retention, gc, recover
void AddListCommand(CLI::App& app);
void AddLocalClusterCommands(CLI::App& app);  // up, down
void AddMountCommand(CLI::App& app);
void AddPinCommands(CLI::App& app);
void AddPlanCommand(CLI::App& app);
void AddPublishCommand(CLI::App& app);
void AddCatCommand(CLI::App& app);
void AddGetCommand(CLI::App& app);
void AddVerifyCommand(CLI::App& app);
void AddWarmCommand(CLI::App& app);
void AddServerCommands(CLI::App& app);  // node, meta, source
void AddStatusCommand(CLI::App& app);
void AddTopCommand(CLI::App& app);
void AddStallsCommand(CLI::App& app);

}  // namespace tidepool
