#pragma once

#include <type_traits>
#include <utility>

#include "bindings.h"
#include "tidepool/error.h"
#include "tidepool/version.h"

namespace tidepool {

// Like nb::gil_scoped_release, but safe on a daemon thread while the interpreter exits.
class ScopedGilRelease {
 public:
  ScopedGilRelease() : thread_state_(PyEval_SaveThread()) {}
  ScopedGilRelease(const ScopedGilRelease&) = delete;
  ScopedGilRelease& operator=(const ScopedGilRelease&) = delete;
  ~ScopedGilRelease();

 private:
  PyThreadState* thread_state_;
};

// The Version that a Python object owns. Its destruction waits for the release of the pin, and so
// runs without the GIL. It must outlive its copies.
class OwnedVersion : public Version {
 public:
  explicit OwnedVersion(Version version) : Version(std::move(version)) {}
  OwnedVersion(OwnedVersion&&) = default;
  ~OwnedVersion() {
    const ScopedGilRelease release;
    const Version last_copy(std::move(*this));
  }
};

// Runs Python's pending signal handlers and returns whether one raised an exception, which stays
// set for CallBlocking. The caller does not hold the GIL.
bool RunSignalHandlers();

// Raises the class in tidepool.errors that matches `error.code`.
[[noreturn]] void RaiseError(const Error& error);

template <typename T>
T GetValueOrRaise(Result<T> result) {
  if (!result) RaiseError(result.error());
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

// Calls `function`, which returns a Result, without the GIL. Returns its value or raises.
template <typename Function>
auto CallBlocking(const Function& function) {
  auto result = [&] {
    const ScopedGilRelease release;
    return function();
  }();
  if (PyErr_Occurred() != nullptr) throw nb::python_error();
  return GetValueOrRaise(std::move(result));
}

}  // namespace tidepool
