#include <filesystem>
#include <optional>

#include "cli/commands.h"
#include "cli/output_file.h"
#include "cli/selection_command.h"

namespace tidepool {
namespace {

namespace fs = std::filesystem;

// Maps the keys of a download to files.
struct DownloadTarget {
  fs::path directory;
  size_t prefix_length = 0;  // Removed from the start of each key.
  std::string file_name;     // If set, replaces the key of the only object.

  [[nodiscard]] std::string GetRelativePath(const std::string& key) const {
    return file_name.empty() ? key.substr(prefix_length) : file_name;
  }
};

// Returns the path that a write to `path` would reach, which need not exist. A link in /proc names
// an open descriptor and not a path, so it is not followed.
fs::path FollowLinks(fs::path path) {
  while (fs::is_symlink(path)) {
    const fs::path directory = fs::canonical(fs::absolute(path).parent_path());
    if (directory.native().starts_with("/proc/")) break;
    path = directory / fs::read_symlink(path);
  }
  return path;
}

DownloadTarget GetDownloadTarget(const ObjectSelection& selection, const fs::path& output) {
  if (selection.object() && output.has_filename() && !fs::is_directory(output)) {
    const fs::path path = fs::absolute(FollowLinks(output));
    return {.directory = path.parent_path(), .file_name = path.filename()};
  }
  return {.directory = output, .prefix_length = selection.prefix().rfind('/') + 1};
}

Status RunGet(const VersionContext& context, const ObjectSelection& selection,
              const fs::path& output) {
  // is_other() throws for a cycle of links.
  if (output == "-" || fs::is_other(output) ||
      (!fs::is_directory(output) && fs::is_symlink(FollowLinks(output)))) {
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
      auto created =
          OutputFile::CreateReplacement(target.directory, target.GetRelativePath(piece.key));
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

}  // namespace

void AddGetCommand(CLI::App& app) {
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
}

}  // namespace tidepool
