#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"

namespace tidepool {
namespace {

Status ListDrafts(const CommandContext& context, const std::string& dataset) {
  return context.client.ListDrafts(dataset).transform(
      [&](const std::vector<OpenDraftInfo>& drafts) {
        Table table = {{"HANDLE", "NAME", "CREATED"}};
        OutputJson json = OutputJson::array();
        for (const OpenDraftInfo& draft : drafts) {
          const std::string created_at = FormatTimestamp(draft.created_at);
          table.push_back({draft.handle, draft.name, created_at});
          json.push_back({{"handle", draft.handle},
                          {"name", draft.name},
                          {"is_checkpoint", draft.is_checkpoint},
                          {"has_base", draft.has_base},
                          {"created_at", created_at}});
        }
        if (context.is_json) return PrintJson(json);
        PrintTable(table);
      });
}

Status AbortDraft(const CommandContext& context, const std::string& handle) {
  return context.client.AbortDraft(handle).transform([&] {
    PrintResult(context.is_json, {{"handle", handle}},
                std::format("Draft {} is aborted; 'tidepool gc' frees its bytes", handle));
  });
}

}  // namespace

void AddDraftCommands(CLI::App& app) {
  auto argument = std::make_shared<std::string>();
  CLI::App& draft = *app.add_subcommand("draft", "List and abort open drafts");
  draft.require_subcommand(1)
      ->group(kVersionGroup)
      ->footer(
          "The draft of a killed writer keeps its bytes until draft_timeout, unless it is "
          "aborted.\n\nExample:\n  tidepool draft list model");

  CLI::App& list = AddClientCommand(
      draft, "list", "List the open drafts of a dataset",
      [argument](const CommandContext& context) { return ListDrafts(context, *argument); });
  AddDatasetArgument(list, *argument, "The dataset's name")->required();

  CLI::App& abort = AddClientCommand(
      draft, "abort", "Abort a draft, even if its writers are running",
      [argument](const CommandContext& context) { return AbortDraft(context, *argument); });
  abort.add_option("HANDLE", *argument, "The handle that 'draft list' shows")->required();
}

}  // namespace tidepool
