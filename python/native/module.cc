#include "bindings.h"

NB_MODULE(_native, module) {
  // Handles held by daemon threads are still alive when the interpreter exits.
  nanobind::set_leak_warnings(false);
  tidepool::BindVersion(module);
  tidepool::BindSamples(module);
  tidepool::BindOrders(module);
  tidepool::BindFormats(module);
  tidepool::BindDraft(module);
  tidepool::BindClient(module);
  tidepool::BindSnapshots(module);
  tidepool::BindExitMonitor(module);
  tidepool::BindMemory(module);
}
