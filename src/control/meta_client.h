#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "control/control_generated.h"
#include "control/pin_replacement.h"
#include "control/process_identity.h"
#include "format/members.h"
#include "io/runtime.h"
#include "rpc/rpc_client.h"
#include "tidepool/catalog.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace wire {
struct JoinJobRequestT;
struct LocatePartsRequestT;
struct PartLocationsT;
struct SnapshotJobT;
}  // namespace wire

class LostPinMonitor;
class MemberCache;
class MetaChannel;
class PinSession;

struct MetaClientOptions {
  std::vector<Address> metadata;
  // The socket of the host's node, or empty. Opens, releases and member lists go through the
  // node while it answers, and to the metadata service otherwise.
  Address node;
  // Label and holder of this client's process pins.
  std::string host = "unknown";
  ProcessIdentity process;
  const ProcessTable* processes = nullptr;  // Holds markers. Without it, no pin is shared.
  // A call fails with a retryable error after it has been retried for this long.
  Duration retry_timeout = 30s;
};

struct OpenRequest {
  std::string dataset;
  uint64_t version = kLatestVersion;
  // Opens the version of this named pin, which is created on `version` if it does not exist.
  std::string named_pin;
  // The ReadPlan::pin of any process on `version`. While it exists, a deleted version opens. If
  // the host's node holds it, the open shares it and needs no metadata service.
  std::string parent_pin;
  // If set, ClientCore::Open fails with kConflict on a version with another content id.
  std::string content_id;
  // See OpenOptions.
  std::string draft;
  bool creates_pin = true;
};

struct ReadPlan {
  VersionInfo version;
  std::string manifest_root;  // Serialized.
  std::string source;         // The serialized source location.
  std::string pin;            // The process pin. Pass it to MetaClient::Close.
  MemberListPtr members;      // Never null.
  std::string node_name;      // Of the host's node, if it served the open.
  std::shared_ptr<PinReplacement> pin_replacement = std::make_shared<PinReplacement>();
};

// See control.fbs for the fields.
using DraftRequest = wire::DraftRequestT;
using DraftInfo = wire::DraftT;

// See WriterRequest in control.fbs.
struct WriterSummary {
  uint64_t in_place_hash = 0;
  bool has_mirror = false;
  uint64_t blob_count = 0;
  std::vector<wire::ImportShard> import_shards;
};

// The client of the metadata service. Calls fail over between metadata nodes and are retried
// without taking effect twice. After a retryable error or a cancellation, the operation may still
// take effect. Not thread-safe; `runtime` and `rpc` must outlive it.
class MetaClient {
 public:
  MetaClient(Runtime& runtime, RpcClient& rpc, MetaClientOptions options);
  ~MetaClient();

  // Pins a version for this process until Close() or the exit of the process.
  Task<Result<ReadPlan>> Open(OpenRequest request);
  // Releases a ReadPlan::pin once no process shares it. Succeeds if it was already released. After
  // a retryable error, the release completes in the background.
  Task<Status> Close(std::string dataset, std::string pin);
  // The last call, if any. Without it, a pin round in the next seconds awaits this client.
  Task<> EndSession();
  // Returns the current member list. Only changes are transferred.
  Task<Result<MemberListPtr>> GetMembers();

  // Returns an existing pin of that name, unless it contradicts an explicit `version` or `draft`.
  Task<Result<PinInfo>> CreatePin(std::string dataset, uint64_t version, std::string name,
                                  std::string draft = {});
  // See Client::PinDeletedVersion.
  Task<Result<PinInfo>> PinDeletedVersion(std::string dataset, uint64_t version, std::string name);
  // Releases the pin with that PinInfo::name. Only its owner and administrators may.
  Task<Status> ReleasePin(std::string dataset, std::string name);
  // The same, but only if the pin holds `version`, unless that is kLatestVersion.
  Task<Result<PinInfo>> ReleaseVersionPin(std::string dataset, uint64_t version, std::string name);
  // Lists the pins of every dataset if `dataset` is empty.
  Task<Result<std::vector<PinInfo>>> ListPins(std::string dataset);

  // Starts an attempt and fences the open attempt of the same name, or joins it if the tokens are
  // equal. An empty name or token is replaced by a random one.
  Task<Result<DraftInfo>> BeginDraft(DraftRequest request);
  // Fails with kConflict unless the attempt is open.
  Task<Result<DraftInfo>> JoinDraft(std::string dataset, std::string attempt);
  // Records a writer's serialized manifest fragment. Its blobs must be durable. Fails with
  // kConflict if the attempt was fenced or the writer finished with another fragment.
  Task<Status> FinishWriter(std::string dataset, std::string attempt, std::string writer,
                            std::string fragment, std::vector<std::string> unchanged_patterns = {},
                            WriterSummary summary = {});
  // Tells the metadata nodes in turn that a writer of `attempt` has made progress at `time`, until
  // one already knew of progress at most `tolerance` earlier. Other writers then inform the rest.
  Task<> ReportDraftProgress(std::string attempt, TimePoint time, Duration tolerance);
  // Asks the metadata nodes in turn until one knows of progress of `attempt` after `time`. Returns
  // the latest time in their replies, or TimePoint::min().
  Task<TimePoint> FindDraftProgressAfter(std::string attempt, TimePoint time);
  // See Draft::Commit. Unless `writers` are the finished writers, it fails with kConflict and the
  // draft stays open.
  Task<Result<VersionInfo>> Commit(std::string dataset, std::string attempt,
                                   std::vector<std::string> writers, CommitOptions options = {});
  Task<Status> AbortDraft(std::string dataset, std::string attempt);
  Task<Result<std::vector<OpenDraftInfo>>> ListDrafts(std::string dataset);
  Task<Result<uint64_t>> FindUnpublishedAttempt(std::string dataset);

