#include "meta/membership/membership_log.h"

#include <utility>

#include "meta/catalog/catalog_keys.h"

namespace tidepool {
namespace {

// The head, the new log entry and the oldest one take the other keys.
constexpr size_t kMaxChangeCount = kMaxKeysPerTransaction - 3;
// With members that have many long addresses, these keep a transaction below etcd's limit of
// 1.5 MiB, and a page of the log below that of its gateway.
constexpr size_t kMaxChangeBytes = size_t{256} << 10;
constexpr size_t kLogPageSize = 8;

// The records may be newer than the returned head. The log from that head makes them consistent.
Task<Result<MemberChanges>> ScanMembers(Catalog& catalog) {
  const Result<CatalogEntry> head_entry = co_await catalog.ReadEntry(kMemberHeadKey);
  if (!head_entry) co_return std::unexpected(head_entry.error());
  const Result<MemberHead> head = DecodeRecord<MemberHead>(head_entry->value);
  if (!head) co_return std::unexpected(head.error());
  MemberChanges list{.head = *head, .revision = head_entry->revision, .is_whole_list = true};
  const Status status =
      co_await catalog.ScanPrefix(GetMemberKey(), [&](const CatalogEntry& entry) -> Status {
        const Result<MemberRecord> record = DecodeRecord<MemberRecord>(entry.value);
        if (!record) return AddContext(record.error(), entry.key);
        list.records[record->member.name] = *record;
        return {};
      });
  co_return status.transform([&] { return std::move(list); });
}

// Adds the first of `entries` that continue `changes`.
Status AppendLogEntries(const std::vector<CatalogEntry>& entries, MemberChanges& changes) {
  for (const CatalogEntry& entry : entries) {
    const Result<MemberChange> change = DecodeRecord<MemberChange>(entry.value);
    if (!change) return AddContext(change.error(), entry.key);
    if (change->previous_revision != changes.revision) break;
    for (const MemberRecord& record : change->records) changes.records[record.member.name] = record;
    changes.revision = entry.revision;
    ++changes.head.number;
  }
  return {};
}

}  // namespace

Task<Result<MemberChanges>> ReadMemberChanges(Catalog& catalog, MemberHead head,
                                              Revision revision) {
  Result<MemberChanges> changes = MemberChanges{.head = head, .revision = revision};
  for (bool needs_scan = revision == 0;;) {
    if (needs_scan) changes = co_await ScanMembers(catalog);
    if (!changes) co_return changes;
    const KeyRange log{.begin = GetMemberChangeKey(changes->head.number + 1),
                       .end = GetMemberChangeKey(UINT64_MAX),
                       .limit = kLogPageSize};
    const Result<CatalogReply> reply =
        co_await catalog.Execute({.reads = {{.begin = kMemberHeadKey}, log}});
    if (!reply) co_return std::unexpected(reply.error());
    const Revision previous_revision = changes->revision;
    if (const Status status = AppendLogEntries(reply->reads[1], *changes); !status)
      co_return std::unexpected(status.error());
    if (const CatalogEntry entry = reply->GetEntry(0); entry.revision == changes->revision) {
      co_return DecodeRecord<MemberHead>(entry.value).transform([&](const MemberHead& new_head) {
        changes->head = new_head;
        return std::move(*changes);
      });
    }
    needs_scan = changes->revision == previous_revision;
  }
}

MemberTransactionBuilder::MemberTransactionBuilder(MemberHead head, Revision revision)
    : head_(head),
      change_{.previous_revision = revision},
      transaction_{.conditions = {{kMemberHeadKey, revision}}} {
  ++head_.number;
}

void MemberTransactionBuilder::AddChange(MemberRecord previous, Member member) {
  previous.member.is_available = member.is_available;
  const uint64_t description_number =
      previous.member == member ? previous.GetDescriptionNumber() : head_.number;
  const MemberRecord& record =
      change_.records.emplace_back(std::move(member), head_.number, description_number);
  std::string key = GetMemberKey(record.member.name);
  if (record.member.addresses.empty()) {
    transaction_.deletes.push_back({.begin = std::move(key)});
    head_.last_removal_number = head_.number;
  } else {
    transaction_.puts.push_back({std::move(key), EncodeRecord(record)});
    byte_count_ += transaction_.puts.back().value.size();
  }
}

bool MemberTransactionBuilder::IsFull() const {
  return change_count() == kMaxChangeCount || byte_count_ > kMaxChangeBytes;
}

CatalogTransaction MemberTransactionBuilder::Finish() {
  transaction_.puts.push_back({kMemberHeadKey, EncodeRecord(head_)});
  transaction_.puts.push_back({GetMemberChangeKey(head_.number), EncodeRecord(change_)});
  if (head_.number > kMemberLogLength)
    transaction_.deletes.push_back({.begin = GetMemberChangeKey(head_.number - kMemberLogLength)});
  return std::move(transaction_);
}

}  // namespace tidepool
