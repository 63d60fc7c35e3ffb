#pragma once

#include <boost/scope/unique_fd.hpp>

namespace tidepool {

// Owns a POSIX file descriptor; `get()` returns it.
using FileDescriptor = boost::scope::unique_fd;

}  // namespace tidepool
