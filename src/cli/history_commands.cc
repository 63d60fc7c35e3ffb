#include "base/units.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"

namespace tidepool {
namespace {

struct DiffArguments {
  std::string old_path;
  std::string new_path;
  std::string prefix;
};

Result<Version> OpenArgument(const CommandContext& context, const std::string& text) {
  return ParseVersionArgument(text).and_then([&](const DatasetPath& path) {
    return context.client.Open(path.dataset, {.version = path.version, .draft = path.draft});
  });
}

std::string_view GetChangeKind(const ObjectChange& change) {
  if (!change.old_object) return "added";
  return change.new_object ? "modified" : "removed";
}

OutputJson DescribeChange(const ObjectChange& change) {
  const auto describe = [](const std::optional<ObjectInfo>& object) {
    return object ? OutputJson(*object) : OutputJson();
  };
  return {{"key", change.key},
          {"change", GetChangeKind(change)},
          {"old", describe(change.old_object)},
          {"new", describe(change.new_object)}};
}

Status RunDiff(const CommandContext& context, const DiffArguments& arguments) {
  const Result<Version> old_version = OpenArgument(context, arguments.old_path);
  if (!old_version) return std::unexpected(old_version.error());
  const Result<Version> new_version = OpenArgument(context, arguments.new_path);
  if (!new_version) return std::unexpected(new_version.error());
  JsonArrayPrinter printer;
  for (DiffOptions options{.prefix = arguments.prefix};;) {
    const Result<DiffPage> page = old_version->Diff(*new_version, options);
    if (!page) return std::unexpected(page.error());
    for (const ObjectChange& change : page->changes) {
      if (context.is_json) {
        (void)printer.Add(DescribeChange(change));
      } else {
        PrintLine("{:<8}  {}", GetChangeKind(change), EscapeText(change.key));
      }
    }
    if (Status flushed = FlushOutput(); !flushed) return flushed;
    if (!page->next_start_after) return context.is_json ? printer.Finish() : Status();
    options.start_after = *page->next_start_after;
  }
}

void PrintUsages(bool is_json, const std::vector<VersionUsage>& usages) {
  OutputJson array = OutputJson::array();
  Table table = {{"VERSION", "SIZE", "UNIQUE", "SHARED", "CACHED", "DRAFT"}};
  for (const VersionUsage& usage : usages) {
    OutputJson& element = array.emplace_back(usage.version);
    element["unique_bytes"] = usage.unique_bytes;
    element["shared_bytes"] = usage.shared_bytes;
    element["cached_bytes"] = usage.cached_bytes;
    table.push_back({FormatVersion(usage.version), FormatSize(usage.version.total_bytes),
                     FormatSize(usage.unique_bytes), FormatSize(usage.shared_bytes),
                     FormatSize(usage.cached_bytes), usage.version.draft});
  }
  is_json ? PrintJson(array) : PrintTable(table);
}

Status RunUsage(const CommandContext& context, const std::string& text) {
  return ParseVersionArgument(text)
      .and_then([&](const DatasetPath& path) {
        return context.client.MeasureUsage(
            path.dataset, text.contains('@') ? std::optional(path.version) : std::nullopt,
            path.draft);
      })
      .transform(std::bind_front(PrintUsages, context.is_json));
}

Status RunRollback(const CommandContext& context, const std::string& text) {
  const Result<DatasetPath> path = ParseVersionArgument(text);
  if (!path) return std::unexpected(path.error());
  MarkCommitStarted(path->dataset, context.is_json);
  const Result<VersionInfo> committed = context.client.RollBack(*path);
  if (GetErrorCode(committed) == ErrorCode::kCancelled)
    return MakeInterruptedCommitError(path->dataset);
  return committed.transform([&](const VersionInfo& version) {
    PrintResult(context.is_json, version,
                std::format("Published {} with the objects of {}", FormatVersion(version),
                            FormatDatasetPath(*path)));
  });
}

}  // namespace

void AddHistoryCommands(CLI::App& app) {
  auto arguments = std::make_shared<DiffArguments>();
  CLI::App& diff = AddClientCommand(
      app, "diff", "List the objects that differ between two versions",
      [arguments](const CommandContext& context) { return RunDiff(context, *arguments); });
  diff.add_option("OLD", arguments->old_path, "DATASET[@VERSION]")->required();
  diff.add_option("NEW", arguments->new_path, "DATASET[@VERSION]")->required();
  diff.add_option("--prefix", arguments->prefix, "Compare only the keys that start with this");
  diff.group(kVersionGroup)->footer("Example:\n  tidepool diff tokens@3 tokens@latest");

  auto path = std::make_shared<std::string>();
  CLI::App& usage =
      AddClientCommand(app, "du", "Show the unique, shared and cached bytes of each version",
                       [path](const CommandContext& context) { return RunUsage(context, *path); });
  usage.add_option("PATH", *path, "DATASET, or DATASET@VERSION for one version")->required();
  usage.group(kVersionGroup)
      ->footer(
          "No other visible version references a version's unique bytes.\n\n"
          "Example:\n  tidepool du tokens");

  CLI::App& rollback = AddClientCommand(
      app, "rollback", "Publish the objects of an earlier version as the latest",
      [path](const CommandContext& context) { return RunRollback(context, *path); });
  rollback.add_option("PATH", *path, "DATASET@VERSION")->required();
  rollback.group(kVersionGroup)
      ->footer(
          "It copies no bytes and deletes no version, except through the dataset's retention.\n\n"
          "Example:\n  tidepool rollback checkpoints@step-100");
}

}  // namespace tidepool
