#include <filesystem>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/draft_arguments.h"
#include "cli/progress_bar.h"
#include "client/write/directory_scanner.h"

namespace tidepool {
namespace {

// The writer name by which a committer declares that its directory is empty on purpose.
constexpr std::string_view kCommitOnlyWriter = "commit";

struct PublishArguments {
  DraftArguments draft;
  std::string directory;
  std::string key_prefix;
  std::vector<std::string> removed_keys;
  bool is_mirror = false;
};

Status RemoveObject(Draft& draft, const std::string& key, const std::string& prefix,
                    const std::filesystem::path& directory) {
  if (Status removed = draft.Remove(key); !removed || !key.starts_with(prefix)) return removed;
  const std::string path = directory.string() + '/' + key.substr(prefix.size());
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "--remove {:?} contradicts the file {:?}", key,
                   path);
}

Status WriteObjects(Draft& draft, const PublishArguments& arguments) {
  const Result<std::string> prefix = NormalizeKeyPrefix(arguments.key_prefix + '/');
  if (!prefix) return std::unexpected(prefix.error());
  for (const std::string& key : arguments.removed_keys) {
    if (Status removed = RemoveObject(draft, key, *prefix, arguments.directory); !removed)
      return removed;
  }
  const bool has_other_changes =
      !arguments.removed_keys.empty() || arguments.draft.committed_writers.size() > 1;
  if (has_other_changes && !arguments.is_mirror &&
      std::filesystem::is_directory(arguments.directory) &&
      std::filesystem::is_empty(arguments.directory)) {
    if (!arguments.removed_keys.empty() || arguments.draft.options.writer == kCommitOnlyWriter)
      return {};
    return MakeError(ErrorCode::kNotFound,
                     "no file exists below the directory {0:?}: to commit without adding objects, "
                     "pass --writer {1}, and replace {2:?} by {1} in --commit-writers",
                     arguments.directory, kCommitOnlyWriter, arguments.draft.options.writer);
  }
  ProgressBar bar("Publishing");
  if (arguments.is_mirror)
    return draft.MirrorDirectory(arguments.directory, *prefix, bar.GetCallback());
  return draft.WriteDirectory(arguments.directory, *prefix, bar.GetCallback());
}

}  // namespace

void AddPublishCommand(CLI::App& app) {
  auto arguments = std::make_shared<PublishArguments>();
  CLI::App& command = AddClientCommand(
      app, "publish", "Publish a directory as a new version of a dataset",
      [arguments](const CommandContext& context) {
        return PublishDraft(context, arguments->draft,
                            [&](Draft& draft) { return WriteObjects(draft, *arguments); });
      });
  AddDraftArguments(command, arguments->draft);
  command
      .add_option("DIRECTORY", arguments->directory,
                  "Each file below it becomes an object, whose key is its relative path")
      ->required();
  command.add_option("--prefix", arguments->key_prefix, "Put the keys below this key directory");
  command.add_option("--remove", arguments->removed_keys, "Omit an object of the base; repeatable")
      ->type_name("KEY")
      ->allow_extra_args(false)
      ->needs("--base");
  command
      .add_flag("--mirror", arguments->is_mirror,
                "Omit the base's objects below --prefix that DIRECTORY lacks")
      ->needs("--base")
      ->excludes("--remove");
  command.group(kDataGroup)
      ->footer(
          "The version becomes visible at once and whole, after every object is durable.\n\n"
          "Examples:\n"
          "  tidepool publish tokens ./shards\n"
          "  tidepool publish tokens ./more-shards --base latest --remove shard-00003.bin");
}

}  // namespace tidepool
