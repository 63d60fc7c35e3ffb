#include "bindings.h"

namespace tidepool {

// `create_exit_monitor` returns a callback for the PY_UNWIND event of `sys.monitoring`, which
// passes each SystemExit to `on_exit`. A callback in Python would run for every exception, where a
// signal handler or the recursion limit could replace that exception.
void BindExitMonitor(nb::module_& module) {
  module.def("create_exit_monitor", [](const nb::callable& on_exit) {
    return nb::cpp_function(
        [on_exit](nb::handle /*code*/, nb::handle /*offset*/, nb::handle error) {
          if (PyErr_GivenExceptionMatches(error.ptr(), PyExc_SystemExit) != 0) on_exit(error);
        });
  });
}

}  // namespace tidepool
