#include "records.h"

#include <chrono>

#include "conversions.h"

namespace tidepool {
namespace {

using nb::literals::operator""_a;

nb::object GetRecordClass(const char* name) {
  return nb::module_::import_("tidepool.records").attr(name);
}

nb::object ConvertTimestamp(Timestamp timestamp) {
  const nb::module_ datetime = nb::module_::import_("datetime");
  const std::chrono::duration<double> seconds = timestamp.time_since_epoch();
  return datetime.attr("datetime").attr("fromtimestamp")(seconds.count(), datetime.attr("UTC"));
}

}  // namespace

nb::object ConvertRecord(const DatasetPath& path) {
  return GetRecordClass("DatasetPath")(
      "dataset"_a = path.dataset,
      "version"_a = path.version == kLatestVersion ? nb::none() : nb::cast(path.version),
      "key"_a = ByteString{path.key});
}

nb::object ConvertRecord(const DatasetInfo& dataset) {
  return GetRecordClass("DatasetInfo")(
      "name"_a = dataset.name, "latest_version"_a = dataset.latest_version,
      "version_count"_a = dataset.version_count, "retain_count"_a = dataset.retain_count);
}

nb::object ConvertRecord(const VersionInfo& version) {
  return GetRecordClass("VersionInfo")(
      "dataset"_a = version.dataset, "number"_a = version.number,
      "object_count"_a = version.object_count, "total_bytes"_a = version.total_bytes,
      "published_at"_a = ConvertTimestamp(version.published_at), "draft"_a = version.draft,
      "is_checkpoint"_a = version.is_checkpoint, "content_id"_a = version.content_id,
      "is_partial"_a = version.is_partial);
}

nb::object ConvertRecord(const OpenDraftInfo& draft) {
  return GetRecordClass("OpenDraftInfo")(
      "handle"_a = draft.handle, "name"_a = draft.name, "is_checkpoint"_a = draft.is_checkpoint,
      "has_base"_a = draft.has_base, "created_at"_a = ConvertTimestamp(draft.created_at));
}

nb::object ConvertRecord(const VersionUsage& usage) {
  return GetRecordClass("VersionUsage")(
      "version"_a = ConvertRecord(usage.version), "unique_bytes"_a = usage.unique_bytes,
      "shared_bytes"_a = usage.shared_bytes, "cached_bytes"_a = usage.cached_bytes);
}

nb::object ConvertRecord(const ObjectChange& change) {
  const auto convert_object = [](const std::optional<ObjectInfo>& object) -> nb::object {
    if (!object) return nb::none();
    return GetRecordClass("ObjectInfo")(ByteString{object->key}, object->size, object->checksum);
  };
  return GetRecordClass("ObjectChange")(ByteString{change.key}, convert_object(change.old_object),
                                        convert_object(change.new_object));
}

nb::object ConvertRecord(const PinInfo& pin) {
  return GetRecordClass("PinInfo")(
      "dataset"_a = pin.dataset, "version"_a = pin.version, "name"_a = pin.name,
      "is_named"_a = pin.is_named, "holder"_a = pin.holder, "is_stale"_a = pin.is_stale,
      "held_bytes"_a = pin.held_bytes, "created_at"_a = ConvertTimestamp(pin.created_at));
}

nb::object ConvertRecord(const CollectionReport& report) {
  return GetRecordClass("CollectionReport")(
      "version_count"_a = report.version_count, "draft_count"_a = report.draft_count,
      "blob_count"_a = report.blob_count, "freed_bytes"_a = report.freed_bytes,
      "held_version_count"_a = report.held_version_count, "awaited_hosts"_a = report.awaited_hosts,
      "unadopted_version_count"_a = report.unadopted_version_count,
      "unadopted_bytes"_a = report.unadopted_bytes);
}

nb::object ConvertRecord(const RecoveryReport& report) {
  return GetRecordClass("RecoveryReport")(
      "dataset_count"_a = report.dataset_count, "version_count"_a = report.version_count,
      "named_pin_count"_a = report.named_pin_count,
      "reset_retention_datasets"_a = report.reset_retention_datasets);
}

nb::object ConvertRecord(const NodeInfo& node) {
  return GetRecordClass("NodeInfo")(
      "name"_a = node.name, "is_regional"_a = node.is_regional, "is_alive"_a = node.is_alive,
      "rack"_a = node.rack, "addresses"_a = node.addresses,
      "metrics_address"_a = node.metrics_address, "capacity_bytes"_a = node.capacity_bytes);
}

nb::object ConvertRecord(const ClusterStatus& status) {
  return GetRecordClass("ClusterStatus")(
      "cluster_id"_a = status.cluster_id, "source"_a = status.source,
      "needs_recovery"_a = status.needs_recovery, "epoch_id"_a = status.epoch_id,
      "needs_adoption"_a = status.needs_adoption, "nodes"_a = ConvertRecords(status.nodes));
}

nb::object ConvertRecord(const ReadCounters& counters) {
  return GetRecordClass("ReadCounters")(
      "memory_bytes"_a = counters.memory_bytes, "flash_bytes"_a = counters.flash_bytes,
      "peer_bytes"_a = counters.peer_bytes, "regional_bytes"_a = counters.regional_bytes,
      "source_bytes"_a = counters.source_bytes, "hedged_bytes"_a = counters.hedged_bytes);
}

}  // namespace tidepool
