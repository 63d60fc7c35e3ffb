#include "cli/command.h"
#include "cli/commands.h"
#include "cli/draft_arguments.h"
#include "cli/progress_bar.h"

namespace tidepool {
namespace {

struct PublishArguments {
  DraftArguments draft;
  std::string directory;
  std::string key_prefix;
  std::vector<std::string> removed_keys;
};

Status WriteObjects(Draft& draft, const PublishArguments& arguments) {
  for (const std::string& key : arguments.removed_keys) {
    if (Status removed = draft.Remove(key); !removed) return removed;
  }
  std::string prefix = arguments.key_prefix;
  if (!prefix.empty() && !prefix.ends_with('/')) prefix += '/';
  ProgressBar bar("Publishing");
  return draft.WriteDirectory(arguments.directory, prefix, bar.GetCallback());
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
  command.group(kDataGroup)
      ->footer(
          "The version becomes visible at once and whole, after every object is durable.\n\n"
          "Examples:\n"
          "  tidepool publish tokens ./shards\n"
          "  tidepool publish tokens ./more-shards --base latest --remove shard-00003.bin");
}

}  // namespace tidepool
