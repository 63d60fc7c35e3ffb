#include <filesystem>
#include <optional>

#include "base/log.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "cli/selection_command.h"
#include "format/damage.h"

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

// Writes the pieces of a download to files. It omits a damaged object, so that the download of a
// damaged version saves every other one.
class DownloadWriter {
 public:
  DownloadWriter(DownloadTarget target, bool has_one_object)
      : target_(std::move(target)), has_one_object_(has_one_object) {}

  Status WritePiece(const RangePiece& piece) {
    if (piece.key == damaged_key_) return {};
    if (!piece.status) return OmitObject(piece.key, piece.status.error());
    if (!file_) {
      if (!std::exchange(has_directory_, true)) fs::create_directories(target_.directory);
      auto created =
          OutputFile::CreateReplacement(target_.directory, target_.GetRelativePath(piece.key));
      if (!created) return std::unexpected(created.error());
      file_.emplace(std::move(*created));
    }
    if (Status written = file_->Append(piece.bytes.span()); !written || !piece.is_last)
      return written;
    return file_->Commit().transform([&] { file_.reset(); });
  }

  void RecordDamage(const DamageReport& report) {
    for (const auto& [key, error] : report.errors) {
      LogError("not downloaded", {{"key", key}, {"error", error.message}});
      if (first_damage_) first_damage_ = std::unexpected(error);
    }
    damaged_count_ += report.damaged_count;
  }

  [[nodiscard]] Status CheckNothingIsOmitted() const {
    if (first_damage_) return {};
    return AddContext(first_damage_.error(),
                      std::format("downloaded all but {}, starting with",
                                  FormatCount(damaged_count_, "damaged object")));
  }

 private:
  Status OmitObject(const std::string& key, const Error& error) {
    if (has_one_object_ || !IsDamage(error)) return std::unexpected(error);
    file_.reset();
    damaged_key_ = key;
    RecordDamage({.damaged_count = 1, .errors = {{key, error}}});
    return {};
  }

  DownloadTarget target_;
  bool has_one_object_;
  bool has_directory_ = false;
  std::optional<OutputFile> file_;
  std::string damaged_key_;  // Its remaining pieces are ignored.
  uint64_t damaged_count_ = 0;
  Status first_damage_;
};

Status RunGet(const VersionContext& context, const fs::path& output) {
  const Result<ObjectSelection> resolved = ObjectSelection::Resolve(context.version, context.key);
  // The first manifest page of a key directory may be damaged, and later ones intact.
  if (!resolved && (resolved.error().code == ErrorCode::kNotFound || !IsDamage(resolved.error())))
    return DiscardValue(resolved);
  const ObjectSelection selection =
      resolved.value_or(ObjectSelection::SelectPrefix(context.version, context.key));
  // is_other() throws for a cycle of links.
  if (output == "-" || fs::is_other(output) ||
      (!fs::is_directory(output) && fs::is_symlink(FollowLinks(output)))) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "{} is neither a regular file nor a directory; 'tidepool cat' writes to a stream",
        output.string());
  }
  const DownloadTarget target = GetDownloadTarget(selection, output);
  if (resolved) fs::create_directories(target.directory);
  const bool has_one_object = selection.object().has_value();
  DownloadWriter writer(target, has_one_object);
  DamageReport manifest_damage;
  const Result<Progress> totals =
      ReadSelection(context.version, selection, "Downloading",
                    std::bind_front(&DownloadWriter::WritePiece, &writer), manifest_damage);
  if (!totals && has_one_object) return DiscardValue(totals);
  if (!totals) return AddContext(totals.error(), "the download stopped, and is incomplete");
  if (!resolved && totals->total_object_count == 0) return DiscardValue(resolved);
  writer.RecordDamage(manifest_damage);
  if (Status status = writer.CheckNothingIsOmitted(); !status) return status;
  if (!resolved) {
    return AddContext(
        resolved.error(),
        std::format("downloaded the objects below {:?}, but cannot look up the key {:?}",
                    selection.prefix(), context.key));
  }
  PrintSummary(context, "Downloaded", *totals, " to " + output.string(), {{"output", output}});
  return {};
}

}  // namespace

void AddGetCommand(CLI::App& app) {
  auto output = std::make_shared<std::string>(".");
  CLI::App& get = AddVersionCommand(
      app, "get", "Download an object, a key directory or a version",
      [output](const VersionContext& context) { return RunGet(context, *output); });
  get.group(kDataGroup);
  get.add_option("OUTPUT,-o,--output", *output,
                 "The output directory, or the file name of one object (default: the current "
                 "directory). Existing files are replaced");
  get.footer(
      "Examples:\n  tidepool get tokens@3 ./tokens\n  tidepool get model/rank-0.bin weights.bin");
}

}  // namespace tidepool
