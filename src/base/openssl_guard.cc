#include "base/openssl_guard.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <boost/scope/defer.hpp>
#include <chrono>
#include <memory>

namespace tidepool {
namespace {

// A credentials provider holds a guard while it waits for a server or starts a program, either of
// which can depend on the fork.
constexpr std::chrono::seconds kForkTimeout{30};

std::shared_timed_mutex fork_mutex;
thread_local bool holds_fork_mutex = false;

void LockBeforeFork() {
  holds_fork_mutex = fork_mutex.try_lock_until(std::chrono::system_clock::now() + kForkTimeout);
}

void UnlockInParent() {
  if (holds_fork_mutex) fork_mutex.unlock();
}

// The child's thread has another id, and so cannot unlock the mutex.
void ResetInChild() { std::construct_at(&fork_mutex); }

[[maybe_unused]] const int kForkHandlerStatus =
    pthread_atfork(LockBeforeFork, UnlockInParent, ResetInChild);

}  // namespace

OpenSslGuard::OpenSslGuard() : lock_(fork_mutex) {
  // OpenSSL would otherwise free the thread's state at its exit, without a guard.
  thread_local const boost::scope::defer_guard free_thread_state([] {
    const std::shared_lock lock(fork_mutex);
    OPENSSL_thread_stop();
  });
}

}  // namespace tidepool
