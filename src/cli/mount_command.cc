#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"
#include "mount/mount.h"
#include "mount/requester.h"

namespace tidepool {
namespace {

struct MountArguments {
  std::string path;
  std::string pin;
  MountOptions options;
};

void PrintMounted(const VersionInfo& version, const std::string& mountpoint, bool is_json) {
  PrintResult(
      is_json,
      {{"dataset", version.dataset}, {"version", version.number}, {"mountpoint", mountpoint}},
      std::format("Mounted {} on {}", FormatVersion(version), EscapeText(mountpoint)));
  std::ignore = FlushOutput();  // The mount does not depend on anyone reading the output.
}

Status MountVersion(const VersionContext& context, MountOptions options) {
  options.on_mounted = [&] {
    PrintMounted(context.version.GetInfo(), options.mountpoint, context.is_json);
  };
  options.is_interrupted = IsInterrupted;
  return RunMount(context.version, options);
}

Status RunMountCommand(const CommandContext& context, const MountArguments& arguments) {
  return ParseVersionArgument(arguments.path).and_then([&](const DatasetPath&) {
    return RunWithVersion(context, arguments.path, arguments.pin,
                          std::bind_back(MountVersion, arguments.options));
  });
}

}  // namespace

void AddMountCommand(CLI::App& app) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = AddClientCommand(
      app, "mount", "Mount a version as a read-only file system",
      [arguments](const CommandContext& context) { return RunMountCommand(context, *arguments); },
      {.is_interrupted = IsRequesterKilled});
  command.group(kDataGroup);
  command.add_option("VERSION", arguments->path, "DATASET[@VERSION]")->required();
  command.add_option("MOUNTPOINT", arguments->options.mountpoint, "An existing directory")
      ->required();
  AddPinOption(command, arguments->pin);
  command.add_flag("--allow-other", arguments->options.allow_other_users,
                   "Let other users read the mount");
  command.footer(
      "Runs until it is interrupted or unmounted.\n\nExample:\n  tidepool mount tokens@latest "
      "/mnt/tokens &");
}

}  // namespace tidepool
