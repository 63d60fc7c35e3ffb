#pragma once

#include <boost/scope/fd_resource_traits.hpp>
#include <boost/scope/unique_resource.hpp>
#include <functional>

namespace tidepool {

struct CloseOnForkDeleter {
  void operator()(int descriptor) const noexcept;
};

// Owns a descriptor that is closed in forked children, as by FD_CLOFORK, which Linux lacks. A child
// therefore cannot keep its parent's connections open.
using CloseOnForkDescriptor =
    boost::scope::unique_resource<int, CloseOnForkDeleter, boost::scope::fd_resource_traits>;

// Takes the result of `open_descriptor`, which must not block, and keeps its errno. A fork() on
// another thread waits for this call. Thread-safe.
CloseOnForkDescriptor OpenCloseOnFork(const std::function<int()>& open_descriptor);

}  // namespace tidepool
