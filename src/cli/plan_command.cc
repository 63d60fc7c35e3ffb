#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/object_selection.h"
#include "cli/output.h"
#include "cli/range_argument.h"

namespace tidepool {
namespace {

// Returns "KEY 0-1023: local host-0 -> peer host-2 -> source (BLOB at offset 0)".
std::string FormatPlannedRange(const std::string& key, const PlannedRange& range) {
  std::string hops;
  for (const PlannedHop& hop : range.hops) {
    hops += (hops.empty() ? "" : " -> ") + hop.tier + (hop.node.empty() ? "" : " " + hop.node);
  }
  return std::format("{} {}-{}: {} ({} at offset {})\n", EscapeText(key), range.offset,
                     range.offset + range.length - 1, EscapeText(hops), EscapeText(range.blob),
                     range.blob_offset);
}

OutputJson DescribePlannedRange(const std::string& key, const PlannedRange& range) {
  return {{"key", key},         {"offset", range.offset},           {"length", range.length},
          {"blob", range.blob}, {"blob_offset", range.blob_offset}, {"hops", range.hops}};
}

Status RunPlan(const VersionContext& context, const std::string& range_text) {
  JsonArrayPrinter printer;
  const auto print_plan = [&](const ObjectInfo& object) -> Status {
    const auto plan =
        ResolveRangeArgument(range_text, object.size).and_then([&](ObjectRange range) {
          return context.version.Plan(object.key, range.offset, range.length);
        });
    if (!plan) return AddContext(plan.error(), object.key);
    for (const PlannedRange& range : *plan) {
      Status printed = context.is_json ? printer.Add(DescribePlannedRange(object.key, range))
                                       : WriteOutput(FormatPlannedRange(object.key, range));
      if (!printed) return printed;
    }
    return {};
  };
  return ObjectSelection::Resolve(context.version, context.key)
      .and_then(
          [&](const ObjectSelection& selection) { return selection.ForEachObject(print_plan); })
      .and_then([&] { return context.is_json ? printer.Finish() : Status(); });
}

}  // namespace

void AddPlanCommand(CLI::App& app) {
  auto range = std::make_shared<std::string>();
  CLI::App& command = AddVersionCommand(
      app, "plan", "Show the hops that a read of each range takes",
      [range](const VersionContext& context) { return RunPlan(context, *range); });
  command.add_option("--range", *range, kRangeHelp)->type_name("A-B");
  command.group(kDataGroup)
      ->footer("Example:\n  tidepool plan tokens/shard-00017.bin --range 0-4095");
}

}  // namespace tidepool
