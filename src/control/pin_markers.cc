#include "control/pin_markers.h"

#include <utility>

#include "base/checksum.h"

namespace tidepool {

uint64_t ComputeMarkerId(std::string_view pin, PinRole role) {
  return ComputeHash64(AsBytes(pin), std::to_underlying(role)) % kMarkerIdLimit;
}

ProcessIdentity DecodeHolder(const wire::HolderT& holder) {
  return {holder.boot_id, holder.pid_namespace, holder.pid, holder.start_time};
}

PinMarkers::PinMarkers(Runtime& runtime, const ProcessTable& processes)
    : runtime_(runtime),
      processes_(processes),
      refreshes_({}, [this](const auto&, const auto&) { return ListMarkers(); }) {}

void PinMarkers::AddSharer(std::string_view pin) {
  const uint64_t id = ComputeMarkerId(pin, PinRole::kSharer);
  ids_.insert(id);
  recent_ids_.insert(id);
}

bool PinMarkers::MayBeShared(std::string_view pin) const {
  const uint64_t id = ComputeMarkerId(pin, PinRole::kSharer);
  return !is_listed_ || ids_.contains(id) || processes_.HasMarker(id).value_or(true);
}

bool PinMarkers::HasHolder(std::string_view pin) const {
  return ids_.contains(ComputeMarkerId(pin, PinRole::kHolder));
}

bool PinMarkers::IsHeld(uint64_t id) const { return processes_.HasMarker(id).value_or(false); }

bool PinMarkers::HasClientEnded(const wire::HolderT& holder) const {
  ProcessIdentity process = DecodeHolder(holder);
  if (is_supported_ && holder.marker_id != 0 && !boot_id_.empty() && holder.boot_id == boot_id_) {
    if (!processes_.HasMarker(holder.marker_id).value_or(true)) return true;
    // The marker rules out a reused PID, whereas start times differ between time namespaces.
    process.start_time = 0;
  }
  return processes_.HasExited(process);
}

Task<Status> PinMarkers::ListMarkers() {
  const uint64_t probe_id = runtime_.random()() % kMarkerIdLimit;
  const Result<Marker> probe = processes_.AddMarker(probe_id);
  recent_ids_.clear();
  Result<std::set<uint64_t>> ids = co_await processes_.ListMarkers(runtime_);
  if (!ids) co_return std::unexpected(ids.error());
  is_listed_ = true;
  is_supported_ = is_supported_ || (ids->contains(probe_id) && IsHeld(probe_id));
  ids_ = *std::move(ids);
  ids_.merge(recent_ids_);
  co_return {};
}

}  // namespace tidepool
