#include "control/audit_actions.h"

#include <algorithm>
#include <array>
#include <utility>

#include "control/snapshot_protocol.h"

namespace tidepool {
namespace {

using MethodAction = std::pair<Method, std::string_view>;

constexpr auto kActions = std::to_array<MethodAction>({
    {kHeartbeat.GetId(), "join_cluster"},
    {kOpenVersion.GetId(), "open"},
    {kCreateNamedPin.GetId(), "create_pin"},
    {kListPins.GetId(), "list_pins"},
    {kListDatasets.GetId(), "list_datasets"},
    {kListVersions.GetId(), "list_versions"},
    {kBeginDraft.GetId(), "begin_draft"},
    {kJoinDraft.GetId(), "join_draft"},
    {kFinishWriter.GetId(), "finish_writer"},
    {kCommitDraft.GetId(), "commit"},
    {kCommitDraftWithOptions.GetId(), "commit"},
    {kAbortDraft.GetId(), "abort_draft"},
    {kJoinSnapshotJob.GetId(), "join_snapshot_job"},
    {kLocateParts.GetId(), "open_snapshot"},
    {kPollSnapshotJob.GetId(), "report_snapshot"},
    {kListSnapshots.GetId(), "list_snapshots"},
    {kDeleteVersion.GetId(), "delete"},
    {kSetRetention.GetId(), "set_retention"},
    {kCollectGarbage.GetId(), "gc"},
    {kAdoptInheritedData.GetId(), "adopt"},
    {kRecoverCatalog.GetId(), "recover"},
    {kPrepareHostRelease.GetId(), "release_host"},
    {kReleaseHost.GetId(), "release_host"},
});

}  // namespace

AuditEvent MakeAuditEvent(Method method, const PeerIdentity& peer) {
  const auto* const entry = std::ranges::find(kActions, method, &MethodAction::first);
  return {.action = entry == kActions.end() ? "other" : entry->second,
          .identity = peer.name,
          .address = peer.address};
}

void LogRoleRefusal(Method method, const PeerIdentity& peer, const Status& refusal) {
  LogAuditOutcome(MakeAuditEvent(method, peer), refusal);
}

}  // namespace tidepool
