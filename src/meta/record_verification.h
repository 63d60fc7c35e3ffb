#pragma once

#include <string>

#include "meta/service_context.h"

namespace tidepool {

// Marks the catalog as outdated, and fails, if the source has a record that the catalog lacks. It
// checks `dataset`, or all datasets if that is empty.
Task<Status> VerifyRecords(ServiceContext& context, std::string dataset);

}  // namespace tidepool
