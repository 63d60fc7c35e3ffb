#include "base/audit_log.h"

#include "base/log.h"

namespace tidepool {
namespace {

void LogEvent(const AuditEvent& event, std::string_view outcome, std::string_view reason = {}) {
  LogInfo("audit", {{"action", event.action},
                    {"outcome", outcome},
                    {"identity", event.identity},
                    {"address", event.address},
                    {"dataset", event.dataset},
                    {"target", event.target},
                    {"reason", reason}});
}

}  // namespace

void LogAuditStart(const AuditEvent& event) { LogEvent(event, "started"); }

void LogAuditOutcome(const AuditEvent& event, const Status& status) {
  if (status) {
    LogEvent(event, "succeeded");
  } else {
    const Error& error = status.error();
    LogEvent(event, error.code == ErrorCode::kPermissionDenied ? "refused" : "failed",
             error.message);
  }
}

}  // namespace tidepool
