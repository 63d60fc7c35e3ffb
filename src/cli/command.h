// What all commands share: error reporting, exit codes and the connection to the cluster.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "tidepool/client.h"

namespace tidepool {

// Runs the command that `argv` selects and returns the exit code.
int RunCommandLine(CLI::App& app, int argc, char** argv);

// Runs `action` if `command` is selected. Its error is printed and determines the exit code.
void SetAction(CLI::App& command, std::function<Status()> action);

// Adds --json, which also makes SetAction print errors as JSON.
void AddJsonFlag(CLI::App& command, bool& is_json);

// Adds --config, the ClientOptions::config_path.
void AddClientConfigOption(CLI::App& command, std::filesystem::path& path);

// Accepts a value that `parse` accepts, and otherwise reports its error as a usage error.
template <typename Parser>
CLI::Validator MakeValidator(Parser parse) {
  const auto get_error = [parse](const std::string& text) {
    const auto value = parse(text);
    return value ? std::string() : value.error().message;
  };
  return {get_error, ""};
}

// Adds the positional argument DATASET. A trailing slash, as shell completion adds, is dropped.
CLI::Option* AddDatasetArgument(CLI::App& command, std::string& dataset, std::string description);

// Adds --pin, the `pin` of RunWithVersion.
CLI::Option* AddPinOption(CLI::App& command, std::string& pin);

// Returns whether a client command has received SIGINT, SIGTERM or SIGHUP.
bool IsInterrupted();

// Lets the client's calls run for `delay` despite an interruption, so that a command can clean up.
void DeferCancellation(Duration delay);

// The error of a command that stops waiting for its commit to `dataset`.
std::unexpected<Error> MakeInterruptedCommitError(std::string_view dataset);

// Precedes a command's only commit. A repeated signal then ends the process with that error.
void MarkCommitStarted(std::string_view dataset, bool is_json);

struct CommandContext {
  Client client;  // Its blocking calls fail with kCancelled once IsInterrupted().
  bool is_json = false;
};

// Adds a subcommand that has --config and --json, and runs `action` with a client of that cluster.
CLI::App& AddClientCommand(CLI::App& parent, std::string name, std::string description,
                           std::function<Status(const CommandContext&)> action,
                           ClientOptions options = {});

// Adds a repeatable option of comma-separated `items`. Unlike CLI11's delimiter, which drops an
// empty item, it refuses one.
CLI::Option* AddListOption(CLI::App& command, const std::string& name,
                           std::vector<std::string>& items, std::string description);

// Resolves "DATASET[@VERSION]". A key is an error, since the command applies to the whole version.
Result<DatasetPath> ResolveVersionArgument(const Client& client, std::string_view text);
// The same, but leaves a draft name to the request that uses the version.
Result<DatasetPath> ParseVersionArgument(std::string_view text);

struct VersionContext : CommandContext {
  Version version;
  std::string key;  // Empty if the argument has none.
};

using VersionAction = std::function<Status(const VersionContext&)>;

// Pins the version of `path`, a "DATASET[@VERSION][/KEY]", while `action` runs. A non-empty `pin`
// selects the version of that existing named pin.
Status RunWithVersion(const CommandContext& context, const std::string& path,
                      const std::string& pin, const VersionAction& action);

// Like AddClientCommand, with the arguments of RunWithVersion.
CLI::App& AddVersionCommand(CLI::App& parent, std::string name, std::string description,
                            VersionAction action, ClientOptions options = {});

}  // namespace tidepool
