#pragma once

#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "meta/catalog/catalog.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/records/records.h"

namespace tidepool {

// The versions, drafts and named pins of one dataset at one revision. Copies share the records.
// Process pins and writers' fragments, which are numerous, are separate catalog keys.
class DatasetState {
 public:
  std::string name;
  Revision revision = 0;      // 0 if the dataset does not exist.
  Generation generation = 0;  // In which `revision` was read. A rollback reuses revisions.
  DatasetHead head;
  std::string encoded_head;  // As the catalog stores it.

  // Returns the records of one type in the order of their ids.
  template <typename Record>
  [[nodiscard]] auto GetRecords() const {
    return std::get<Table<Record>>(tables_) |
           std::views::transform([](const auto& entry) -> const Record& { return *entry.second; });
  }

  template <typename Record>
  [[nodiscard]] const Record* FindRecord(const std::string& id) const {
    const auto& table = std::get<Table<Record>>(tables_);
    const auto entry = table.find(id);
    return entry == table.end() ? nullptr : entry->second.get();
  }

  template <typename Record, typename Predicate>
  [[nodiscard]] const Record* FindLastRecord(Predicate predicate) const {
    for (const Record& record : GetRecords<Record>() | std::views::reverse) {
      if (std::invoke(predicate, record)) return &record;
    }
    return nullptr;
  }

  // A null `record` erases `id`.
  template <typename Record>
  void SetRecord(const std::string& id, std::shared_ptr<const Record> record) {
    auto& table = std::get<Table<Record>>(tables_);
    if (record) {
      table[id] = std::move(record);
    } else {
      table.erase(id);
    }
  }

  Status LoadRecord(const CatalogEntry& entry);

  // Fails with kNotFound if no version was ever committed.
  [[nodiscard]] Status CheckExists() const;
  [[nodiscard]] bool HasPendingChanges() const;
  // Returns whether the retention setting, or a deletion that it has started, is pending. While
  // the visible versions exceed the retention, a requested deletion counts too.
  [[nodiscard]] bool IsApplyingRetention() const;
  [[nodiscard]] const VersionRecord* FindVersion(uint64_t number) const;
  // Returns the visible version `number`, or the newest one for kLatestVersion. A `draft` name
  // replaces `number`, and selects the newest visible version with that name.
  [[nodiscard]] Result<const VersionRecord*> ResolveVersion(uint64_t number,
                                                            std::string_view draft = {}) const;
  // Returns the pin called `pin_name` that has not been released, or null.
  [[nodiscard]] const NamedPinRecord* FindNamedPin(std::string_view pin_name) const;

 private:
  template <typename Record>
  using Table = std::map<std::string, std::shared_ptr<const Record>>;

  std::tuple<Table<VersionRecord>, Table<DraftRecord>, Table<NamedPinRecord>> tables_;
};

using DatasetStatePtr = std::shared_ptr<const DatasetState>;

template <typename Record>
std::string GetKeyOfRecord(std::string_view dataset, const Record& record) {
  return GetRecordKey(dataset, std::format("{}/{}", Record::kKind, record.GetId()));
}

// Buffers changes to a snapshot of a dataset and of some separate keys. Reads see earlier changes.
// A change to a record invalidates references obtained from state().
class DatasetTransaction {
 public:
  DatasetTransaction(DatasetStatePtr snapshot, std::map<std::string, CatalogEntry> entries,
                     WallTime now);

  [[nodiscard]] const DatasetState& state() const {
    return changed_state_ ? *changed_state_ : *snapshot_;
  }
  [[nodiscard]] const DatasetStatePtr& snapshot() const { return snapshot_; }
  [[nodiscard]] int64_t now_ms() const { return now_ms_; }

  DatasetHead& MutateHead() { return MutateState().head; }

  template <typename Record>
  void PutRecord(const Record& record) {
    PutValue(GetKeyOfRecord(snapshot_->name, record), EncodeRecord(record));
    MutateState().SetRecord(record.GetId(), std::make_shared<const Record>(record));
  }

  template <typename Record>
  void SetRecordState(Record record, decltype(Record::state) state) {
    record.state = state;
    PutRecord(record);
  }

  template <typename Record>
  void EraseRecord(const Record& record) {
    ++MutateHead().erase_count;
    DeleteValue(GetKeyOfRecord(snapshot_->name, record));
    MutateState().template SetRecord<Record>(record.GetId(), nullptr);
  }

  // `key` must be one of the separate keys that were read. The value is empty if it is absent.
  [[nodiscard]] const std::string& GetValue(const std::string& key) const;
  void PutValue(const std::string& key, std::string value) { writes_[key] = std::move(value); }
  void DeleteValue(const std::string& key) { writes_[key].clear(); }
  void DeletePrefix(std::string prefix) {
    deleted_ranges_.push_back(MakePrefixRange(std::move(prefix)));
  }

  [[nodiscard]] size_t GetWriteCount() const { return writes_.size() + deleted_ranges_.size(); }
  [[nodiscard]] bool HasWrites() const { return changed_state_ || GetWriteCount() != 0; }
  // Returns the writes, conditional on everything that was read being unchanged. No change may
  // follow.
  [[nodiscard]] CatalogTransaction MakeCatalogTransaction();
  // Returns the dataset's state after that transaction succeeded at `revision`.
  DatasetStatePtr Finish(Revision revision);

 private:
  DatasetState& MutateState();

  DatasetStatePtr snapshot_;
  std::shared_ptr<DatasetState> changed_state_;
  std::map<std::string, CatalogEntry> entries_;
  std::map<std::string, std::string> writes_;  // An empty value deletes the key.
  std::vector<KeyRange> deleted_ranges_;
  int64_t now_ms_;
};

}  // namespace tidepool
