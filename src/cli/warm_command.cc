#include <iostream>
#include <optional>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/progress_bar.h"
#include "cli/selection_command.h"

namespace tidepool {
namespace {

void WarnAboutUncachedBytes(const Client& client, uint64_t total_bytes, uint64_t cached_bytes) {
  uint64_t capacity = 0;
  for (const NodeInfo& node : client.GetClusterStatus().value_or(ClusterStatus()).nodes) {
    capacity += node.is_alive ? node.capacity_bytes : 0;
  }
  std::cerr << std::format(
      "tidepool: warning: {} are not cached: {}\n", FormatSize(total_bytes - cached_bytes),
      total_bytes > capacity ? "the caches hold at most " + FormatSize(capacity)
                             : "a node is full or does not answer");
}

Status RunWarm(const VersionContext& context, const ObjectSelection& selection, bool only_checks) {
  const KeyMatch match = selection.object() ? KeyMatch::kExact : KeyMatch::kPrefix;
  std::optional<ProgressBar> bar;
  Progress totals;
  const auto show_progress = [&](const Progress& progress) {
    totals = progress;
    if (bar) bar->Update(progress);
  };
  if (!only_checks) {
    bar.emplace("Warming");
    if (Status status = context.version.Warm(selection.prefix(), show_progress, match); !status)
      return status;
  }
  // A separate pass, because later chunks may evict earlier ones.
  bar.emplace("Checking");
  const auto cached_bytes =
      context.version.CountCachedBytes(selection.prefix(), show_progress, match);
  bar.reset();
  if (!cached_bytes) return std::unexpected(cached_bytes.error());
  PrintSummary(context, only_checks ? "Checked" : "Warmed", totals,
               std::format(": {} cached", FormatSize(*cached_bytes)),
               {{"cached_bytes", *cached_bytes}});
  if (!only_checks && *cached_bytes < totals.total_byte_count) {
    WarnAboutUncachedBytes(context.client, totals.total_byte_count, *cached_bytes);
  }
  return {};
}

}  // namespace

void AddWarmCommand(CLI::App& app) {
  auto only_checks = std::make_shared<bool>();
  CLI::App& warm = AddSelectionCommand(
      app, "warm", "Load objects into the cluster's caches",
      [only_checks](const VersionContext& context, const ObjectSelection& selection) {
        return RunWarm(context, selection, *only_checks);
      });
  warm.add_flag("--check", *only_checks, "Only report how many bytes are cached");
  warm.footer("Example:\n  tidepool warm tokens@3/validation/");
}

}  // namespace tidepool
