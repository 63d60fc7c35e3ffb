#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "control/protocol.h"
#include "meta/epoch/epoch_catalog.h"
#include "meta/recovery/epoch_merge.h"

namespace tidepool {

// Copies the source records to the next epoch, and derives the catalog's entries from them.
class CatalogBuilder {
 public:
  CatalogBuilder(SourceStore& source, EpochRecord old_epoch, EpochRecord new_epoch,
                 bool accepts_loss)
      : source_(source),
        old_epoch_(std::move(old_epoch)),
        new_epoch_(std::move(new_epoch)),
        accepts_loss_(accepts_loss) {}

  // Precedes every read of a record.
  Task<Status> MarkDisk();

  // Reads the index, which must precede the records, because the old epoch may still add to both.
  Task<Status> ListDirectories();

  // `highest_number` is that of the replaced catalog.
  Task<Status> StartNumberRange(uint64_t highest_number, Random& random);

  Task<Status> ListOldRecords();

  // Adds `paths` to the old epoch's index, so that the merge treats them as lost, also if it is
  // repeated after the catalog that names them has been erased.
  Task<Status> IndexLostRecords(std::vector<RecordPath> paths);

  // Makes the new epoch's directory equal to the merge of the listed records. `old_datasets` has
  // the catalog of the old epoch, or is null.
  Task<Status> CopyRecords(const DatasetCache* old_datasets = nullptr);

  // Follows the last change that the old epoch can acknowledge. Any request may reach another disk
  // that is attached for a while, also a copy of this one, so each result is obtained on both sides
  // of a marker that only the proper disk has. A wrong success takes two such periods.
  Task<Status> CompleteCopies();

  Task<Status> DeleteCopies();

  void BuildEntries();

  [[nodiscard]] const EpochRecord& old_epoch() const { return old_epoch_; }
  [[nodiscard]] const EpochRecord& new_epoch() const { return new_epoch_; }
  [[nodiscard]] const std::vector<EpochDirectory>& directories() const { return directories_; }
  [[nodiscard]] const MergedRecords& copies() const { return copies_; }
  [[nodiscard]] const std::vector<CatalogEntry>& entries() const { return entries_; }
  [[nodiscard]] const wire::RecoverReplyT& report() const { return report_; }

 private:
  static std::string EncodeCopy(const DatasetRecord& record);

  static Status ExpectSameDisk(bool is_same_disk);

  Task<Status> WriteMarker(RecoveryMarker marker);

  Task<Status> CheckMarker(RecoveryMarker marker);

  // An old disk lists versions and pins whose records the current one has erased since.
  Task<Status> VerifyOriginals();

  Task<Status> VerifyCopies();

  Task<Status> DeleteKeys(const std::vector<std::string>& keys);

  void AddRecord(const std::string& dataset, VersionRecord version);

  void AddRecord(const std::string& dataset, const NamedPinRecord& pin);

  void AddRecord(const std::string& dataset, RetentionRecord retention);

  SourceStore& source_;
  EpochRecord old_epoch_;
  EpochRecord new_epoch_;
  bool accepts_loss_;
  std::vector<EpochDirectory> directories_;  // That of `old_epoch_` is first.
  EpochMerger merger_{source_};
  MergedRecords copies_;
  // With their keys. A listing cannot show that these were stored.
  std::vector<std::pair<std::string, DatasetRecord>> overwritten_copies_;
  std::map<std::string, DatasetHead> heads_;
  std::set<std::string> visible_datasets_;
  std::vector<CatalogEntry> entries_;
  wire::RecoverReplyT report_;
};

}  // namespace tidepool
