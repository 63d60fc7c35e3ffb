#include "cli/server_commands.h"

#include <sys/resource.h>

#include "base/log.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "meta/meta_config.h"
#include "meta/meta_service.h"
#include "node/node.h"
#include "source_server/source_server.h"

namespace tidepool {
namespace {

struct ServerArguments {
  std::string config_path;
  std::string listen;
  bool is_insecure = false;
};

// The usual soft limit of 1,024 is far below a server's connection count.
void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

CLI::App& AddServerCommand(CLI::App& app, std::string name, std::string description,
                           std::function<Status(ConfigTable)> run) {
  auto arguments = std::make_shared<ServerArguments>();
  CLI::App& command = *app.add_subcommand(std::move(name), std::move(description));
  command.add_option("FILE,-c,--config", arguments->config_path, "The role's TOML file")
      ->required();
  command.add_option("--listen", arguments->listen, "Override the key 'listen'")
      ->type_name("HOST:PORT");
  command.add_flag(
      "--insecure", arguments->is_insecure,
      "Listen beyond loopback without credentials. Anyone who can connect has full access");
  command.group(kServerGroup)
      ->footer("Runs until SIGINT or SIGTERM. docs/configuration.md lists the file's keys.");
  SetAction(command, [arguments, run = std::move(run)] {
    SetDefaultLogLevel(LogLevel::kInfo);
    RaiseOpenFileLimit();
    return ConfigTable::LoadFile(arguments->config_path).and_then([&](ConfigTable table) {
      if (!arguments->listen.empty()) table.SetString("listen", arguments->listen);
      if (arguments->is_insecure) table.SetBool("security.insecure", true);
      return run(std::move(table));
    });
  });
  return command;
}

void AddServerCommands(CLI::App& app) {
  auto role = std::make_shared<std::string>();
  CLI::App& node =
      AddServerCommand(app, "node", "Run a host or regional cache node", [role](ConfigTable table) {
        if (!role->empty()) table.SetString("role", *role);
        return ParseConfig(std::move(table), ParseNodeConfig).and_then(RunNode);
      });
  node.add_option("--role", *role, "Override the key 'role'")
      ->check(CLI::IsMember({"host", "regional"}));

  AddServerCommand(app, "meta", "Run a metadata node", [](ConfigTable table) {
    return ParseConfig(std::move(table), ParseMetaConfig).and_then(RunMeta);
  });
  AddServerCommand(app, "source", "Serve a directory as the source tier", [](ConfigTable table) {
    return ParseConfig(std::move(table), ParseSourceServerConfig).and_then(RunSourceServer);
  });
}

}  // namespace tidepool
