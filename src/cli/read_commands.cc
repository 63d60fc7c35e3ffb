#include <filesystem>
#include <iostream>
#include <optional>

#include "base/units.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/object_selection.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "cli/progress_bar.h"
#include "cli/read_pipeline.h"

namespace tidepool {
namespace {

namespace fs = std::filesystem;

// Passes each selected object to `consume`, with a progress bar. Returns the counts.
Result<Progress> ReadSelection(const Version& version, const ObjectSelection& selection,
                               std::string label, const ReadPipeline::Consumer& consume) {
  Result<Progress> progress = selection.CountTotals();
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
          [&](const ObjectInfo& object) { return pipeline.Add(object.key, {0, object.size}); })
      .and_then([&] { return pipeline.Flush(); })
      .and_then([&] { return progress; });
}

// Prints "VERB 3 objects (1.00 GiB) of tokens@2" followed by `suffix`, or the same as JSON with
// `extra_fields`.
void PrintSummary(const VersionContext& context, std::string_view verb, const Progress& totals,
                  std::string_view suffix = "",
                  const OutputJson& extra_fields = OutputJson::object()) {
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

// Maps the keys of a download to files.
struct DownloadTarget {
  fs::path directory;
  size_t prefix_length = 0;  // Removed from the start of each key.
  std::string file_name;     // If set, replaces the key of the only object.

  [[nodiscard]] std::string GetRelativePath(const std::string& key) const {
    return file_name.empty() ? key.substr(prefix_length) : file_name;
  }
};

DownloadTarget GetDownloadTarget(const ObjectSelection& selection, const fs::path& output) {
  if (selection.object() && output.has_filename() && !fs::is_directory(output)) {
    return {.directory = fs::absolute(output).parent_path(), .file_name = output.filename()};
  }
  return {.directory = output, .prefix_length = selection.prefix().rfind('/') + 1};
}

Status RunGet(const VersionContext& context, const ObjectSelection& selection,
              const fs::path& output) {
  if (output == "-" || fs::is_other(output)) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "{} is neither a regular file nor a directory; 'tidepool cat' writes to a stream",
        output.string());
  }
  const DownloadTarget target = GetDownloadTarget(selection, output);
  fs::create_directories(target.directory);
  std::optional<OutputFile> file;
  const auto write_piece = [&](const RangePiece& piece) -> Status {
    if (!piece.status) return piece.status;
    if (!file) {
      auto created = OutputFile::Create(target.directory, target.GetRelativePath(piece.key));
      if (!created) return std::unexpected(created.error());
      file.emplace(std::move(*created));
    }
    if (Status written = file->Append(piece.bytes.span()); !written || !piece.is_last)
      return written;
    return file->Commit().transform([&] { file.reset(); });
  };
  return ReadSelection(context.version, selection, "Downloading", write_piece)
      .transform([&](const Progress& totals) {
        PrintSummary(context, "Downloaded", totals, " to " + output.string(), {{"output", output}});
      });
}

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

CLI::App& AddSelectionCommand(
    CLI::App& app, std::string name, std::string description,
    std::function<Status(const VersionContext&, const ObjectSelection&)> action,
    ClientOptions options = {}) {
  const auto run = [action = std::move(action)](const VersionContext& context) {
    return ObjectSelection::Resolve(context.version, context.key)
        .and_then(std::bind_front(action, context));
  };
  return *AddVersionCommand(app, std::move(name), std::move(description), run, std::move(options))
              .group(kDataGroup);
}

}  // namespace

void AddReadCommands(CLI::App& app) {
  auto range = std::make_shared<std::string>();
  CLI::App& cat =
      AddVersionCommand(app, "cat", "Write an object to standard output",
                        [range](const VersionContext& context) { return RunCat(context, *range); });
  cat.group(kDataGroup)->footer("Example:\n  tidepool cat tokens@3/shard-00017.bin --range 0-1023");
  cat.add_option("--range", *range, kRangeHelp)->type_name("A-B");

  auto output = std::make_shared<std::string>(".");
  CLI::App& get = AddSelectionCommand(
      app, "get", "Download an object, a key directory or a version",
      [output](const VersionContext& context, const ObjectSelection& selection) {
        return RunGet(context, selection, *output);
      });
  get.add_option("OUTPUT,-o,--output", *output,
                 "The output directory, or the file name of one object (default: the current "
                 "directory). Existing files are replaced");
  get.footer(
      "Examples:\n  tidepool get tokens@3 ./tokens\n  tidepool get model/rank-0.bin weights.bin");

  AddSelectionCommand(app, "verify", "Check objects in the source tier against their checksums",
                      RunVerify, {.bypasses_caches = true})
      .footer("Example:\n  tidepool verify tokens@3");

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
