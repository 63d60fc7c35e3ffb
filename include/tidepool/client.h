#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tidepool/catalog.h"
#include "tidepool/dataset_path.h"
#include "tidepool/draft.h"
#include "tidepool/error.h"
#include "tidepool/stalls.h"
#include "tidepool/version.h"

namespace tidepool {

// Returns the directory that `tidepool up` uses by default: $XDG_STATE_HOME/tidepool, or
// ~/.local/state/tidepool.
std::filesystem::path GetDefaultDataDirectory();

// Returns `explicit_path` if it is not empty, else $TIDEPOOL_CONFIG, else client.toml in the
// default data directory. A directory stands for its client.toml.
Result<std::filesystem::path> FindClientConfig(const std::filesystem::path& explicit_path = {});

struct ClientOptions {
  std::filesystem::path config_path;  // See FindClientConfig.
  // Polled on the blocked thread every 50 ms. Returning true ends the call with kCancelled.
  std::function<bool()> is_interrupted;
  // If set, the first use fails unless a metadata node accepts a connection within this time.
  std::optional<std::chrono::nanoseconds> connect_timeout;
  // Reads every byte from the source tier, to check the durable copy.
  bool bypasses_caches = false;
};

struct OpenOptions {
  uint64_t version = kLatestVersion;
  // Opens the version of this named pin, and creates the pin on `version` if it does not exist.
  // The named pin lasts until ReleasePin.
  std::string pin;
  // If set, the open fails with kConflict unless the version has this VersionInfo::content_id.
  std::string content_id;
  // If set, it replaces `version`, and selects the newest visible version with this draft name. The
  // version of an existing `pin` must have the name.
  std::string draft;
  // If false, a missing `pin` is kNotFound.
  bool creates_pin = true;
};

// Totals of one client in this process. The tiers count bytes delivered to callers, by the tier
// that held them.
struct ReadCounters {
  uint64_t memory_bytes = 0;
  uint64_t flash_bytes = 0;
  uint64_t peer_bytes = 0;
  uint64_t regional_bytes = 0;
  uint64_t source_bytes = 0;
  uint64_t hedged_bytes = 0;  // Requested twice by this process. Nodes count their own.
};

// The entry point of the library. Thread-safe. Copies, and the versions and drafts opened through
// them, share one I/O thread and its connections, which end with the last of them.
//
// A client may be used after fork(): the child reconnects on first use, shares no thread, lock or
// socket with its parent, and never releases its parent's pins.
class Client {
 public:
  class Impl;
  explicit Client(std::shared_ptr<Impl> impl);

  // Reads the configuration. Connections are made on first use.
  static Result<Client> Connect(ClientOptions options = {});

  // Accepts what ParseVersionNumber does, or else the draft name of a visible version, which
  // selects the newest version of that name.
  [[nodiscard]] Result<uint64_t> ResolveVersion(std::string_view dataset,
                                                std::string_view version) const;
  // Like ResolvePath, but fails with kConflict if several versions have the draft name, including
  // recently deleted ones. A repeated deletion of its result therefore deletes no second version.
  [[nodiscard]] Result<DatasetPath> ResolveUniquePath(std::string_view text) const;
  // Like ParseDatasetPath, with the versions of ResolveVersion.
  [[nodiscard]] Result<DatasetPath> ResolvePath(std::string_view text) const;

  [[nodiscard]] Result<Version> Open(std::string_view dataset,
                                     const OpenOptions& options = {}) const;

  // Pins the version of Version::GetHandle(). A deleted version opens while the original pin
  // exists, and is kNotFound afterwards. Fails with kConflict if its number now has other content.
  [[nodiscard]] Result<Version> OpenHandle(std::string_view handle) const;

  [[nodiscard]] Result<Draft> Publish(std::string_view dataset,
                                      const PublishOptions& options = {}) const;

  // Joins the attempt of Draft::GetHandle(). Fails with kConflict if it was fenced. A recently
  // committed attempt can be joined to repeat its commit.
  [[nodiscard]] Result<Draft> JoinDraft(std::string_view handle, std::string_view writer) const;
  // Returns the drafts that are neither committed nor aborted, oldest first.
  [[nodiscard]] Result<std::vector<OpenDraftInfo>> ListDrafts(std::string_view dataset) const;
  // Returns a number that identifies the dataset's current SnapshotJob attempt while no version
  // shows that attempt, and otherwise 0. Another writer's checkpoint would end it.
  [[nodiscard]] Result<uint64_t> FindUnpublishedAttempt(std::string_view dataset) const;
  // Like Draft::Abort. It does not join the draft, so it needs no space in the source.
  [[nodiscard]] Status AbortDraft(std::string_view handle) const;

