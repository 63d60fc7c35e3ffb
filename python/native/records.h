#pragma once

#include <vector>

#include "bindings.h"
#include "tidepool/client.h"

// Converts the library's records to the classes of the same names in tidepool.records.

namespace tidepool {

nb::object ConvertRecord(const DatasetPath& path);
nb::object ConvertRecord(const DatasetInfo& dataset);
nb::object ConvertRecord(const VersionInfo& version);
nb::object ConvertRecord(const OpenDraftInfo& draft);
nb::object ConvertRecord(const VersionUsage& usage);
nb::object ConvertRecord(const ObjectChange& change);
nb::object ConvertRecord(const PinInfo& pin);
nb::object ConvertRecord(const CollectionReport& report);
nb::object ConvertRecord(const RecoveryReport& report);
nb::object ConvertRecord(const NodeInfo& node);
nb::object ConvertRecord(const ClusterStatus& status);
nb::object ConvertRecord(const ReadCounters& counters);

template <typename Record>
nb::list ConvertRecords(const std::vector<Record>& records) {
  nb::list converted;
  for (const Record& record : records) converted.append(ConvertRecord(record));
  return converted;
}

}  // namespace tidepool
