#include "base/units.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/object_selection.h"
#include "cli/output.h"
#include "cli/snapshot_table.h"

namespace tidepool {
namespace {

struct ListArguments {
  std::string path;
  std::string pin;
  std::string delimiter;
  bool lists_versions = false;
  bool lists_snapshots = false;
};

Status ListDatasets(const CommandContext& context) {
  return context.client.ListDatasets().transform([&](const std::vector<DatasetInfo>& datasets) {
    if (context.is_json) return PrintJson(datasets);
    Table table = {{"DATASET", "LATEST", "VERSIONS", "RETENTION"}};
    for (const DatasetInfo& dataset : datasets) {
      table.push_back({dataset.name,
                       dataset.latest_version == 0 ? "" : std::to_string(dataset.latest_version),
                       std::to_string(dataset.version_count),
                       dataset.retain_count == 0 ? "all" : std::to_string(dataset.retain_count)});
    }
    PrintTable(table);
    AppendSnapshotTable(context.client.ListSnapshots().value_or({}));
  });
}

// An empty `path` selects every dataset.
Status ListSnapshots(const CommandContext& context, const std::string& path) {
  const Result<DatasetPath> parts = path.empty() ? DatasetPath() : context.client.ResolvePath(path);
  if (!parts) return std::unexpected(parts.error());
  return context.client.ListSnapshots().transform([&](std::vector<SnapshotInfo> snapshots) {
    std::erase_if(snapshots, [&](const SnapshotInfo& snapshot) {
      return !path.empty() && snapshot.dataset != parts->dataset;
    });
    return context.is_json ? PrintJson(snapshots) : PrintSnapshotTable(snapshots);
  });
}

Status ListVersions(const CommandContext& context, const std::string& path) {
  return context.client.ResolvePath(path)
      .and_then(
          [&](const DatasetPath& parts) { return context.client.ListVersions(parts.dataset); })
      .transform([&](const std::vector<VersionInfo>& versions) {
        if (context.is_json) return PrintJson(versions);
        Table table = {{"VERSION", "OBJECTS", "SIZE", "PUBLISHED", "DRAFT"}};
        for (const VersionInfo& version : versions) {
          table.push_back({FormatVersion(version), std::to_string(version.object_count),
                           FormatSize(version.total_bytes), FormatTimestamp(version.published_at),
                           version.draft + (version.is_partial ? " (partial)" : "")});
        }
        PrintTable(table);
      });
}

Status ListObjects(const VersionContext& context, const std::string& delimiter) {
  JsonArrayPrinter printer;
  bool is_empty = true;
  const auto print_page = [&](const ListPage& page) {
    is_empty = is_empty && page.objects.empty() && page.common_prefixes.empty();
    if (context.is_json) {
      for (const std::string& prefix : page.common_prefixes)
        (void)printer.Add(MakeKeyJson("prefix", prefix));
      for (const ObjectInfo& object : page.objects) (void)printer.Add(object);
    } else {
      for (const std::string& prefix : page.common_prefixes)
        PrintLine("{:>13}  {}", "-", EscapeText(prefix));
      for (const ObjectInfo& object : page.objects)
        PrintLine("{:>13}  {}", object.size, EscapeText(object.key));
    }
    return FlushOutput();
  };
  Status listed =
      ForEachPage(context.version, {.prefix = context.key, .delimiter = delimiter}, print_page);
  if (!listed) return listed;
  if (is_empty && !context.key.empty()) {
    return MakeError(ErrorCode::kNotFound, "{} has no key that starts with {:?}",
                     FormatVersion(context.version.GetInfo()), context.key);
  }
  return context.is_json ? printer.Finish() : Status();
}

Status RunList(const CommandContext& context, const ListArguments& arguments) {
  if (arguments.lists_snapshots) return ListSnapshots(context, arguments.path);
  if (arguments.path.empty()) return ListDatasets(context);
  if (arguments.lists_versions) return ListVersions(context, arguments.path);
  return RunWithVersion(context, arguments.path, arguments.pin,
                        std::bind_back(ListObjects, arguments.delimiter));
}

}  // namespace

void AddListCommand(CLI::App& app) {
  auto arguments = std::make_shared<ListArguments>();
  CLI::App& command = AddClientCommand(
      app, "ls", "List datasets, versions or objects",
      [arguments](const CommandContext& context) { return RunList(context, *arguments); });
  CLI::Option* path = command.add_option("PATH", arguments->path, "DATASET[@VERSION][/KEY_PREFIX]");
  command.add_flag("--versions", arguments->lists_versions, "List the dataset's versions")
      ->needs(path);
  command
      .add_flag("--snapshots", arguments->lists_snapshots,
                "List the newest snapshot of each job, or of the dataset's")
      ->excludes("--versions");
  command
      .add_option("--delimiter", arguments->delimiter,
                  "Group keys by this text; '/' lists one directory level")
      ->needs(path);
  AddPinOption(command, arguments->pin)->needs(path);
  command.group(kDataGroup)
      ->footer(
          "Examples:\n"
          "  tidepool ls                     Every dataset\n"
          "  tidepool ls tokens --versions   The versions of one dataset\n"
          "  tidepool ls tokens@3/train/     The size and key of each object with a prefix");
}

}  // namespace tidepool