  [[nodiscard]] Result<std::vector<DatasetInfo>> ListDatasets() const;
  // Returns the newest snapshot of each readable dataset that has one.
  [[nodiscard]] Result<std::vector<SnapshotInfo>> ListSnapshots() const;
  // Returns the visible versions, oldest first.
  [[nodiscard]] Result<std::vector<VersionInfo>> ListVersions(std::string_view dataset) const;
  // Like ListVersions, and also shows whether a newer version has been deleted.
  [[nodiscard]] Result<VersionHistory> GetVersionHistory(std::string_view dataset) const;
  // The history's `highest_number` without its versions, or 0 if the service refuses the request.
  // It needs no lease on the source, so it omits the commits of a cluster that has taken over.
  [[nodiscard]] Result<uint64_t> GetHighestNumber(std::string_view dataset) const;

  // Idempotent: an existing pin is returned, unless it contradicts an explicit `version`.
  [[nodiscard]] Result<PinInfo> CreatePin(std::string_view dataset, uint64_t version,
                                          std::string_view name) const;
  // The same for a path of ParseUnresolvedPath.
  [[nodiscard]] Result<PinInfo> CreatePin(const DatasetPath& path, std::string_view name) const;
  // The same, but `version` may be deleted if it is from before a recovery and not yet collected.
  [[nodiscard]] Result<PinInfo> PinDeletedVersion(std::string_view dataset, uint64_t version,
                                                  std::string_view name) const;
  // Returns named pins and process pins, of every dataset if `dataset` is empty.
  [[nodiscard]] Result<std::vector<PinInfo>> ListPins(std::string_view dataset = {}) const;
  [[nodiscard]] Status ReleasePin(std::string_view dataset, std::string_view name) const;
  // The same, but only if the pin holds `version`, unless that is kLatestVersion. Returns the pin.
  [[nodiscard]] Result<PinInfo> ReleasePin(std::string_view dataset, uint64_t version,
                                           std::string_view name) const;
  // Declares a host lost: releases its process pins, and collection no longer waits for its report.
  // For a running node, and for each process of "direct:HOSTNAME" whose exit this machine cannot
  // prove, it keeps the pins and the wait, and gives kConflict.
  [[nodiscard]] Status ReleaseHost(std::string_view host) const;
  // The same, but it includes those processes.
  [[nodiscard]] Status ForceReleaseHost(std::string_view host) const;
  // Only ends that wait, and keeps the pins that the catalog lists. Gives kNotFound without a wait.
  [[nodiscard]] Status ReleaseAwaitedHost(std::string_view host) const;

  // Publishes a new version with the objects of `version`, without copying their bytes.
  [[nodiscard]] Result<VersionInfo> RollBack(std::string_view dataset, uint64_t version) const;
  // The same for a path of ParseUnresolvedPath.
  [[nodiscard]] Result<VersionInfo> RollBack(const DatasetPath& path) const;
  // Returns the usage of every visible version, oldest first, or only that of `version`. With
  // kLatestVersion, a `draft` name selects the newest version of that name.
  [[nodiscard]] Result<std::vector<VersionUsage>> MeasureUsage(
      std::string_view dataset, std::optional<uint64_t> version = std::nullopt,
      std::string_view draft = {}) const;

  // Hides the version from new readers. Pinned readers continue.
  [[nodiscard]] Status DeleteVersion(std::string_view dataset, uint64_t version) const;
  // Keeps only the newest `retain_count` versions from now on, or all if it is 0. A job passes its
  // newest checkpoint as `job_version`, and gets kConflict if another job has succeeded it.
  [[nodiscard]] Status SetRetention(std::string_view dataset, uint64_t retain_count,
                                    uint64_t job_version = 0) const;
  // Declares that the newest objects are a finished save, so that retention may delete the partial
  // versions before it. Publishes them as a complete version, unless the latest version is one.
  [[nodiscard]] Result<VersionInfo> MarkComplete(std::string_view dataset) const;
  [[nodiscard]] Result<CollectionReport> CollectGarbage(bool is_dry_run = false) const;
  // Lets collection free what was written before the recovery that began `epoch_id`, which is in
  // ClusterStatus. Call it only if the restore of the source is finished, and no other cluster uses
  // one of its endpoints. Gives kConflict if the source is known to be incomplete.
  [[nodiscard]] Status AdoptInheritedData(std::string_view epoch_id) const;
  // Rebuilds the catalog from the records in the source tier. It refuses a source that is known to
  // lack records, unless `accepts_loss`.
  [[nodiscard]] Result<RecoveryReport> Recover(bool accepts_loss = false) const;
  [[nodiscard]] Result<ClusterStatus> GetClusterStatus() const;
  // Needs neither etcd nor the source.
  [[nodiscard]] Result<StallReport> ListStalls(const StallQuery& query = {}) const;

  [[nodiscard]] ReadCounters GetReadCounters() const;

 private:
  friend class SnapshotJob;

  std::shared_ptr<Impl> impl_;
};

}  // namespace tidepool
