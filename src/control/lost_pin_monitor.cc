#include "control/lost_pin_monitor.h"

#include <utility>

#include "base/log.h"

namespace tidepool {

LostPinMonitor::LostPinMonitor(Clock& clock, MetaChannel& node, MetaChannel& service,
                               Callbacks callbacks)
    : clock_(clock), node_(node), service_(service), callbacks_(std::move(callbacks)) {}

void LostPinMonitor::AddPin(const ReadPlan& plan, std::string catalog_pin) {
  pins_[plan.pin] = {.version = plan.version,
                     .catalog_pin = std::move(catalog_pin),
                     .shared_replacement = plan.pin_replacement};
  if (tasks_.empty()) tasks_.Spawn(MonitorPins());
}

std::optional<std::string> LostPinMonitor::RemovePin(const std::string& pin) {
  const auto entry = pins_.extract(pin);
  return entry ? entry.mapped().replacement : std::nullopt;
}

Task<> LostPinMonitor::MonitorPins() {
  while (!pins_.empty()) {
    co_await clock_.Sleep(kDirectPinSynchronizationInterval);
    bool is_node_available = true;
    for (const auto& [pin, monitored] : std::map(pins_)) {
      if (monitored.is_final) continue;
      const wire::PinQueryT query{.dataset = monitored.version.dataset,
                                  .name = monitored.catalog_pin};
      if (is_node_available) {
        const Result<wire::EmptyT> known = co_await node_.Call(kCheckPin, query);
        if (known) continue;
        is_node_available = !known.error().IsRetryable();
      }
      const Result<wire::EmptyT> recorded = co_await service_.Call(kCheckPin, query);
      if (!recorded && recorded.error().IsRetryable()) break;
      if (GetErrorCode(recorded) == ErrorCode::kNotFound && pins_.contains(pin))
        co_await ReplacePin(pin, monitored);
    }
  }
}

Task<> LostPinMonitor::ReplacePin(std::string pin, MonitoredPin lost) {
  const VersionInfo& version = lost.version;
  // While the lost pin's session is awaited, it also admits a deleted version.
  const Result<ReadPlan> plan = co_await callbacks_.open(
      {.dataset = version.dataset, .version = version.number, .parent_pin = lost.catalog_pin});
  if (!plan && GetErrorCode(plan) != ErrorCode::kNotFound) co_return;
  const bool is_replaced = plan && plan->version.content_id == version.content_id;
  if (const auto entry = pins_.find(pin); entry != pins_.end()) {
    LogWarning(is_replaced ? "replaced a lost pin" : "a pin is lost, and its version does not open",
               {{"dataset", version.dataset}, {"version", version.number}, {"pin", pin}});
    entry->second.is_final = true;
    if (is_replaced) {
      entry->second.replacement = plan->pin;
      lost.shared_replacement->SetPin(plan->pin, plan->pin_replacement);
      co_return;
    }
  }
  if (plan) std::ignore = co_await callbacks_.close(version.dataset, plan->pin);
}

}  // namespace tidepool
