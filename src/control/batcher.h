#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/task_group.h"

namespace tidepool {

struct BatchLimits {
  size_t max_weight = std::numeric_limits<size_t>::max();  // Of one batch.
  size_t max_concurrency = 1;                              // Batches in progress per key.
};

// Group commit: requests that arrive while earlier batches of their key are in progress form the
// next batch. No timer delays a request, and a batch always starts after all of its requests were
// submitted, so batching preserves linearizability. Not thread-safe.
template <typename Request, typename Reply>
class Batcher {
 public:
  struct Entry {
    Request request;
    size_t weight = 1;
    Result<Reply> reply;
    bool is_cancelled = false;  // The caller is gone, and so is anything that `request` refers to.
    Event finished;
  };
  using Batch = std::vector<std::shared_ptr<Entry>>;
  // Sets the reply of each entry, or returns an error for all of them. It outlives its callers.
  using Handler = std::function<Task<Status>(const std::string& key, const Batch& batch)>;

  Batcher(BatchLimits limits, Handler handler) : limits_(limits), handler_(std::move(handler)) {}

  Task<Result<Reply>> Submit(std::string key, Request request, size_t weight = 1) {
    const auto entry = std::make_shared<Entry>(std::move(request), weight);
    const std::unique_ptr<Entry, MarkCancelled> cancellation_guard(entry.get());
    Queue& queue = queues_[key];
    queue.entries.push_back(entry);
    if (queue.worker_count < limits_.max_concurrency) {
      ++queue.worker_count;
      workers_.Spawn(DrainQueue(std::move(key), queue));
    }
    co_await entry->finished.Wait();
    co_return std::move(entry->reply);
  }

 private:
  struct MarkCancelled {
    void operator()(Entry* entry) const { entry->is_cancelled = true; }
  };

  struct Queue {
    std::deque<std::shared_ptr<Entry>> entries;
    size_t worker_count = 0;
  };

  Batch TakeBatch(Queue& queue) const {
    Batch batch;
    for (size_t weight = 0; !queue.entries.empty(); queue.entries.pop_front()) {
      const std::shared_ptr<Entry>& entry = queue.entries.front();
      if (entry->is_cancelled) continue;
      weight += entry->weight;
      if (weight > limits_.max_weight && !batch.empty()) break;
      batch.push_back(entry);
    }
    return batch;
  }

  Task<> DrainQueue(std::string key, Queue& queue) {
    for (Batch batch = TakeBatch(queue); !batch.empty(); batch = TakeBatch(queue)) {
      const Status status = co_await handler_(key, batch);
      for (const std::shared_ptr<Entry>& entry : batch) {
        if (!status) entry->reply = std::unexpected(status.error());
        entry->finished.Set();
      }
    }
    if (--queue.worker_count == 0) queues_.erase(key);
  }

  BatchLimits limits_;
  Handler handler_;
  std::map<std::string, Queue> queues_;
  TaskGroup workers_;
};

}  // namespace tidepool
