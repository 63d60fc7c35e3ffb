#pragma once

#include <string>
#include <variant>
#include <vector>

#include "control/batcher.h"
#include "source/source_store.h"

namespace tidepool {

// Connects anew to each source server, because an established connection outlives its certificates.
// Appends each refused handshake to `problems` at once, so a cancellation keeps those found so far.
Task<Status> FindHandshakeProblems(Network& network, const SourceConfig& config, Security security,
                                   std::vector<std::string>& problems);

// Tests whether the source answers this metadata node. Concurrent callers share their requests.
// Not thread-safe.
class SourceProbe {
 public:
  SourceProbe(Clock& clock, const SourceConfig& config, SourceStore& source);

  // Succeeds once every endpoint has answered a request that was sent after the call.
  Task<Status> ProbeEndpoints() { return batcher_.Submit({}, {}); }
  // Ends only when no probe has succeeded for the source's `retry_timeout`.
  Task<Error> WaitForOutage();

 private:
  Task<Status> ProbeEndpoint(size_t index);
  Task<Status> WaitForAnswer();

  Clock& clock_;
  const SourceConfig& config_;
  SourceStore& source_;
  Batcher<std::monostate, void> batcher_;
};

}  // namespace tidepool
