#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <utility>

namespace tidepool {

// Receives the pin that replaces a lost one. It has no lock, so any thread and a forked child may
// read it.
class PinReplacement {
 public:
  // Called at most once. `next` receives the replacement of `pin`.
  void SetPin(std::string pin, std::shared_ptr<const PinReplacement> next) {
    pin_ = std::move(pin);
    next_ = std::move(next);
    is_set_ = true;
  }

  // Returns null if the pin was never replaced.
  [[nodiscard]] const std::string* FindNewestPin() const {
    const std::string* pin = nullptr;
    for (const PinReplacement* link = this; link->is_set_; link = link->next_.get())
      pin = &link->pin_;
    return pin;
  }

 private:
  std::string pin_;
  std::shared_ptr<const PinReplacement> next_;
  std::atomic<bool> is_set_ = false;
};

}  // namespace tidepool
