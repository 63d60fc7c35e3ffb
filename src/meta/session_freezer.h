#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "meta/membership.h"
#include "meta/session_registry.h"

namespace tidepool {

// Adds the holders of the catalog's pins, and its awaited sessions, that the roster omits. A backup
// can lack them, and so can a copy of the source that passes every check, because a roster write
// advances no stamp.
Task<Status> AddMissingSessions(Catalog& catalog, RosterStore& store);

// Replaces each idle session in the roster by the list of its pins, or removes it if it has none,
// so that a later pin round does not wait for a host or process that is gone. Its timeouts affect
// no pin's safety: a frozen session that opens again only needs a write to the source.
//
// The steps are: suspend it in the roster, raise the fence in the catalog, scan the pins, and check
// the round. An open precedes the fence and is scanned, or it sees the fence and the suspension.
// Not thread-safe.
class SessionFreezer {
 public:
  SessionFreezer(ServiceContext& context, const Membership& membership, PinRounds& rounds,
                 SessionRegistry& sessions)
      : context_(context), membership_(membership), rounds_(rounds), sessions_(sessions) {}

  // If `is_stopping`, the direct sessions that this node has served count as idle.
  Task<Status> FreezeIdleSessions(bool is_stopping = false);
  // Removes a direct session of `peer` from the roster. FreezeIdleSessions() repeats a failure.
  Task<Status> EndSession(wire::HostPinsT request, const PeerIdentity& peer);
  // Copies the sessions whose reports are overdue to the catalog, and erases the other copies. The
  // catalog may lack their pins, so nothing else names them after a restore of the source.
  Task<Status> SaveAwaitedSessions();

 private:
  // The `change_number` on which a decision is based, by session id.
  using Selection = std::map<std::string, uint64_t>;

  Task<Status> RemoveEndedSessions();
  Selection SelectIdleSessions(bool is_stopping);
  // Returns the suspended sessions, and the frozen ones that the catalog shows to be out of date.
  Task<Result<std::vector<wire::SessionT>>> SelectSessionsToScan();
  Task<Status> FreezeSessions(std::vector<wire::SessionT> sessions, uint64_t round_id);

  ServiceContext& context_;
  const Membership& membership_;
  PinRounds& rounds_;
  SessionRegistry& sessions_;
  std::set<std::string> ended_session_ids_;
  bool is_roster_complete_ = false;
  uint64_t saved_roster_number_ = 0;  // Of the last SaveAwaitedSessions() that is complete.
  // When this node first saw each active session, by id and `change_number`.
  std::map<std::pair<std::string, uint64_t>, TimePoint> activation_times_;
};

}  // namespace tidepool
