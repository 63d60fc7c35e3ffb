// What the commands that create a version share.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "tidepool/draft.h"

namespace tidepool {

struct DraftArguments {
  std::string dataset;
  std::string base_version;  // Empty for none.
  PublishOptions options;
  bool skips_commit = false;
  std::vector<std::string> committed_writers;
};

// Adds the positional DATASET and the options. `arguments` must outlive the parsing.
void AddDraftArguments(CLI::App& command, DraftArguments& arguments);

// Opens a draft, fills it with `write_objects`, commits it and prints the result. After a failure,
// a draft that has no other writers is aborted.
Status PublishDraft(const CommandContext& context, const DraftArguments& arguments,
                    const std::function<Status(Draft&)>& write_objects);

}  // namespace tidepool
