#include "blocking_call.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "conversions.h"

namespace tidepool {

ScopedGilRelease::~ScopedGilRelease() {
  try {
    PyEval_RestoreThread(thread_state_);
  } catch (...) {
    // Before 3.14, an exiting interpreter calls pthread_exit here, and unwinding through noexcept
    // frames would abort the process. Later versions block the thread, as this does.
    while (true) pause();
  }
}

bool RunSignalHandlers() {
  if (syscall(SYS_gettid) != getpid())
    return false;  // Python runs handlers only on the main thread.
  const nb::gil_scoped_acquire acquire;
  return PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0;
}

void RaiseError(const Error& error) {
  const nb::object exception =
      nb::module_::import_("tidepool.errors")
          .attr("create_error")(GetErrorCodeName(error.code), ByteString{error.message});
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

}  // namespace tidepool
