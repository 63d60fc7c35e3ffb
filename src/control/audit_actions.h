// The names of the control methods in the audit log.
#pragma once

#include <string_view>

#include "base/audit_log.h"
#include "io/network.h"
#include "rpc/method.h"

namespace tidepool {

// Returns the event of a request by `peer`, without a dataset and a target.
AuditEvent MakeAuditEvent(Method method, const PeerIdentity& peer);

// For RpcServerOptions::on_refusal.
void LogRoleRefusal(Method method, const PeerIdentity& peer, const Status& refusal);

}  // namespace tidepool
