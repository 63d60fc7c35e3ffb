#include "cli/server_commands.h"

#include <sys/resource.h>

#include "base/config.h"
#include "base/log.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "meta/epoch/meta_config.h"
#include "meta/server/meta_service.h"
#include "node/node.h"
#include "source_server/source_server.h"

namespace tidepool {
namespace {

struct ServerArguments {
  std::string config_path;
  std::string listen;
  std::string role;
  bool is_insecure = false;
  bool only_checks = false;
};

Result<ConfigTable> LoadServerConfig(const ServerArguments& arguments) {
  return ConfigTable::LoadFile(arguments.config_path).transform([&](ConfigTable table) {
    if (!arguments.listen.empty()) table.SetString("listen", arguments.listen);
    if (!arguments.role.empty()) table.SetString("role", arguments.role);
    if (arguments.is_insecure) table.SetBool("security.insecure", true);
    return table;
  });
}

template <typename Config>
CLI::App& AddServerCommand(CLI::App& app, std::string name, std::string description,
                           const std::shared_ptr<ServerArguments>& arguments,
                           Config (*parse)(ConfigTable&), Status (*run)(const Config&)) {
  CLI::App& command = *app.add_subcommand(std::move(name), std::move(description));
  command.add_option("FILE,-c,--config", arguments->config_path, "The role's TOML file")
      ->required();
  command.add_option("--listen", arguments->listen, "Override the key 'listen'")
      ->type_name("HOST:PORT");
  command.add_flag(
      "--insecure", arguments->is_insecure,
      "Listen beyond loopback without credentials. Anyone who can connect has full access");
  command.add_flag("--check", arguments->only_checks,
                   "Validate the file's keys and values, and exit");
  command.group(kServerGroup)
      ->footer("Runs until SIGINT or SIGTERM. docs/configuration.md lists the file's keys.");
  SetAction(command, [=] {
    return ParseConfig(LoadServerConfig(*arguments), parse).and_then([&](const Config& config) {
      if (arguments->only_checks) return WriteOutput("The configuration is valid\n");
      PrepareServerProcess();
      return run(config);
    });
  });
  return command;
}

}  // namespace

void PrepareServerProcess() {
  SetDefaultLogLevel(LogLevel::kInfo);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void AddServerCommands(CLI::App& app) {
  auto arguments = std::make_shared<ServerArguments>();
  AddServerCommand(app, "node", "Run a host or regional cache node", arguments, ParseNodeConfig,
                   RunNode)
      .add_option("--role", arguments->role, "Override the key 'role': host or regional");
  AddServerCommand(app, "meta", "Run a metadata node", arguments, ParseMetaConfig, RunMeta);
  AddServerCommand(app, "source", "Serve a directory as the source tier", arguments,
                   ParseSourceServerConfig, RunSourceServer);
}

}  // namespace tidepool
