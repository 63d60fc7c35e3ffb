#include "cli/command.h"

#include <sysexits.h>
#include <unistd.h>

#include <CLI/impl/App_inl.hpp>
#include <CLI/impl/Argv_inl.hpp>
#include <CLI/impl/Config_inl.hpp>
#include <CLI/impl/Encoding_inl.hpp>
#include <CLI/impl/ExtraValidators_inl.hpp>
#include <CLI/impl/Formatter_inl.hpp>
#include <CLI/impl/Option_inl.hpp>
#include <CLI/impl/Split_inl.hpp>
#include <CLI/impl/StringTools_inl.hpp>
#include <CLI/impl/TypeTools_inl.hpp>
#include <CLI/impl/Validators_inl.hpp>
#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <ranges>
#include <span>

#include "cli/json.h"
#include "cli/output.h"

namespace tidepool {
namespace {

constexpr std::chrono::seconds kConnectTimeout{5};

std::atomic<bool> is_interrupted = false;
std::atomic<uint32_t> received_signal_mask = 0;
// Set once a commit may be under way.
std::atomic<const std::string*> unknown_outcome_message = nullptr;
// Whichever comes first prints the process's error, so that stderr has one JSON document.
enum class ErrorReporter : uint8_t { kNone, kCommand, kSignalHandler };
std::atomic<ErrorReporter> error_reporter = ErrorReporter::kNone;
std::atomic<TimePoint> cancellation_time = TimePoint::min();

bool ShouldCancelCalls() {
  return is_interrupted && TimePoint::clock::now() >= cancellation_time.load();
}

// docs/cli.md lists these codes.
int GetExitCode(const Error& error) {
  if (error.IsRetryable()) return EX_TEMPFAIL;
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kOutOfRange:
      return 2;
    case ErrorCode::kNotFound:
      return 3;
    case ErrorCode::kPermissionDenied:
      return 4;
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kConflict:
      return 5;
    case ErrorCode::kChecksumMismatch:
    case ErrorCode::kMalformedData:
      return 6;
    case ErrorCode::kCancelled:
      return 128 + (IsInterrupted() ? SIGINT : SIGPIPE);
    default:
      return 1;
  }
}

std::string FormatErrorLine(const Error& error, bool is_json) {
  return (is_json ? FormatJson({{"error", error}}) : "tidepool: " + EscapeLines(error.message)) +
         '\n';
}

// Prints `error` and returns its exit code.
int ReportError(const Error& error, bool is_json) {
  const int exit_code = GetExitCode(error);
  if (exit_code == 128 + SIGPIPE) return exit_code;
  if (error_reporter.exchange(ErrorReporter::kCommand) == ErrorReporter::kSignalHandler) {
    while (true) pause();  // The handler ends the process.
  }
  std::cerr << FormatErrorLine(error, is_json);
  return exit_code;
}

// Ends the output of a command whose action has succeeded. The exit code of a commit states its
// outcome, which an output error does not change.
Status FinishOutput(bool is_json) {
  const Status status = FlushOutput();
  if (status || unknown_outcome_message == nullptr) return status;
  ReportError({ErrorCode::kIoError,
               "the commit has succeeded, but its result could not be written to standard output: "
               "see `tidepool ls DATASET --versions`"},
              is_json);
  return {};
}

// The first signal cancels the command, and its repetition terminates the process.
void HandleInterrupt(int signal_number) {
  is_interrupted = true;
  const uint32_t signal_bit = 1U << signal_number;
  if ((received_signal_mask.fetch_or(signal_bit) & signal_bit) == 0) return;
  // A shell reports a death by SIGINT as 130, which means that nothing was published.
  if (const std::string* message = unknown_outcome_message) {
    ErrorReporter expected = ErrorReporter::kNone;
    if (!error_reporter.compare_exchange_strong(expected, ErrorReporter::kSignalHandler)) return;
    std::ignore = write(STDERR_FILENO, message->data(), message->size());
    _exit(EX_TEMPFAIL);
  }
  std::ignore = std::signal(signal_number, SIG_DFL);
  std::ignore = std::raise(signal_number);
}

void InstallInterruptHandler() {
  struct sigaction action{};
  action.sa_handler = HandleInterrupt;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
  struct sigaction inherited{};
  sigaction(SIGHUP, nullptr, &inherited);
  if (inherited.sa_handler != SIG_IGN) sigaction(SIGHUP, &action, nullptr);  // `nohup` ignores it.
}

// CLI11 would read a zero-padded number, such as a shard index from `seq -w`, as octal.
void ParseIntegersAsDecimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (!type_name.starts_with("UINT") && !type_name.starts_with("INT")) continue;
    option->transform([](const std::string& text) {
      return text.substr(
          std::min(text.find_first_not_of('0'), std::max<size_t>(text.size(), 1) - 1));
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) ParseIntegersAsDecimal(*subcommand);
}

// An unset shell variable must select neither a default nor everything.
void RefuseEmptyValues(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // The last transform runs before all other validators. CLI11 omits it for a flag.
    option->transform([](const std::string& text) {
      if (text.empty()) throw CLI::ValidationError("the value is empty");
      return text;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) RefuseEmptyValues(*subcommand);
}

// CLI11 would ignore an empty environment variable.
void RefuseEmptyVariables(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    const char* value = std::getenv(option->get_envname().c_str());
    if (option->empty() && value != nullptr && *value == '\0')
      throw CLI::ValidationError(option->get_envname(), "the value is empty");
  }
}

// Returns the arguments in reverse, as CLI11 expects. It would take the value of "--NAME=" from the
// next argument, so an empty one is inserted.
std::vector<std::string> PrepareArguments(std::span<char*> argv) {
  std::vector<std::string> arguments;
  bool is_positional = false;
  for (const std::string_view argument : argv | std::views::drop(1)) {
    arguments.emplace_back(argument);
    is_positional = is_positional || argument == "--";
    if (!is_positional && argument.starts_with("--") && argument.find('=') == argument.size() - 1)
      arguments.emplace_back();
  }
  std::ranges::reverse(arguments);
  return arguments;
}

// Gives `command` the options that precede its name.
void InheritGlobalOptions(CLI::App& command) {
  const CLI::App* root = &command;
  while (root->get_parent() != nullptr) root = root->get_parent();
  for (const std::string name : {"--config", "--json"}) {
    const CLI::results_t& values = root->get_option(name)->results();
    if (values.empty()) continue;
    CLI::Option* option = command.get_option_no_throw(name);
    if (option == nullptr)
      throw CLI::ValidationError(command.get_name() + " has no option " + name);
    option->add_result(values);
  }
}

}  // namespace

