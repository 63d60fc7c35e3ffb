// The audit log: lines with the message "audit" in the log of the process that decides a request.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace tidepool {

struct AuditEvent {
  std::string_view action;
  std::string identity;  // The certificate's name. Empty without TLS, and for the service itself.
  std::string address;
  std::string dataset;
  std::string target;  // What the action applies to, such as "version 3".
};

// Precedes a change, so that the log also has the changes whose request was interrupted.
void LogAuditStart(const AuditEvent& event);
// Logs the outcome "succeeded", "refused" for kPermissionDenied, or "failed".
void LogAuditOutcome(const AuditEvent& event, const Status& status);

}  // namespace tidepool
