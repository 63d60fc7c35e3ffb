#include <unistd.h>

#include <iostream>

#include "base/units.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"

namespace tidepool {
namespace {

struct CollectionArguments {
  bool is_dry_run = false;
  bool should_adopt = false;
  bool is_confirmed = false;
};

std::string DescribeHeldVersions(const CollectionReport& report) {
  if (report.held_version_count == 0) return {};
  const std::string count = FormatCount(report.held_version_count, "deleted version");
  if (report.awaited_hosts.empty())
    return std::format("\nKept {} for pins and open drafts; see 'tidepool pin list'", count);
  return std::format(
      "\nKept {}, waiting for {::?} to report their pins. If a host has no reader, run 'tidepool "
      "pin release --awaited --host NAME'",
      count, report.awaited_hosts);
}

std::string FormatUnadoptedData(const CollectionReport& report) {
  return std::format("{} and {} from before a recovery", FormatSize(report.unadopted_bytes),
                     FormatCount(report.unadopted_version_count, "deleted version"));
}

std::string DescribeUnadoptedData(const CollectionReport& report) {
  if (report.unadopted_bytes == 0 && report.unadopted_version_count == 0) return {};
  return std::format("\nKept {}, until 'tidepool gc --adopt'", FormatUnadoptedData(report));
}

std::string_view DescribeKeptBlobs(const CollectionReport& report) {
  if (report.blob_count == 0 || report.freed_bytes > 0) return "";
  return " (the bucket keeps deleted blobs as noncurrent versions)";
}

// It uses standard error, which --json leaves to people.
Status ConfirmAdoption(const Client& client, const ClusterStatus& status, bool is_confirmed) {
  const Result<CollectionReport> report = client.CollectGarbage(/*is_dry_run=*/true);
  if (!report) return std::unexpected(report.error());
  std::cerr << std::format(
      "Source:   {}\nFrees:    {}, and later garbage from that time\nAdopt only if the restore of "
      "this source is finished, and no other cluster uses any of its endpoints.\n",
      EscapeText(status.source), FormatUnadoptedData(*report));
  if (is_confirmed) return {};
  if (isatty(STDIN_FILENO) == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--adopt needs a confirmation, and standard input is not a terminal: pass "
                     "--yes");
  }
  std::cerr << "Type 'yes' to adopt: ";
  std::string answer;
  std::getline(std::cin, answer);
  if (answer == "yes") return {};
  return MakeError(IsInterrupted() ? ErrorCode::kCancelled : ErrorCode::kInvalidArgument,
                   "nothing was adopted, because the answer was not 'yes'");
}

Status RunAdoption(const Client& client, bool is_confirmed) {
  const Result<ClusterStatus> status = client.GetClusterStatus();
  if (!status) return std::unexpected(status.error());
  return ConfirmAdoption(client, *status, is_confirmed).and_then([&] {
    return client.AdoptInheritedData(status->epoch_id);
  });
}

Status RunCollection(const CommandContext& context, const CollectionArguments& arguments) {
  if (arguments.should_adopt) {
    if (Status status = RunAdoption(context.client, arguments.is_confirmed); !status) return status;
  }
  const bool is_dry_run = arguments.is_dry_run;
  return context.client.CollectGarbage(is_dry_run).transform([&](const CollectionReport& report) {
    PrintResult(
        context.is_json,
        {{"is_dry_run", is_dry_run},
         {"version_count", report.version_count},
         {"draft_count", report.draft_count},
         {"blob_count", report.blob_count},
         {"freed_bytes", report.freed_bytes},
         {"held_version_count", report.held_version_count},
         {"awaited_hosts", report.awaited_hosts},
         {"unadopted_version_count", report.unadopted_version_count},
         {"unadopted_bytes", report.unadopted_bytes}},
        std::format("{} {} in {}, from {} and {}{}{}{}", is_dry_run ? "Would free" : "Freed",
                    FormatSize(report.freed_bytes), FormatCount(report.blob_count, "blob"),
                    FormatCount(report.version_count, "deleted version"),
                    FormatCount(report.draft_count, "abandoned draft"), DescribeKeptBlobs(report),
                    DescribeHeldVersions(report), DescribeUnadoptedData(report)));
  });
}

}  // namespace

void AddCollectionCommand(CLI::App& app) {
  auto arguments = std::make_shared<CollectionArguments>();
  CLI::App& command = AddClientCommand(
      app, "gc", "Free the bytes of deleted versions and abandoned drafts",
      [arguments](const CommandContext& context) { return RunCollection(context, *arguments); });
  CLI::Option* dry_run = command.add_flag("--dry-run", arguments->is_dry_run,
                                          "Report what would be freed, and change nothing");
  CLI::Option* adopt = command
                           .add_flag("--adopt", arguments->should_adopt,
                                     "Also free what was written before the last recovery")
                           ->excludes(dry_run);
  command.add_flag("--yes", arguments->is_confirmed, "Adopt without asking for confirmation")
      ->needs(adopt);
  command.group(kVersionGroup)->footer("The metadata service also collects in the background.");
}

}  // namespace tidepool