int RunCommandLine(CLI::App& app, int argc, char** argv) {
  app.add_option("-c,--config", "The same as after the command")->type_name("FILE");
  app.add_flag("--json", "The same as after the command");
  ParseIntegersAsDecimal(app);
  RefuseEmptyValues(app);
  try {
    app.parse(PrepareArguments({argv, argv + argc}));
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    const bool is_json = std::ranges::contains(argv, argv + argc, std::string_view("--json"));
    if (is_json && error.get_exit_code() != 0) {
      return ReportError({ErrorCode::kInvalidArgument, error.what()}, is_json);
    }
    return app.exit(error) == 0 ? 0 : GetExitCode({ErrorCode::kInvalidArgument});
  }
  if (!app.get_subcommands().empty()) return 0;
  std::cerr << app.help();
  return GetExitCode({ErrorCode::kInvalidArgument});
}

void SetAction(CLI::App& command, std::function<Status()> action) {
  command.preparse_callback([&command](size_t) { InheritGlobalOptions(command); });
  command.callback([&command, action = std::move(action)] {
    RefuseEmptyVariables(command);
    const CLI::Option* json_flag = command.get_option_no_throw("--json");
    const bool is_json = json_flag != nullptr && *json_flag;
    Status status;
    try {
      status = action().and_then(std::bind_front(FinishOutput, is_json));
    } catch (const std::filesystem::filesystem_error& error) {
      status = MakeSystemError(error.code().value(), error.path1().string());
    } catch (const std::system_error& error) {
      status = MakeSystemError(error.code().value(), "cannot run " + command.get_name());
    }
    if (status) return;
    throw CLI::RuntimeError(ReportError(status.error(), is_json));
  });
}

void AddJsonFlag(CLI::App& command, bool& is_json) {
  command.add_flag("--json", is_json, "Print the result, or the error, as JSON");
}

void AddClientConfigOption(CLI::App& command, std::filesystem::path& path) {
  command
      .add_option("-c,--config", path,
                  "The client.toml (default: $TIDEPOOL_CONFIG, or the cluster of 'tidepool up')")
      ->type_name("FILE");
}

