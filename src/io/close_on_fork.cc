#include "io/close_on_fork.h"

#include <pthread.h>
#include <unistd.h>

#include <mutex>
#include <unordered_set>

namespace tidepool {
namespace {

struct Registry {
  std::mutex mutex;
  std::unordered_set<int> descriptors;
};

Registry& GetRegistry();

void CloseInChild() {
  Registry& registry = GetRegistry();
  for (const int descriptor : registry.descriptors) close(descriptor);
  registry.descriptors.clear();
  registry.mutex.unlock();
}

// The registry is never destroyed, because event loop threads may still run during exit.
Registry& GetRegistry() {
  static Registry* const kRegistry = [] {
    pthread_atfork([] { GetRegistry().mutex.lock(); }, [] { GetRegistry().mutex.unlock(); },
                   CloseInChild);
    return new Registry;
  }();
  return *kRegistry;
}

}  // namespace

void CloseOnForkDeleter::operator()(int descriptor) const noexcept {
  const std::scoped_lock lock(GetRegistry().mutex);
  GetRegistry().descriptors.erase(descriptor);
  close(descriptor);
}

CloseOnForkDescriptor OpenCloseOnFork(const std::function<int()>& open_descriptor) {
  const std::scoped_lock lock(GetRegistry().mutex);
  const int descriptor = open_descriptor();
  if (descriptor >= 0) GetRegistry().descriptors.insert(descriptor);
  return CloseOnForkDescriptor(descriptor);
}

}  // namespace tidepool
