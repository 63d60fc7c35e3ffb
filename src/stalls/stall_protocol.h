#pragma once

#include <vector>

#include "control/protocol.h"
#include "read/delay_generated.h"
#include "stalls/stalls_generated.h"
#include "tidepool/stalls.h"

namespace tidepool {

// Served by nodes, which forward the events, and by every metadata node.
inline constexpr ControlMethod<wire::DelayReportT, wire::EmptyT> kReportDelays{120};
inline constexpr ControlMethod<wire::StallQueryT, wire::StallListT> kListStalls{121};

// Asks every metadata node, since each has its own record, and returns for each job the answer
// with the most lost time: a node that was restarted or paused has missed reports.
Task<Result<StallReport>> FetchStalls(RpcClient& rpc, std::vector<Address> metadata,
                                      StallQuery query);

}  // namespace tidepool
