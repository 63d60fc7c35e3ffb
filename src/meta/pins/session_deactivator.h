#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "meta/membership/membership.h"
#include "meta/pins/session_registry.h"

namespace tidepool {

// Adds the holders of the catalog's pins, and its awaited sessions, that the pin session table
// omits. A backup can lack them, and so can a copy of the source that passes every check, because a
// pin session table write advances no watermark.
Task<Status> AddMissingSessions(Catalog& catalog, PinSessionTableStore& store);

// Replaces each idle session in the pin session table by the list of its pins, or removes it if it
// has none, so that a later pin round does not wait for a host or process that is gone. Its
// timeouts affect no pin's safety: an inactive session that opens again only needs a write to the
// source.
//
// The steps are: suspend it in the pin session table, raise the fence in the catalog, scan the
// pins, and check the round. An open precedes the fence and is scanned, or it sees the fence and
// the suspension. Not thread-safe.
class SessionDeactivator {
 public:
  SessionDeactivator(ServiceContext& context, const Membership& membership,
                     PinReregistration& rounds, SessionRegistry& sessions)
      : context_(context), membership_(membership), rounds_(rounds), sessions_(sessions) {}

  // If `is_stopping`, the direct sessions that this node has served count as idle.
  Task<Status> DeactivateIdleSessions(bool is_stopping = false);
  // Removes a direct session of `peer` from the pin session table. DeactivateIdleSessions() repeats
  // a failure.
  Task<Status> EndSession(wire::HostPinsT request, const PeerIdentity& peer);
  // Copies the sessions whose reports are overdue to the catalog, and erases the other copies. The
  // catalog may lack their pins, so nothing else names them after a restore of the source.
  Task<Status> SaveAwaitedSessions();

 private:
  // The `change_number` on which a decision is based, by session id.
  using Selection = std::map<std::string, uint64_t>;

  Task<Status> RemoveEndedSessions();
  Selection SelectIdleSessions(bool is_stopping);
  // Returns the suspended sessions, and the inactive ones that the catalog shows to be out of date.
  Task<Result<std::vector<wire::SessionT>>> SelectSessionsToScan();
  Task<Status> DeactivateSessions(std::vector<wire::SessionT> sessions, uint64_t round_id);

  ServiceContext& context_;
  const Membership& membership_;
  PinReregistration& rounds_;
  SessionRegistry& sessions_;
  std::set<std::string> ended_session_ids_;
  bool is_session_table_complete_ = false;
  uint64_t saved_session_table_number_ = 0;  // Of the last SaveAwaitedSessions() that is complete.
  // When this node first saw each active session, by id and `change_number`.
  std::map<std::pair<std::string, uint64_t>, TimePoint> activation_times_;
};

}  // namespace tidepool
