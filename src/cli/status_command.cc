#include <algorithm>

#include "base/units.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"
#include "cli/snapshot_table.h"

namespace tidepool {
namespace {

void PrintNodes(const std::vector<NodeInfo>& nodes) {
  Table table = {{"NODE", "ROLE", "STATE", "RACK", "CAPACITY", "ADDRESS", "METRICS"}};
  for (const NodeInfo& node : nodes) {
    table.push_back({node.name, node.is_regional ? "regional" : "host",
                     node.is_alive ? "alive" : "absent", node.rack, FormatSize(node.capacity_bytes),
                     node.addresses.empty() ? "" : node.addresses.front(), node.metrics_address});
  }
  PrintTable(table);
}

void PrintRetentionBacklog(const RetentionBacklog& backlog) {
  if (backlog.dataset_count == 0) return;
  PrintLine("Waiting:  the retention of {} needs a complete version",
            FormatCount(backlog.dataset_count, "dataset"));
  for (const WaitingDataset& dataset : backlog.datasets) {
    PrintLine("          {} holds {} beyond --keep {}", EscapeText(dataset.name),
              FormatCount(dataset.held_version_count, "partial version"), dataset.retain_count);
  }
  PrintLine(
      "          After each finished save that is no checkpoint, run 'tidepool mark-complete "
      "DATASET'.\n          With --keep N, a version is deleted once N complete ones follow it");
}

OutputJson DescribeRetentionBacklog(const RetentionBacklog& backlog) {
  OutputJson datasets = OutputJson::array();
  for (const WaitingDataset& dataset : backlog.datasets) {
    datasets.push_back(
        {{"dataset", dataset.name},
         {"retain_count", dataset.retain_count},
         {"held_version_count", dataset.held_version_count},
         {"remedy", "after each finished save: tidepool mark-complete " + dataset.name}});
  }
  return {{"dataset_count", backlog.dataset_count}, {"datasets", datasets}};
}

void PrintStatus(const ClusterStatus& status) {
  if (!status.needs_recovery) PrintLine("Cluster:  {}", EscapeText(status.cluster_id));
  PrintLine("Source:   {}", EscapeText(status.source));
  if (status.needs_recovery) {
    return PrintLine("Catalog:  {}", status.problems.empty()
                                         ? "does not match the source; run 'tidepool recover'"
                                         : EscapeText(status.problems.front()));
  }
  if (status.problems.empty()) PrintLine("Catalog:  healthy");
  for (const std::string& problem : status.problems) PrintLine("Problem:  {}", EscapeText(problem));
  if (!status.unsupported_etcd_version.empty()) {
    PrintLine("etcd:     {} is unsupported in production; run the latest patch release",
              EscapeText(status.unsupported_etcd_version));
  }
  if (!status.awaited_hosts.empty()) {
    PrintLine(
        "Awaited:  {::?}\n          Collection waits for their pins; see 'tidepool pin release "
        "--awaited --host'",
        status.awaited_hosts);
  }
  PrintRetentionBacklog(status.retention_backlog);
  if (status.needs_adoption) {
    PrintLine(
        "Garbage:  whatever was written before the last recovery is kept until 'tidepool gc "
        "--adopt'\n          'tidepool gc --dry-run' shows its size");
  }
  for (const NodeInfo& node : status.nodes) {
    if (!node.problem.empty())
      PrintLine("Problem:  {}: {}", EscapeText(node.name), EscapeText(node.problem));
  }
  PrintLine("Nodes:    {} of {} alive\n", std::ranges::count_if(status.nodes, &NodeInfo::is_alive),
            status.nodes.size());
  PrintNodes(status.nodes);
}

Status RunStatus(const CommandContext& context) {
  const Result<ClusterStatus> status = context.client.GetClusterStatus();
  if (!status) return std::unexpected(status.error());
  const bool is_serving = !status->cluster_id.empty();
  const auto snapshots =
      is_serving ? context.client.ListSnapshots().value_or({}) : std::vector<SnapshotInfo>();
  if (context.is_json) {
    PrintJson({{"cluster_id", status->cluster_id},
               {"source", status->source},
               {"needs_recovery", status->needs_recovery},
               {"needs_adoption", status->needs_adoption},
               {"awaited_hosts", status->awaited_hosts},
               {"problems", status->problems},
               {"unsupported_etcd_version", status->unsupported_etcd_version},
               {"retention_backlog", DescribeRetentionBacklog(status->retention_backlog)},
               {"snapshots", snapshots},
               {"nodes", status->nodes}});
  } else {
    PrintStatus(*status);
    AppendSnapshotTable(snapshots);
  }
  if (!status->problems.empty())
    return MakeError(ErrorCode::kUnavailable, "{}", status->problems.front());
  if (!status->needs_recovery) return {};
  return MakeError(ErrorCode::kConflict, "the catalog requires 'tidepool recover'");
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  AddClientCommand(app, "status", "Show the catalog's state and the cache nodes", RunStatus)
      .group(kClusterGroup)
      ->footer(
          "Fails if the metadata service is unreachable, or the catalog is full or requires "
          "recovery.\n"
          "Absent cache nodes only slow reads, so they do not make it fail.");
}

}  // namespace tidepool
