#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/control_generated.h"
#include "meta/epoch/service_context.h"
#include "meta/gc/mark_set.h"
#include "meta/gc/self_contained_versions.h"
#include "meta/gc/sweep_filter.h"
#include "meta/pins/pin_reregistration.h"
#include "meta/records/ownership.h"

namespace tidepool {

enum class CollectionMode : uint8_t {
  kDryRun,
  // Sweeps only datasets with a version or draft to collect, or with discarded blobs.
  kBackground,
  // Also lists every blob, which finds those that fenced writers uploaded late.
  kFull,
};

// The mark-and-sweep garbage collector.
//
// Its safety needs no lock and no clock, because garbage stays garbage. A version becomes
// kCollecting in a transaction that finds it unpinned, and can never be pinned afterwards. An
// attempt that is not open never opens again. A future version references only blobs of its own
// attempt and of a base that was marked. A collector may therefore pause for any time, and several
// may run at once. It frees only what its epoch owns: see ownership.h.
class Collector {
 public:
  Collector(ServiceContext& context, PinReregistration& rounds)
      : context_(context), rounds_(rounds) {}

  // An error in one dataset is returned after the others have been collected. Calls may overlap. If
  // one is collecting a dataset, a background collection skips it, and any other waits.
  Task<Result<wire::CollectReplyT>> Collect(CollectionMode mode);

  [[nodiscard]] uint64_t freed_bytes() const { return freed_bytes_; }

 private:
  // What one collection of one dataset removes.
  struct Plan {
    // Starts with the versions and attempts whose removal is already decided.
    Plan(DatasetStatePtr snapshot, const Ownership& epoch_ownership);

    DatasetStatePtr state;
    const Ownership* ownership;
    std::set<uint64_t> versions;
    std::set<uint64_t> unadopted_versions;  // Only the missing adoption keeps them.
    std::set<std::string> attempts;
    // If not empty, the sweep covers only these attempts, and the marks are complete only for them.
    std::set<std::string> swept_attempts;
    Status postponement;  // kStorageFull if a full source leaves a part to the next collection.
    bool needs_watermark = false;
    bool has_marked_inherited_blobs = true;  // Otherwise the sweep keeps all of them.
  };

  struct DraftProgress {
    WallTime last_upload;
    TimePoint observed_at;  // When this node first saw `last_upload`.
  };

  // Also forgets the progress of the drafts that are no longer open.
  std::set<std::string> FindDatasetsWithGarbage(const std::vector<DatasetStatePtr>& states);
  // Calls CollectDataset once no other call collects `dataset`.
  Task<Result<bool>> CollectExclusively(std::string dataset, CollectionMode mode, bool needs_sweep,
                                        const Ownership& ownership, wire::CollectReplyT& report);
  // Returns whether it has collected a version. Without `needs_sweep`, it sweeps only if a
  // background collection would.
  Task<Result<bool>> CollectDataset(std::string dataset, CollectionMode mode, bool needs_sweep,
                                    const Ownership& ownership, wire::CollectReplyT& report);
  // Repeats ProposePlan if etcd has restarted during it, because CommitPlan would then omit every
  // version.
  Task<Result<Plan>> ProposeCurrentPlan(std::string dataset, CollectionMode mode,
                                        const Ownership& ownership, wire::CollectReplyT& report);
  Task<Result<Plan>> ProposePlan(Plan plan, CollectionMode mode, wire::CollectReplyT& report);
  // Removes the versions that have a process pin, or may have one that the catalog lost.
  Task<Status> RemovePinnedVersions(const DatasetState& state, std::set<uint64_t>& versions,
                                    wire::CollectReplyT& report);
  Task<Result<bool>> IsAbandoned(const std::string& dataset, const DraftRecord& draft);
  // Makes the decisions permanent in the catalog and the source, and returns those that still held.
  Task<Result<Plan>> CommitPlan(const Plan& proposal);
  // If the source is full, it reduces `plan` to the versions and attempts that got their records.
  Task<Status> WritePlanRecords(Plan& plan);
  // A recovery that lacks the records of the collection then still knows that the blobs are gone.
  Task<Status> IndexPlanRecords(const Plan& plan);
  // The watermark shows a recovery that an old first endpoint has versions whose blobs are gone. If
  // the source is full, it succeeds and leaves `plan.needs_watermark` set for a call after the
  // sweep.
  Task<Status> WritePlanWatermark(Plan& plan);
  Task<Status> DeleteGarbage(Plan& plan, CollectionMode mode, wire::CollectReplyT& report);
  // Returns the only attempts in which `plan` leaves garbage, or none if that may be in any.
  Task<std::set<std::string>> FindAffectedAttempts(const Plan& plan);
  Task<Status> MarkBlobs(Plan& plan, MarkSet& marks);
  // Only the report of unadopted bytes needs these marks, so an unreadable manifest is no error.
  Task<Status> MarkUnadoptedBlobs(const Plan& plan, MarkSet& marks);
  Task<Status> SweepBlobs(const Plan& plan, const MarkSet& marks, CollectionMode mode,
                          wire::CollectReplyT& report);
  Task<Status> DeleteBlobs(const std::string& dataset, const std::vector<SourceObject>& blobs,
                           wire::CollectReplyT& report);
  Task<Status> PredictFreedBytes(const std::vector<SourceObject>& blobs,
                                 wire::CollectReplyT& report);
  Task<Status> FinishPlan(const Plan& plan);

  ServiceContext& context_;
  PinReregistration& rounds_;
  MarkMemory mark_memory_{context_.config.gc_memory};
  SweepFilter sweep_filter_{context_, mark_memory_};
  SelfContainedVersions self_contained_{context_};
  std::set<std::string> busy_datasets_;  // Only to avoid duplicate work.
  Signal dataset_released_;
  std::map<std::string, DraftProgress> draft_progress_;  // Of the open attempts.
  uint64_t freed_bytes_ = 0;
};

}  // namespace tidepool
