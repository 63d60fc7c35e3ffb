#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "control/meta_channel.h"
#include "control/meta_client.h"

namespace tidepool {

// Watches the pins that a node holds for one client. If the catalog loses such a pin while the node
// is down or has lost its state, only the client still knows of it, and takes a replacement. A pin
// that an operator has released is not lost. Not thread-safe.
class LostPinMonitor {
 public:
  // Both act on a ReadPlan::pin of the client.
  struct Callbacks {
    std::function<Task<Result<ReadPlan>>(wire::PinGroupT request)> open;
    std::function<Task<Status>(std::string dataset, std::string pin)> close;
  };

  LostPinMonitor(Clock& clock, MetaChannel& node, MetaChannel& service, Callbacks callbacks);

  // `catalog_pin` is the name under which the catalog has `plan.pin`.
  void AddPin(const ReadPlan& plan, std::string catalog_pin);
  // Returns the replacement of `pin`, which the caller must close.
  std::optional<std::string> RemovePin(const std::string& pin);

 private:
  struct MonitoredPin {
    VersionInfo version;
    std::string catalog_pin;
    std::optional<std::string> replacement;
    std::shared_ptr<PinReplacement> shared_replacement;  // For the copies of the reader's handle.
    bool is_final = false;  // It has a replacement, or its version no longer exists.
  };

  Task<> MonitorPins();
  Task<> ReplacePin(std::string pin, MonitoredPin lost);

  Clock& clock_;
  MetaChannel& node_;
  MetaChannel& service_;
  Callbacks callbacks_;
  std::map<std::string, MonitoredPin> pins_;
  TaskGroup tasks_;
};

}  // namespace tidepool
