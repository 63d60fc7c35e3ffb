#include "cli/commands.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "cli/selection_command.h"
#include "client/read/object_verifier.h"

namespace tidepool {
namespace {

Status RunVerify(const VersionContext& context, KeyShard shard) {
  const Result<ObjectSelection> resolved = ObjectSelection::Resolve(context.version, context.key);
  if (!resolved && !IsDamage(resolved.error())) return DiscardValue(resolved);
  const ObjectSelection selection =
      resolved.value_or(ObjectSelection::SelectPrefix(context.version, context.key));
  const Result<Progress> totals = selection.CountTotals();
  // Unlike a listing, the verification continues after a damaged manifest page.
  if (!totals && !IsDamage(totals.error())) return std::unexpected(totals.error());
  const bool has_totals = totals && shard.count == 1;
  Progress shown_totals = has_totals ? *totals : Progress();
  std::optional<ProgressBar> bar("Verifying");
  const auto show_progress = [&](Progress progress) {
    if (!has_totals) shown_totals = progress;
    progress.total_object_count = shown_totals.total_object_count;
    progress.total_byte_count = shown_totals.total_byte_count;
    bar->Update(progress);
  };
  const Result<DamageReport> report =
      context.version.Verify(selection.prefix(), show_progress,
                             selection.object() ? KeyMatch::kExact : KeyMatch::kPrefix, shard);
  bar.reset();
  if (!report) return std::unexpected(report.error());

  const uint64_t damaged_count = report->damaged_count;
  // The key selects nothing, or may be an object of a damaged page that precedes the prefix.
  if (!resolved && damaged_count == 0) return DiscardValue(resolved);
  OutputJson damaged_objects = OutputJson::array();
  std::string damage_report;
  for (const auto& [key, error] : report->errors) {
    damaged_objects.push_back({{"key", key}, {"error", error}});
    damage_report += std::format("\n{:?}: {}", key, EscapeText(error.message));
  }
  PrintSummary(context, "Checked", shown_totals,
               damaged_count == 0 ? ": every checksum matches" : ":" + damage_report,
               {{"damaged_count", damaged_count}, {"damaged_objects", damaged_objects}});
  if (damaged_count == 0) return {};
  return MakeError(ErrorCode::kChecksumMismatch, "checksum verification failed for {}",
                   FormatCount(damaged_count, "object"));
}

}  // namespace

void AddVerifyCommand(CLI::App& app) {
  auto shard = std::make_shared<KeyShard>();
  CLI::App& command = AddVersionCommand(
      app, "verify", "Check objects in the source tier against their checksums",
      [shard](const VersionContext& context) { return RunVerify(context, *shard); },
      {.bypasses_caches = true});
  CLI::Option* shard_count = command.add_option(
      "--shard-count", shard->count, "Split the keys into this many ranges of similar size");
  shard_count->needs(
      command.add_option("--shard-index", shard->index, "This process's range, from 0")
          ->needs(shard_count));
  command.group(kDataGroup)
      ->footer(
          "Examples:\n  tidepool verify tokens@3\n"
          "  tidepool verify tokens@3 --shard-count 16 --shard-index \"$HOST_INDEX\"");
}

}  // namespace tidepool
