#include <charconv>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"

namespace tidepool {
namespace {

Status RunDelete(const CommandContext& context, const std::string& text) {
  const Result<DatasetPath> path = ParseVersionArgument(text).and_then(
      [&](const DatasetPath&) { return context.client.ResolveUniquePath(text); });
  if (!path) return std::unexpected(path.error());
  if (path->version == kLatestVersion) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "delete requires a version number, such as {0}@1; see 'tidepool ls {0} --versions'",
        path->dataset);
  }
  return context.client.DeleteVersion(path->dataset, path->version).transform([&] {
    PrintResult(context.is_json, {{"dataset", path->dataset}, {"version", path->version}},
                std::format("Deleted {}@{}", path->dataset, path->version));
  });
}

// Returns the count that Client::SetRetention takes.
Result<uint64_t> ParseRetainCount(const std::string& text) {
  if (text == "all") return 0;
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (count > 0 && end == text.data() + text.size()) return count;
  return MakeError(ErrorCode::kInvalidArgument,
                   "--keep is {:?}, expected a positive number or \"all\"", text);
}

Status RunRetention(const CommandContext& context, const std::string& dataset,
                    const std::string& keep) {
  const Result<uint64_t> count = ParseRetainCount(keep);
  if (!count) return std::unexpected(count.error());
  return context.client.SetRetention(dataset, *count).transform([&] {
    PrintResult(context.is_json, {{"dataset", dataset}, {"retain_count", *count}},
                std::format("{} keeps {}", dataset,
                            *count == 0 ? "every version"
                                        : "its newest " + FormatCount(*count, "version")));
  });
}

Status RunMarkComplete(const CommandContext& context, const std::string& dataset) {
  MarkCommitStarted(dataset, context.is_json);
  const Result<VersionInfo> committed = context.client.MarkComplete(dataset);
  if (GetErrorCode(committed) == ErrorCode::kCancelled) return MakeInterruptedCommitError(dataset);
  return committed.transform([&](const VersionInfo& version) {
    PrintResult(context.is_json, version, std::format("{} is complete", FormatVersion(version)));
  });
}

Status RunRecover(const CommandContext& context, bool accepts_loss) {
  return context.client.Recover(accepts_loss).transform([&](const RecoveryReport& report) {
    PrintResult(context.is_json,
                {{"dataset_count", report.dataset_count},
                 {"version_count", report.version_count},
                 {"named_pin_count", report.named_pin_count},
                 {"reset_retention_datasets", report.reset_retention_datasets}},
                std::format("Recovered {}, {} and {}", FormatCount(report.dataset_count, "dataset"),
                            FormatCount(report.version_count, "version"),
                            FormatCount(report.named_pin_count, "named pin")));
    if (context.is_json) return;
    for (const std::string& dataset : report.reset_retention_datasets) {
      PrintLine(
          "{0} now keeps all versions, because its retention is uncertain: run 'tidepool retention "
          "{0} --keep N'",
          dataset);
    }
  });
}

void AddDeleteCommand(CLI::App& app) {
  auto path = std::make_shared<std::string>();
  CLI::App& command =
      AddClientCommand(app, "delete", "Delete a version",
                       [path](const CommandContext& context) { return RunDelete(context, *path); });
  command.add_option("VERSION", *path, "DATASET@NUMBER")->required();
  command.group(kVersionGroup)
      ->footer(
          "Pinned readers continue. Garbage collection frees the bytes after their last pin.\n\n"
          "Example:\n  tidepool delete tokens@3");
}

void AddRetentionCommand(CLI::App& app) {
  auto dataset = std::make_shared<std::string>();
  auto keep = std::make_shared<std::string>();
  CLI::App& command =
      AddClientCommand(app, "retention", "Keep only the newest versions of a dataset",
                       [dataset, keep](const CommandContext& context) {
                         return RunRetention(context, *dataset, *keep);
                       });
  AddDatasetArgument(command, *dataset, "The dataset's name")->required();
  command.add_option("--keep", *keep, "The number of versions to keep, or 'all'")
      ->type_name("COUNT")
      ->required();
  command.group(kVersionGroup)
      ->footer(
          "Older versions are deleted now, and after every later publish. Those that fsspec wrote\n"
          "file by file stay until COUNT complete versions follow; see 'tidepool "
          "mark-complete'.\n\n"
          "Example:\n  tidepool retention model --keep 3");
}

void AddMarkCompleteCommand(CLI::App& app) {
  auto dataset = std::make_shared<std::string>();
  CLI::App& command = AddClientCommand(
      app, "mark-complete", "Declare the latest version a finished save, for retention",
      [dataset](const CommandContext& context) { return RunMarkComplete(context, *dataset); });
  AddDatasetArgument(command, *dataset, "The dataset's name")->required();
  command.group(kVersionGroup)
      ->footer(
          "If the latest version is partial, this publishes its objects as a complete one, and\n"
          "retention may delete the earlier versions. Do not run it during a save or after a\n"
          "failed one.\n\n"
          "Example:\n  tidepool mark-complete arrays");
}

void AddRecoverCommand(CLI::App& app) {
  auto accepts_loss = std::make_shared<bool>();
  CLI::App& command = AddClientCommand(
      app, "recover", "Rebuild the catalog from the source tier",
      [accepts_loss](const CommandContext& context) { return RunRecover(context, *accepts_loss); });
  command.add_flag("--accept-loss", *accepts_loss, "Continue although the source lacks records");
  command.group(kVersionGroup)
      ->footer("Run it after etcd lost its data or was restored from a snapshot.");
}

}  // namespace

void AddLifecycleCommands(CLI::App& app) {
  AddDeleteCommand(app);
  AddRetentionCommand(app);
  AddMarkCompleteCommand(app);
  AddCollectionCommand(app);
  AddRecoverCommand(app);
}

}  // namespace tidepool
