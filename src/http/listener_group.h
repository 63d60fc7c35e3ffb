#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "io/runtime.h"

namespace tidepool {

// Gives the connections of listeners that share a port to their threads in turn. The kernel assigns
// them by a hash, which leaves a third of eight threads without any of eight connections. A thread
// that is not waiting in Accept() loses its turn, so its backlog still limits it. Thread-safe.
class ListenerGroup : public std::enable_shared_from_this<ListenerGroup> {
 public:
  // Returns a member that accepts from `listener`. It belongs to the thread of `runtime`, which
  // must outlive it.
  std::unique_ptr<Listener> AddListener(Runtime& runtime, std::unique_ptr<Listener> listener);

 private:
  class Member;

  // Takes `stream` if the next turn is that of a waiting member other than `acceptor`.
  void TryPassStream(const Member& acceptor, std::unique_ptr<Stream>& stream);

  std::mutex mutex_;
  std::vector<Member*> members_;
  size_t turn_count_ = 0;
};

}  // namespace tidepool
