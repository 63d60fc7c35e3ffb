#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/command.h"
#include "cli/commands.h"

int main(int argc, char** argv) {
  // A closed pipe must unwind the command, so that it releases its pin.
  std::signal(SIGPIPE, SIG_IGN);

  CLI::App app("Tidepool: a tiered, read-mostly object store that feeds training jobs.",
               "tidepool");
  app.set_version_flag("--version", "tidepool " TIDEPOOL_VERSION);
  app.require_subcommand(0, 1);
  app.get_formatter()->enable_footer_formatting(false);

  tidepool::AddPublishCommand(app);
  tidepool::AddImportCommand(app);
  tidepool::AddListCommand(app);
  tidepool::AddCatCommand(app);
  tidepool::AddGetCommand(app);
  tidepool::AddVerifyCommand(app);
  tidepool::AddWarmCommand(app);
  tidepool::AddPlanCommand(app);
  tidepool::AddMountCommand(app);
  tidepool::AddPinCommands(app);
  tidepool::AddDraftCommands(app);
  tidepool::AddHistoryCommands(app);
  tidepool::AddLifecycleCommands(app);
  tidepool::AddLocalClusterCommands(app);
  tidepool::AddStatusCommand(app);
  tidepool::AddTopCommand(app);
  tidepool::AddStallsCommand(app);
  tidepool::AddDoctorCommand(app);
  tidepool::AddInitCommand(app);
  tidepool::AddServerCommands(app);
  tidepool::AddGatewayCommand(app);
  app.footer("Run 'tidepool COMMAND --help' for a command's options and examples.");
  return tidepool::RunCommandLine(app, argc, argv);
}
