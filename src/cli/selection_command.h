// What the commands that process an ObjectSelection share.
#pragma once

#include "cli/command.h"
#include "cli/json.h"
#include "cli/object_selection.h"
#include "cli/read_pipeline.h"

namespace tidepool {

using SelectionAction = std::function<Status(const VersionContext&, const ObjectSelection&)>;

// Like AddVersionCommand, with the objects that the argument's key selects.
CLI::App& AddSelectionCommand(CLI::App& app, std::string name, std::string description,
                              SelectionAction action, ClientOptions options = {});

// Passes each selected object to `consume`, with a progress bar. Returns the counts. The objects of
// damaged manifest pages are added to `damage` instead.
Result<Progress> ReadSelection(const Version& version, const ObjectSelection& selection,
                               std::string label, const ReadPipeline::Consumer& consume,
                               DamageReport& damage);

// Prints "VERB 3 objects (1.00 GiB) of tokens@2" followed by `suffix`, or the same as JSON with
// `extra_fields`.
void PrintSummary(const VersionContext& context, std::string_view verb, const Progress& totals,
                  std::string_view suffix = "",
                  const OutputJson& extra_fields = OutputJson::object());

}  // namespace tidepool
