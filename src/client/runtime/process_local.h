#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/result.h"

namespace tidepool {

// Returns a number that changes in the child of each fork(). It makes no system call.
uint64_t GetForkGeneration();

// A lazily created value of which each process has its own. A forked child never locks or
// destroys the value of its parent, whose threads may have held any lock at the fork. Thread-safe.
template <typename T>
class ProcessLocal {
 public:
  ProcessLocal() = default;
  ProcessLocal(ProcessLocal&&) = delete;
  ~ProcessLocal() {
    if (IsOwn(slot_)) delete slot_.load();
  }

  // Returns this process's value, or null if it has none.
  [[nodiscard]] T* Find() const {
    const Slot* slot = slot_.load(std::memory_order_acquire);
    return IsOwn(slot) ? slot->value.get() : nullptr;
  }

  // Returns the value of this process or of its nearest ancestor that had one, or null. The caller
  // may use only its atomic and constant members.
  [[nodiscard]] const T* FindInherited() const {
    const Slot* slot = slot_.load(std::memory_order_acquire);
    return slot == nullptr ? nullptr : slot->value.get();
  }

  // `create` returns a Result<std::unique_ptr<T>>. No lock is held, so racing threads may each call
  // it; all but one of their values are then destroyed.
  template <typename Factory>
  Result<T*> GetOrCreate(Factory create) {
    Slot* slot = slot_.load(std::memory_order_acquire);
    if (IsOwn(slot)) return slot->value.get();
    Result<std::unique_ptr<T>> value = create();
    if (!value) return std::unexpected(value.error());
    auto new_slot = std::make_unique<Slot>(GetForkGeneration(), *std::move(value));
    if (slot_.compare_exchange_strong(slot, new_slot.get())) slot = new_slot.release();
    return slot->value.get();
  }

 private:
  struct Slot {
    uint64_t generation;
    std::unique_ptr<T> value;
  };

  static bool IsOwn(const Slot* slot) {
    return slot != nullptr && slot->generation == GetForkGeneration();
  }

  std::atomic<Slot*> slot_ = nullptr;  // Owned only by the process that allocated it.
};

}  // namespace tidepool
