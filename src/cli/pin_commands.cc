#include "base/units.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"

namespace tidepool {
namespace {

struct PinArguments {
  std::string path;
  std::string name;
  std::string host;
  bool only_stale = false;
  bool only_awaited = false;
  bool is_forced = false;
  bool allows_deleted = false;
};

Status CreatePin(const CommandContext& context, const PinArguments& arguments) {
  return ParseVersionArgument(arguments.path)
      .and_then([&](const DatasetPath& path) -> Result<PinInfo> {
        if (!arguments.allows_deleted) return context.client.CreatePin(path, arguments.name);
        if (path.version == kLatestVersion) {
          return MakeError(ErrorCode::kInvalidArgument,
                           "--deleted requires a version number, such as {}@1", path.dataset);
        }
        return context.client.PinDeletedVersion(path.dataset, path.version, arguments.name);
      })
      .transform([&](const PinInfo& pin) {
        PrintResult(context.is_json, pin,
                    std::format("Pinned {}@{} as {}", pin.dataset, pin.version, pin.name));
      });
}

// Parses a "DATASET[@VERSION]". The result has kLatestVersion only if `text` names no version.
Result<DatasetPath> ResolvePinnedVersion(const Client& client, const std::string& text) {
  Result<DatasetPath> path = ResolveVersionArgument(client, text);
  if (!path || path->version != kLatestVersion || !text.contains('@')) return path;
  const Result<std::vector<VersionInfo>> versions = client.ListVersions(path->dataset);
  if (!versions) return std::unexpected(versions.error());
  if (versions->empty())
    return MakeError(ErrorCode::kNotFound, "dataset '{}' has no visible version", path->dataset);
  path->version = versions->back().number;
  return path;
}

// Returns the pins of a "DATASET[@VERSION]", or every pin if `text` is empty.
Result<std::vector<PinInfo>> FindPins(const Client& client, const std::string& text) {
  if (text.empty()) return client.ListPins();
  const Result<DatasetPath> path = ResolvePinnedVersion(client, text);
  if (!path) return std::unexpected(path.error());
  Result<std::vector<PinInfo>> pins = client.ListPins(path->dataset);
  if (pins && path->version != kLatestVersion) {
    std::erase_if(*pins, [&](const PinInfo& pin) { return pin.version != path->version; });
  }
  return pins;
}

Status ListPins(const CommandContext& context, const PinArguments& arguments) {
  return FindPins(context.client, arguments.path).transform([&](std::vector<PinInfo> pins) {
    if (arguments.only_stale) std::erase_if(pins, std::not_fn(&PinInfo::is_stale));
    if (context.is_json) return PrintJson(pins);
    Table table = {{"VERSION", "NAME", "KIND", "HOLDER", "HOLDS", "CREATED"}};
    for (const PinInfo& pin : pins) {
      const std::string kind = pin.is_named ? "named" : "process";
      table.push_back({std::format("{}@{}", pin.dataset, pin.version), pin.name,
                       pin.is_stale ? "stale" : kind, pin.holder, FormatSize(pin.held_bytes),
                       FormatTimestamp(pin.created_at)});
    }
    PrintTable(table);
  });
}

Status ReleasePins(const CommandContext& context, const PinArguments& arguments) {
  if (arguments.only_awaited) {
    return context.client.ReleaseAwaitedHost(arguments.host).transform([&] {
      PrintResult(context.is_json, {{"host", arguments.host}},
                  "Collection no longer waits for " + arguments.host);
    });
  }
  if (!arguments.host.empty()) {
    const Status status = arguments.is_forced ? context.client.ForceReleaseHost(arguments.host)
                                              : context.client.ReleaseHost(arguments.host);
    return status.transform([&] {
      PrintResult(context.is_json, {{"host", arguments.host}},
                  "Released the pins of " + arguments.host);
    });
  }
  if (arguments.name.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "pin release requires DATASET NAME, or --host");
  }
  return ResolvePinnedVersion(context.client, arguments.path)
      .and_then([&](const DatasetPath& path) {
        return context.client.ReleasePin(path.dataset, path.version, arguments.name);
      })
      .transform([&](const PinInfo& pin) {
        PrintResult(context.is_json, pin,
                    std::format("Released pin {} of {}@{}", pin.name, pin.dataset, pin.version));
      });
}

}  // namespace

void AddPinCommands(CLI::App& app) {
  auto arguments = std::make_shared<PinArguments>();
  const auto bind_arguments = [&](auto run) {
    return [arguments, run](const CommandContext& context) { return run(context, *arguments); };
  };
  CLI::App& pin = *app.add_subcommand("pin", "Create, list and release pins");
  pin.require_subcommand(1)->footer(
      "A pinned version stays readable, also after it is deleted. Pins never expire.\n\n"
      "Examples:\n"
      "  tidepool pin create tokens@latest run-42\n"
      "  tidepool pin list --stale\n"
      "  tidepool pin release tokens run-42");

  CLI::App& create =
      AddClientCommand(pin, "create", "Create a named pin", bind_arguments(CreatePin));
  create.add_option("VERSION", arguments->path, "DATASET[@VERSION]")->required();
  create.add_option("NAME,--name", arguments->name, "The pin's name, such as a job id")->required();
  create.add_flag("--deleted", arguments->allows_deleted,
                  "Accept a deleted, uncollected version from before a recovery");

  CLI::App& list =
      AddClientCommand(pin, "list", "List named and process pins", bind_arguments(ListPins));
  list.add_option("DATASET", arguments->path, "List only the pins of DATASET[@VERSION]");
  list.add_flag("--stale", arguments->only_stale,
                "List only the pins of hosts that no longer report");

  CLI::App& release = AddClientCommand(pin, "release", "Release a pin, or a lost host's pins",
                                       bind_arguments(ReleasePins));
  CLI::Option* dataset =
      release.add_option("DATASET", arguments->path, "The pinned DATASET[@VERSION]");
  release.add_option("NAME,--name", arguments->name, "The name that 'pin list' shows")
      ->needs(dataset);
  CLI::Option* host = release
                          .add_option("--host", arguments->host,
                                      "Declare this host lost and release its stale pins")
                          ->type_name("NAME")
                          ->excludes(dataset);
  CLI::Option* awaited =
      release
          .add_flag("--awaited", arguments->only_awaited,
                    "Only end the wait for the host's report, and keep its listed pins")
          ->needs(host);
  release
      .add_flag("--force", arguments->is_forced,
                "For direct:HOSTNAME, also release the pins of processes that may be running")
      ->needs(host)
      ->excludes(awaited);
  pin.group(kVersionGroup);  // Set last, because subcommands inherit it.
}

}  // namespace tidepool
