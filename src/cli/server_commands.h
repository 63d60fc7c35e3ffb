#pragma once

namespace tidepool {

// Enables informational logs and raises the limit on open files, whose usual value of 1,024 is far
// below a server's connection count.
void PrepareServerProcess();

}  // namespace tidepool
