#include "cli/commands.h"
#include "cli/output.h"
#include "cli/selection_command.h"

namespace tidepool {
namespace {

Status RunVerify(const VersionContext& context, const ObjectSelection& selection) {
  constexpr size_t kMaxListedObjectCount = 1000;
  OutputJson damaged_objects = OutputJson::array();
  std::string damage_report;
  uint64_t damaged_count = 0;
  std::string last_damaged_key;
  const auto record_damage = [&](const RangePiece& piece) -> Status {
    if (piece.status || piece.key == last_damaged_key) return {};
    const Error& error = piece.status.error();
    if (error.IsRetryable() || error.code == ErrorCode::kCancelled) return piece.status;
    last_damaged_key = piece.key;
    if (++damaged_count <= kMaxListedObjectCount) {
      damaged_objects.push_back({{"key", piece.key}, {"error", error}});
      damage_report += std::format("\n{:?}: {}", piece.key, EscapeText(error.message));
    }
    return {};
  };
  const Result<Progress> totals =
      ReadSelection(context.version, selection, "Verifying", record_damage);
  if (!totals) return std::unexpected(totals.error());
  PrintSummary(context, "Checked", *totals,
               damaged_count == 0 ? ": every checksum matches" : ":" + damage_report,
               {{"damaged_count", damaged_count}, {"damaged_objects", damaged_objects}});
  if (damaged_count == 0) return {};
  return MakeError(ErrorCode::kChecksumMismatch, "checksum verification failed for {}",
                   FormatCount(damaged_count, "object"));
}

}  // namespace

void AddVerifyCommand(CLI::App& app) {
  AddSelectionCommand(app, "verify", "Check objects in the source tier against their checksums",
                      RunVerify, {.bypasses_caches = true})
      .footer("Example:\n  tidepool verify tokens@3");
}

}  // namespace tidepool