  // Both go through the host's node while it answers. See snapshot_protocol.h.
  Task<Result<wire::SnapshotJobT>> JoinSnapshotJob(wire::JoinJobRequestT request);
  Task<Result<wire::PartLocationsT>> LocateParts(wire::LocatePartsRequestT request);
  Task<Result<std::vector<SnapshotInfo>>> ListSnapshots();

  Task<Result<std::vector<DatasetInfo>>> ListDatasets();
  // Returns the visible versions, oldest first.
  Task<Result<std::vector<VersionInfo>>> ListVersions(std::string dataset);
  Task<Result<VersionHistory>> GetVersionHistory(std::string dataset);
  Task<Result<uint64_t>> GetHighestNumber(std::string dataset);
  // See Client::ResolveUniquePath.
  Task<Result<uint64_t>> FindUniqueVersion(std::string dataset, std::string draft);
  Task<Status> DeleteVersion(std::string dataset, uint64_t version);
  Task<Status> SetRetention(std::string dataset, uint64_t retain_count, uint64_t job_version = 0);

  Task<Result<CollectionReport>> CollectGarbage(bool is_dry_run);
  Task<Status> AdoptInheritedData(std::string epoch_id);
  Task<Result<RecoveryReport>> Recover(bool accepts_loss = false);
  // If `host` is in ClusterStatus::awaited_hosts, removes it from there and keeps the pins that
  // its live processes have registered again. Otherwise releases the process pins of `host`,
  // except those that its running node observes, or fails with kNotFound if `only_if_awaited`.
  // Without `is_forced`, a direct pin whose holder may be running stays, and causes kConflict.
  // Unless `only_if_awaited`, the wait for a session ends only if its pins could be released.
  Task<Status> ReleaseHost(std::string host, bool only_if_awaited = false, bool is_forced = false);
  // Every metadata node receives every heartbeat, so one reply is complete.
  Task<Result<ClusterStatus>> GetClusterStatus();

 private:
  struct NodePin {
    uint64_t open_id = 0;
    Marker marker;
  };

  wire::HolderT MakeHolder();
  Task<Result<ReadPlan>> OpenCopy(const wire::PinGroupT& request);
  Task<Result<ReadPlan>> SharePin(wire::PinGroupT request);
  // Returns only if it succeeds.
  Task<Result<ReadPlan>> SharePinWhenNodeReturns(const wire::PinGroupT& request);
  Task<Result<ReadPlan>> MakeLocalPlan(wire::LocalOpenReplyT reply);
  // Closes `pin` without its replacement.
  Task<Status> ClosePin(std::string dataset, std::string pin);
  // Releases `pin` even if processes share it.
  Task<Status> ReleaseProcessPin(std::string dataset, std::string pin);
  // Both clear `use_node` if the node fails, and continue without it.
  Task<Result<ReadPlan>> OpenExisting(const wire::PinGroupT& request, bool& use_node);
  Task<Result<wire::PinT>> FindOrCreatePin(wire::NamedPinRequestT request, bool& use_node);
  Task<Result<ReadPlan>> OpenThroughNode(wire::PinGroupT request);
  // Has the node release the pin of `open_id`, which no caller holds, whenever it exists.
  void AbandonOpen(uint64_t open_id);
  Task<> ReportAbandonedOpens();
  Task<Result<ReadPlan>> OpenDirectly(const wire::PinGroupT& request);
  Task<Status> RefreshMembers(MetaChannel& channel);
  Task<> SynchronizeDirectPins();
  // Returns a channel that makes one attempt of each call, at the metadata node `address`.
  MetaChannel MakeServerChannel(const Address& address);
  // Makes one attempt at the metadata node with `server_index` modulo their count.
  Task<Result<wire::DraftProgressT>> ExchangeDraftProgress(size_t server_index,
                                                           wire::DraftProgressT request);
  // Removes the groups from `request` that any metadata node does not find stale. All must answer.
  Task<Status> ConfirmStaleGroups(wire::HostRequestT& request);
  // Removes the direct groups from `request` unless this machine proves that their holders have
  // ended. Fails if it removes any.
  Task<Status> ConfirmEndedGroups(wire::HostRequestT& request);

  Runtime& runtime_;
  RpcClient& rpc_;
  MetaClientOptions options_;
  std::unique_ptr<MetaChannel> service_;
  std::unique_ptr<MetaChannel> node_;
  std::unique_ptr<MemberCache> members_;
  std::unique_ptr<PinSession> direct_pins_;
  std::deque<uint64_t> abandoned_open_ids_;
  std::map<std::string, NodePin> node_pins_;  // Those that the node holds for this client.
  std::map<std::string, Marker> shared_pins_;
  uint64_t share_count_ = 0;
  Marker marker_;  // See Holder::marker_id in control.fbs.
  uint64_t marker_id_ = 0;
  TaskGroup abandon_reporter_;
  TaskGroup tasks_;
  // Null without a node. It is destroyed first, because a cancelled open uses the other members.
  std::unique_ptr<LostPinMonitor> lost_pins_;
};

}  // namespace tidepool
