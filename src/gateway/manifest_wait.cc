#include "gateway/manifest_wait.h"

#include <chrono>
#include <utility>

#include "base/time.h"

namespace tidepool {
namespace {

// Exceeds the usual fetch of a page, whose progress an interruption discards.
constexpr Duration kLookupTimeout = 500ms;

struct LookupState {
  bool has_timeout = false;
  bool is_interrupted = false;
  TimePoint deadline = TimePoint::max();
};

thread_local LookupState lookup_state;

}  // namespace

bool RunWithLookupTimeout(const std::function<void()>& function) {
  lookup_state = {.has_timeout = true};
  function();
  return !std::exchange(lookup_state, {}).is_interrupted;
}

bool CheckLookupTimeout() {
  const bool has_expired = std::chrono::steady_clock::now() >= lookup_state.deadline;
  lookup_state.is_interrupted |= has_expired;
  return has_expired;
}

LookupScope::LookupScope() {
  if (!lookup_state.has_timeout) return;
  lookup_state.deadline = std::chrono::steady_clock::now();
  if (!lookup_state.is_interrupted) lookup_state.deadline += kLookupTimeout;
}

LookupScope::~LookupScope() { lookup_state.deadline = TimePoint::max(); }

Result<ObjectInfo> LookUpObject(const Version& version, std::string_view key) {
  const LookupScope scope;
  return version.Stat(key);
}

}  // namespace tidepool
