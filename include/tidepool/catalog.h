#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

// Plain records that describe the catalog and the cluster.

namespace tidepool {

using Timestamp = std::chrono::system_clock::time_point;

struct DatasetInfo {
  std::string name;
  uint64_t latest_version = 0;  // 0 if no version is visible.
  uint64_t version_count = 0;
  uint64_t retain_count = 0;      // 0 retains every version.
  Timestamp oldest_published_at;  // Of the oldest visible version.
};

struct VersionInfo {
  std::string dataset;
  uint64_t number = 0;
  uint64_t object_count = 0;
  uint64_t total_bytes = 0;
  Timestamp published_at;
  std::string draft;  // The name of the draft that was committed.
  bool is_checkpoint = false;
  // 32 hexadecimal digits that never change. Versions with equal ids have equal keys and bytes, in
  // any cluster. Equal files that were uploaded twice have different ids.
  std::string content_id;
  bool is_partial = false;  // See CommitOptions.
};

// `unique_bytes` and `shared_bytes` add up to the version's `total_bytes`.
struct VersionUsage {
  VersionInfo version;
  uint64_t unique_bytes = 0;  // Stored bytes that no other visible version references.
  uint64_t shared_bytes = 0;
  uint64_t cached_bytes = 0;
};

struct CommitOptions {
  // Applies the changes to the newest version instead of the draft's base, as a draft with the base
  // kLatestVersion always does.
  bool should_rebase = false;
  // If false, the commit fails with kAlreadyExists if it would replace or remove an object.
  bool allows_overwrite = true;
  // The version may be an intermediate state of a longer write. Retention also keeps the newest
  // versions that are not partial. By default it is partial if the version that it changes is.
  std::optional<bool> is_partial;
};

struct VersionHistory {
  std::vector<VersionInfo> visible_versions;  // Oldest first.
  uint64_t highest_number = 0;  // No version that has been visible has a higher number.
  Timestamp listed_at;          // On a metadata node's clock, like VersionInfo::published_at.
};

// The newest snapshot of a dataset's job. It is only in the memory of nodes, and is no version.
struct SnapshotInfo {
  std::string dataset;
  std::string name;
  uint32_t rank_count = 0;
  uint64_t total_bytes = 0;
  std::chrono::milliseconds age{};
  uint32_t copy_count = 0;  // At its completion.
  // The fewest copies of any of its bytes on running nodes, so 0 if it is lost. It is unknown for
  // some seconds after a start or a pause of the metadata node.
  std::optional<uint32_t> live_copy_count;
};

struct OpenDraftInfo {
  std::string handle;  // As from Draft::GetHandle.
  std::string name;
  bool is_checkpoint = false;
  bool has_base = false;
  Timestamp created_at;
};

struct PinInfo {
  std::string dataset;
  uint64_t version = 0;
  std::string name;  // What Client::ReleasePin takes. Generated for a process pin.
  bool is_named = false;
  std::string holder;     // The host and process of a process pin.
  bool is_stale = false;  // The holder's host no longer reports.
  uint64_t held_bytes = 0;
  Timestamp created_at;
};

struct CollectionReport {
  uint64_t version_count = 0;
  uint64_t draft_count = 0;
  uint64_t blob_count = 0;
  uint64_t freed_bytes = 0;
  // Deleted versions that remain, because a pin, an open draft or one of `awaited_hosts` holds
  // them.
  uint64_t held_version_count = 0;
  std::vector<std::string> awaited_hosts;
  // The garbage that remains until Client::AdoptInheritedData.
  uint64_t unadopted_version_count = 0;
  uint64_t unadopted_bytes = 0;
};

struct RecoveryReport {
  uint64_t dataset_count = 0;
  uint64_t version_count = 0;
  uint64_t named_pin_count = 0;
  // The datasets that now keep all versions, because their retention setting is uncertain.
  std::vector<std::string> reset_retention_datasets;
};

struct NodeInfo {
  std::string name;
  bool is_regional = false;
  bool is_alive = false;
  std::string rack;
  std::vector<std::string> addresses;
  std::string metrics_address;
  uint64_t capacity_bytes = 0;
  // Absent if the metadata node has received no heartbeat since it started.
  std::optional<std::chrono::milliseconds> heartbeat_age;
  std::string activity;  // The serialized read activity of the latest heartbeat.
  std::string problem;   // What an operator must correct, if anything.
};

// A client process that, in the last minute, read without its host's node or was stalled by it.
struct ClientInfo {
  std::string host;
  bool has_node = false;  // Its configuration names a node.
  std::chrono::milliseconds report_age{};
  std::string activity;  // Like NodeInfo::activity, without the reads that the node served.
};

struct WaitingDataset {
  std::string name;
  uint64_t retain_count = 0;
  uint64_t held_version_count = 0;  // Retained only until `retain_count` complete versions follow.
};

// The datasets whose retention waits for a complete version. See Client::MarkComplete.
struct RetentionBacklog {
  uint64_t dataset_count = 0;
  std::vector<WaitingDataset> datasets;  // At most the 20 that hold the most versions.
};

struct ClusterStatus {
  std::string cluster_id;
  std::string source;
  bool needs_recovery = false;  // The catalog does not match the source.
  // Hosts that have not reported their pins since a recovery, or a restart or election in etcd.
  // Until they do, or an operator releases them, the versions that they may hold are not collected.
  std::vector<std::string> awaited_hosts;
  std::vector<NodeInfo> nodes;
  std::vector<ClientInfo> clients;       // At most the 4,096 most recent reports.
  std::vector<std::string> problems;     // Each names a cause of failing requests, and its remedy.
  std::string unsupported_etcd_version;  // Empty if every member runs a supported release.
  RetentionBacklog retention_backlog;
  std::string epoch_id;         // Changes with each recovery.
  bool needs_adoption = false;  // Collection frees nothing from before the last recovery.
};

}  // namespace tidepool
