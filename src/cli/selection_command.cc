#include "cli/selection_command.h"

#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/progress_bar.h"

namespace tidepool {

CLI::App& AddSelectionCommand(CLI::App& app, std::string name, std::string description,
                              SelectionAction action, ClientOptions options) {
  const auto run = [action = std::move(action)](const VersionContext& context) {
    return ObjectSelection::Resolve(context.version, context.key)
        .and_then(std::bind_front(action, context));
  };
  return *AddVersionCommand(app, std::move(name), std::move(description), run, std::move(options))
              .group(kDataGroup);
}

Result<Progress> ReadSelection(const Version& version, const ObjectSelection& selection,
                               std::string label, const ReadPipeline::Consumer& consume,
                               DamageReport& damage) {
  DamageReport uncounted;
  Result<Progress> progress = selection.CountTotals(&uncounted);
  if (!progress) return progress;
  ProgressBar bar(std::move(label));
  ReadPipeline pipeline(version, [&](const RangePiece& piece) -> Status {
    // Local hits never block, so the client does not poll for the interruption.
    if (IsInterrupted()) return MakeError(ErrorCode::kCancelled, "interrupted");
    progress->byte_count += piece.bytes.size();
    progress->object_count += piece.is_last ? 1 : 0;
    bar.Update(*progress);
    return consume(piece);
  });
  return selection
      .ForEachObject(
          [&](const ObjectInfo& object) { return pipeline.Add(object.key, {0, object.size}); },
          &damage)
      .and_then([&] { return pipeline.Flush(); })
      .and_then([&] { return progress; });
}

void PrintSummary(const VersionContext& context, std::string_view verb, const Progress& totals,
                  std::string_view suffix, const OutputJson& extra_fields) {
  const VersionInfo& version = context.version.GetInfo();
  OutputJson summary = {{"dataset", version.dataset},
                        {"version", version.number},
                        {"object_count", totals.total_object_count},
                        {"total_bytes", totals.total_byte_count}};
  summary.update(extra_fields);
  PrintResult(
      context.is_json, summary,
      std::format("{} {} ({}) of {}{}", verb, FormatCount(totals.total_object_count, "object"),
                  FormatSize(totals.total_byte_count), FormatVersion(version), suffix));
}

}  // namespace tidepool
