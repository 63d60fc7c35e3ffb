#include "gateway/object_sender.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <utility>

#include "base/units.h"

namespace tidepool {
namespace {

constexpr uint64_t kPartSize = kMiB;
constexpr size_t kMaxPartCount = 16;

// One read in progress. `read` is declared last, so it is cancelled before its buffer is freed.
struct Part {
  Permit permit;
  Buffer buffer;
  std::shared_ptr<Event> finished = std::make_shared<Event>();
  PendingRead read;
};

// Starts the first part of `unread`, and removes it from that range.
Part StartPart(EventLoop& loop, const ResolvedObject& object, HttpRange& unread, Permit permit) {
  const uint64_t size = std::min(unread.length, kPartSize - (unread.offset % kPartSize));
  Part part{std::move(permit), Buffer::Allocate(size)};
  part.read = object.version.ReadAsync(object.info.key, unread.offset, part.buffer.span(), {},
                                       [&loop, finished = part.finished](const Result<size_t>&) {
                                         loop.Post([finished] { finished->Set(); });
                                       });
  unread = {unread.offset + size, unread.length - size};
  return part;
}

}  // namespace

Task<Status> SendObjectRange(EventLoop& loop, Semaphore& read_ahead_budget, HttpExchange& exchange,
                             const ResolvedObject& object, HttpRange range) {
  std::deque<Part> parts;
  while (range.length > 0 || !parts.empty()) {
    if (parts.empty()) parts.push_back(StartPart(loop, object, range, {}));
    while (range.length > 0 && parts.size() < kMaxPartCount && !parts.front().read.IsDone()) {
      auto permit = read_ahead_budget.TryAcquire(kPartSize);
      if (!permit) break;
      parts.push_back(StartPart(loop, object, range, std::move(*permit)));
    }
    Part& part = parts.front();
    if (!part.read.IsDone()) co_await part.finished->Wait();
    if (auto count = part.read.Wait(); !count) co_return std::unexpected(count.error());
    if (Status status = co_await exchange.WriteBody(part.buffer.span()); !status) co_return status;
    parts.pop_front();
  }
  co_return {};
}

}  // namespace tidepool
