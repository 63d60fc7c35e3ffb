#include <filesystem>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/draft_arguments.h"
#include "cli/progress_bar.h"

namespace tidepool {
namespace {

struct ImportArguments {
  DraftArguments draft;
  std::string location;
  ImportOptions options;
};

Status ImportLocation(Draft& draft, const ImportArguments& arguments) {
  const size_t writer_count = arguments.draft.committed_writers.size();
  if (writer_count > 0 && writer_count < arguments.options.shard_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--commit-writers names {} writers, fewer than --shard-count {}", writer_count,
                     arguments.options.shard_count);
  }
  std::string location = arguments.location;
  if (!location.empty() && !location.contains("://")) {
    location = std::filesystem::absolute(location);
  }
  ImportOptions options = arguments.options;
  options.key_prefix += '/';
  ProgressBar bar("Importing");
  return draft.Import(location, options, bar.GetCallback());
}

void AddImportOptions(CLI::App& command, ImportOptions& options) {
  CLI::Option* copy = command.add_flag("--copy", options.force_copy,
                                       "Copy the objects into the source tier (the default)");
  command
      .add_flag(
          "--in-place", options.in_place,
          "Refer to objects that have a version id; deleting that version then loses its object")
      ->excludes(copy);
  command
      .add_flag("--allow-unversioned", options.allow_unversioned,
                "Never copy; overwriting or deleting an unversioned original then loses its object")
      ->excludes(copy);
  command
      .add_option("--resume-file", options.resume_file,
                  "Log finished objects here, so that a repeated import skips them (copies: only "
                  "with the same --attempt)")
      ->type_name("FILE");
  command.add_option("--prefix", options.key_prefix, "Put the keys below this key directory");
  CLI::Option* shard_count =
      command
          .add_option("--shard-count", options.shard_count, "Split the keys into this many shards")
          ->needs("--writer")
          ->group("MANY WRITERS");
  shard_count->needs(
      command.add_option("--shard-index", options.shard_index, "This writer's shard, from 0")
          ->needs(shard_count)
          ->group("MANY WRITERS"));
  command
      .add_option("--shard-depth", options.shard_depth,
                  "Give each S3 directory at this depth to one shard, which alone lists it")
      ->needs(shard_count)
      ->group("MANY WRITERS");
  command
      .add_option("--shard-boundaries", options.shard_boundaries,
                  "Cut a flat S3 prefix after these comma-separated names. The shards take the "
                  "ranges in turn, and list only their own")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("NAMES")
      ->needs(shard_count)
      ->group("MANY WRITERS");
}

}  // namespace

void AddImportCommand(CLI::App& app) {
  auto arguments = std::make_shared<ImportArguments>();
  CLI::App& command = AddClientCommand(
      app, "import", "Adopt an S3 prefix or a shared directory as a new version",
      [arguments](const CommandContext& context) {
        return PublishDraft(context, arguments->draft,
                            [&](Draft& draft) { return ImportLocation(draft, *arguments); });
      });
  AddDraftArguments(command, arguments->draft);
  command
      .add_option("LOCATION", arguments->location,
                  "s3://BUCKET/PREFIX or a directory, inside one of the cluster's import_roots")
      ->required();
  AddImportOptions(command, arguments->options);
  command.group(kDataGroup)
      ->footer(
          "Objects are copied into the source tier. One that stays in place is read once, for\n"
          "its checksums, and its original is then the only copy.\n\n"
          "Examples:\n"
          "  tidepool import tokens s3://corpus/tokens --in-place --resume-file tokens.import\n"
          "  tidepool import tokens s3://corpus/tokens/day-2 --base latest --prefix day-2\n"
          "  tidepool import tokens /mnt/shared/tokens --allow-unversioned");
}

}  // namespace tidepool
