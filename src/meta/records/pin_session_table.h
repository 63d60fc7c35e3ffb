// The pin session table lists the pin sessions that may hold process pins. The source holds it, so
// it is correct whatever etcd remembers. Collection depends on two invariants:
//
// - A pin is acknowledged only while its session is active in the pin session table
// (SessionRegistry).
// - The catalog is trusted to hold a session's pins only if the session has reported them in the
//   current pin round, a period in which etcd cannot have lost a write (PinReregistration).
//
// Each endpoint other than the control endpoint has a pin session table without sessions. Its
// `round_epoch_id` is the epoch that owns the endpoint, and it carries the takeover requests for
// that endpoint.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "control/batcher.h"
#include "control/control_generated.h"
#include "meta/records/records.h"
#include "source/source_identity.h"

namespace tidepool {

// The awaited host that stands for the sessions of a corrupt or hidden pin session table.
inline constexpr const char* kUnknownHoldersName = "unknown-holders";

// Returns the name under which an operator sees a session or a pin group.
template <typename Record>
std::string GetHolderName(const Record& record) {
  return record.is_direct ? "direct:" + record.host : record.host;
}

// See control.fbs for the fields.
struct PinSessionTable {
  uint64_t number = 0;  // Increases with each change. 0 if the source has no pin session table.
  wire::PinSessionTableT header;                                // Its `sessions` are empty.
  std::map<std::string, wire::SessionT, std::less<>> sessions;  // By id.

  [[nodiscard]] const wire::SessionT* FindSession(std::string_view id) const;
  [[nodiscard]] bool IsAwaited(const wire::SessionT& session) const {
    return session.reported_round_id != header.round_id;
  }
  // Returns whether `session` may hold a pin on `version` that the catalog has lost.
  [[nodiscard]] bool MayHoldLostPin(const wire::SessionT& session, std::string_view dataset,
                                    const VersionRecord& version) const;
  [[nodiscard]] std::vector<std::string> ListAwaitedHosts() const;
  // Also invalidates every decision that was based on the session's previous `change_number`.
  void SetSessionState(wire::SessionT& session, wire::SessionState state) const;
  // Adds the awaited session kUnknownHoldersName, which only an operator dismisses.
  void AwaitUnknownHolders();
};

// Reads and changes the pin session table in the source. Each change creates the object with the
// next number, so concurrent writers conflict. Not thread-safe.
class PinSessionTableStore {
 public:
  // Returns whether it changed the pin session table. It runs again until it returns false, also on
  // its own result, and never after its caller was cancelled.
  using Change = std::function<bool(PinSessionTable&)>;

  // The optional `check_source` fails if the endpoint is on a wrong disk. It precedes each write,
  // and each change of current() to another pin round.
  explicit PinSessionTableStore(SourceStore& source,
                                std::function<Task<Status>()> check_source = {},
                                size_t endpoint_index = kControlEndpointIndex);

  // The last pin session table that was read. A reference into it is invalid after a suspension.
  [[nodiscard]] const PinSessionTable& current() const { return session_table_; }
  [[nodiscard]] std::string GetPinSessionTablePath(uint64_t number) const;
  // Returns the sessions of current() that have `boot_id`.
  std::span<const wire::SessionT* const> FindSessionsOfBoot(const std::string& boot_id);

  // On success, current() includes every change that was written before the call.
  Task<Status> Refresh() { return reads_.Submit({}, {}); }
  // Like Refresh(), but supersedes a corrupt pin session table with the last intact one and
  // kUnknownHoldersName. Until the next change, a metadata node that has an intact copy of the
  // corrupt pin session table supersedes the repair with that copy.
  Task<Status> RefreshOrRepair();
  Task<Status> Update(Change change) { return updates_.Submit({}, std::move(change)); }

 private:
  using ChangeBatcher = Batcher<Change, void>;

  [[nodiscard]] uint64_t ParseNumber(const std::string& path) const;
  Task<Status> ReadLatest();
  Task<Result<PinSessionTable>> ReadPinSessionTable(uint64_t number);
  Task<Status> ApplyChanges(const ChangeBatcher::Batch& batch);
  Task<Status> WritePinSessionTable(PinSessionTable session_table);
  Task<> DeleteObsoleteObjects();

  SourceStore& source_;
  std::function<Task<Status>()> check_source_;
  std::string prefix_;
  // Precedes every pin session table that existed at the last listing. A listing from the start of
  // `prefix_` would scan a versioned bucket's delete marker of each earlier pin session table.
  std::string start_after_;
  PinSessionTable session_table_;
  PinSessionTable written_session_table_;  // Saves reading it back.
  std::map<std::string, std::vector<const wire::SessionT*>> sessions_by_boot_id_;
  uint64_t indexed_number_ = 0;  // The pin session table to which `sessions_by_boot_id_` refers.
  std::vector<std::string> obsolete_paths_;
  Batcher<std::monostate, void> reads_;
  ChangeBatcher updates_;
  TaskGroup cleanup_;
};

}  // namespace tidepool
