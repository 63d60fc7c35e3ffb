#include "cli/command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/range_argument.h"
#include "cli/read_pipeline.h"

namespace tidepool {
namespace {

Status RunCat(const VersionContext& context, const std::string& range_text) {
  if (context.key.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "cat requires a key: DATASET[@VERSION]/KEY");
  }
  ReadPipeline pipeline(context.version, [](const RangePiece& piece) -> Status {
    if (IsInterrupted()) return MakeError(ErrorCode::kCancelled, "interrupted");
    return piece.status.and_then([&] { return WriteOutput(AsString(piece.bytes.span())); });
  });
  return context.version.Stat(context.key)
      .and_then(
          [&](const ObjectInfo& object) { return ResolveRangeArgument(range_text, object.size); })
      .and_then([&](ObjectRange range) { return pipeline.Add(context.key, range); })
      .and_then([&] { return pipeline.Flush(); });
}

}  // namespace

void AddCatCommand(CLI::App& app) {
  auto range = std::make_shared<std::string>();
  CLI::App& cat =
      AddVersionCommand(app, "cat", "Write an object to standard output",
                        [range](const VersionContext& context) { return RunCat(context, *range); });
  cat.group(kDataGroup)->footer("Example:\n  tidepool cat tokens@3/shard-00017.bin --range 0-1023");
  cat.add_option("--range", *range, kRangeHelp)->type_name("A-B");
}

}  // namespace tidepool