CLI::Option* AddDatasetArgument(CLI::App& command, std::string& dataset, std::string description) {
  return command.add_option("DATASET", dataset, std::move(description))
      ->transform([](std::string name) { return name.erase(name.find_last_not_of('/') + 1); })
      ->check(MakeValidator(ValidateDatasetName));
}

CLI::Option* AddPinOption(CLI::App& command, std::string& pin) {
  return command.add_option("--pin", pin, "Use the version of this named pin")->type_name("NAME");
}

bool IsInterrupted() { return is_interrupted; }

void DeferCancellation(Duration delay) { cancellation_time = TimePoint::clock::now() + delay; }

std::unexpected<Error> MakeInterruptedCommitError(std::string_view dataset) {
  return MakeError(ErrorCode::kUnavailable,
                   "the interrupted commit may still take effect: see `tidepool ls {} --versions`",
                   dataset);
}

void MarkCommitStarted(std::string_view dataset, bool is_json) {
  // It is never freed, because a signal can arrive while the process exits.
  unknown_outcome_message =
      new std::string(FormatErrorLine(MakeInterruptedCommitError(dataset).error(), is_json));
}

CLI::Option* AddListOption(CLI::App& command, const std::string& name,
                           std::vector<std::string>& items, std::string description) {
  const auto split_values = [name, &items](const std::vector<std::string>& values) {
    items.clear();
    for (const std::string& value : values) {
      for (const auto item : value | std::views::split(',')) {
        if (item.empty())
          throw CLI::ValidationError(name, std::format("{:?} has an empty item", value));
        items.emplace_back(std::from_range, item);
      }
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, split_values,
                                                               std::move(description));
}

CLI::App& AddClientCommand(CLI::App& parent, std::string name, std::string description,
                           std::function<Status(const CommandContext&)> action,
                           ClientOptions options) {
  struct Arguments {
    ClientOptions options;
    bool is_json = false;
  };
  options.is_interrupted = [is_call_interrupted = std::move(options.is_interrupted)] {
    return ShouldCancelCalls() || (is_call_interrupted && is_call_interrupted());
  };
  options.connect_timeout = kConnectTimeout;
  auto arguments = std::make_shared<Arguments>(std::move(options));
  CLI::App& command = *parent.add_subcommand(std::move(name), std::move(description));
  AddClientConfigOption(command, arguments->options.config_path);
  AddJsonFlag(command, arguments->is_json);
  SetAction(command, [arguments, action = std::move(action)] {
    InstallInterruptHandler();
    return Client::Connect(arguments->options).and_then([&](const Client& client) {
      return action({client, arguments->is_json});
    });
  });
  return command;
}

Result<DatasetPath> ResolveVersionArgument(const Client& client, std::string_view text) {
  return ParseVersionArgument(text).and_then(
      [&](const DatasetPath&) { return client.ResolvePath(text); });
}

Result<DatasetPath> ParseVersionArgument(std::string_view text) {
  Result<DatasetPath> path = ParseUnresolvedPath(text);
  if (!path || path->key.empty()) return path;
  return MakeError(ErrorCode::kInvalidArgument,
                   "{:?} names a key, but this command applies to a whole version", text);
}

Status RunWithVersion(const CommandContext& context, const std::string& path,
                      const std::string& pin, const VersionAction& action) {
  const Result<DatasetPath> parts = ParseUnresolvedPath(path);
  if (!parts) return std::unexpected(parts.error());
  const OpenOptions options{
      .version = parts->version, .pin = pin, .draft = parts->draft, .creates_pin = false};
  return context.client.Open(parts->dataset, options).and_then([&](const Version& version) {
    return action({context, version, parts->key});
  });
}

CLI::App& AddVersionCommand(CLI::App& parent, std::string name, std::string description,
                            VersionAction action, ClientOptions options) {
  auto path = std::make_shared<std::string>();
  auto pin = std::make_shared<std::string>();
  CLI::App& command = AddClientCommand(
      parent, std::move(name), std::move(description),
      [path, pin, action = std::move(action)](const CommandContext& context) {
        return RunWithVersion(context, *path, *pin, action);
      },
      std::move(options));
  command
      .add_option("PATH", *path,
                  "DATASET[@VERSION][/KEY]; VERSION is a number, a draft name or 'latest'")
      ->required();
  AddPinOption(command, *pin);
  return command;
}

}  // namespace tidepool
