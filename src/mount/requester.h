// The process on whose behalf a FUSE worker thread is blocked.
#pragma once

namespace tidepool {

// Makes the sender of the current FUSE request the requester of the calling thread.
void RecordRequester();

// Returns whether the calling thread's requester has a fatal signal pending. It cannot exit before
// its request is answered, and the kernel sends no FUSE_INTERRUPT for a direct read. A mount's
// client must have this function as ClientOptions::is_interrupted.
bool IsRequesterKilled();

}  // namespace tidepool
