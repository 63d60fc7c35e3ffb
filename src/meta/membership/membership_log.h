// The member list in the catalog: a head, one record for each member, and a log of the latest
// changes. A metadata node follows the log, because etcd reads a whole range to filter it by
// revision, and reports no deleted keys.
#pragma once

#include <map>
#include <string>

#include "meta/catalog/catalog.h"
#include "meta/records/records.h"

namespace tidepool {

// A node that falls further behind reads the whole list.
inline constexpr uint64_t kMemberLogLength = 256;

struct MemberChanges {
  MemberHead head;
  Revision revision = 0;  // Of `head`.
  bool is_whole_list = false;
  std::map<std::string, MemberRecord> records;  // That of a removed member has no addresses.
};

// Returns the changes since the list with `head` and `revision`, or the whole list if `revision` is
// 0 or the log does not continue it.
Task<Result<MemberChanges>> ReadMemberChanges(Catalog& catalog, MemberHead head, Revision revision);

// Builds the transaction that replaces the list with `head` and `revision` by its successor.
class MemberTransactionBuilder {
 public:
  MemberTransactionBuilder(MemberHead head, Revision revision);

  // Replaces the record `previous`. A `member` without addresses is removed. Requires !IsFull().
  void AddChange(MemberRecord previous, Member member);
  [[nodiscard]] bool IsFull() const;
  [[nodiscard]] size_t change_count() const { return change_.records.size(); }
  [[nodiscard]] uint64_t list_number() const { return head_.number; }
  CatalogTransaction Finish();

 private:
  MemberHead head_;
  MemberChange change_;
  CatalogTransaction transaction_;
  size_t byte_count_ = 0;
};

}  // namespace tidepool
