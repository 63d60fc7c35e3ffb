// The replies of the fetch protocol's server side.
#pragma once

#include "read/fetch/subscription.h"
#include "read/protocol.h"
#include "rpc/rpc_server.h"

namespace tidepool {

// Returns how many blocks the next reply of `call` should have at most.
uint32_t GetReplyBlockLimit(const ServerCall& call);

// Sends `run`, with the end of the call if `is_last`, and waits until the socket accepts it.
// With `needs_acknowledgement`, the call stays open.
Task<> SendRun(ServerCall& call, BlockRun run, bool is_last, const Urgency& urgency,
               bool needs_acknowledgement = false);

// Tells a local client that the blocks of `subscription` are in shared memory, with one reply for
// each run of one tier.
void AnnounceSharedBlocks(ServerCall& call, const Subscription& subscription);

}  // namespace tidepool
