#pragma once

#include <nanobind/nanobind.h>

// The extension module tidepool._native mirrors include/tidepool. The Python package adds default
// arguments, pickling and file objects.

namespace tidepool {

namespace nb = nanobind;

void BindVersion(nb::module_& module);
void BindSamples(nb::module_& module);
void BindOrders(nb::module_& module);
void BindFormats(nb::module_& module);
void BindDraft(nb::module_& module);
void BindClient(nb::module_& module);
void BindSnapshots(nb::module_& module);
void BindExitMonitor(nb::module_& module);
void BindMemory(nb::module_& module);

}  // namespace tidepool
