#include "source/bulk_transfers.h"

#include <boost/scope/defer.hpp>
#include <utility>

namespace tidepool {
namespace {

// Each report wakes the owner's thread, whose timeouts count in seconds.
constexpr Duration kSentReportInterval = 100ms;

using SentCallback = std::function<void(uint64_t)>;

// Returns a callback for the thread of `clock`, which calls `*target` on that of `owner`.
SentCallback ForwardSentSizes(Clock& clock, EventLoop& owner, std::shared_ptr<SentCallback> target,
                              uint64_t total_size) {
  return [&clock, &owner, target = std::move(target), total_size,
          next_time = clock.Now() + kSentReportInterval](uint64_t size) mutable {
    if (size < total_size && clock.Now() < next_time) return;
    next_time = clock.Now() + kSentReportInterval;
    owner.Post([target, size] {
      if (*target) (*target)(size);
    });
  };
}

}  // namespace

Result<SourceBackend*> BulkTransfers::Endpoint::GetBackend(TransferThread& thread) const {
  auto& backend = thread.GetState<std::unique_ptr<SourceBackend>>("source " + name);
  if (!backend) {
    auto created = create_backend(thread.runtime());
    if (!created) return std::unexpected(created.error());
    backend = *std::move(created);
  }
  if (address) backend->SetAddress(*address);
  return backend.get();
}

Task<Status> BulkTransfers::Read(BackendRead read) {
  if (threads_ == nullptr || !read.scheduling.is_bulk || read.demanded != nullptr)
    return backend_.Read(std::move(read));
  return ReadOnAnyThread(std::move(read));
}

Task<Status> BulkTransfers::Put(std::string key, std::vector<Buffer> parts,
                                SourcePutOptions options) {
  if (threads_ == nullptr)
    return backend_.Put(std::move(key), std::move(parts), std::move(options));
  return PutOnAnyThread(std::move(key), std::move(parts), std::move(options));
}

void BulkTransfers::SetAddress(const Address& address) {
  backend_.SetAddress(address);
  endpoint_.address = address;
}

// Another thread reports no partial progress, so a retry repeats the whole read.
Task<Status> BulkTransfers::ReadOnAnyThread(BackendRead read) {
  BackendRead remote{.key = read.key,
                     .version = read.version,
                     .offset = read.offset,
                     .scheduling = read.scheduling,
                     .on_progress = [](size_t) {},
                     .on_reissue = [] {},
                     .on_congestion = [] {},
                     .lateness = read.lateness,
                     .timeout_count = read.timeout_count};
  for (const ReadDestination& destination : read.destinations)
    remote.destinations.push_back(ReadDestination::Wrap(destination.get_buffer()));
  auto read_remotely = [endpoint = endpoint_,
                        remote = std::move(remote)](TransferThread& thread) -> Task<Status> {
    const Result<SourceBackend*> backend = endpoint.GetBackend(thread);
    if (!backend) co_return DiscardValue(backend);
    co_return co_await (*backend)->Read(remote);
  };
  const size_t size = GetTotalSize(read.destinations);
  Status status =
      co_await threads_->RunTransfer(size, backend_.Read(read), std::move(read_remotely));
  if (status) read.on_progress(size);
  co_return status;
}

Task<Status> BulkTransfers::PutOnAnyThread(std::string key, std::vector<Buffer> parts,
                                           SourcePutOptions options) {
  const auto on_sent = std::make_shared<SentCallback>(options.on_sent);
  const boost::scope::defer_guard on_exit([&] { *on_sent = nullptr; });
  SourcePutOptions remote = options;
  remote.progress = nullptr;
  remote.on_sent = nullptr;
  remote.has_own_connection = true;
  auto put_remotely = [endpoint = endpoint_, &owner = threads_->owner(), key, parts, remote,
                       on_sent](TransferThread& thread) mutable -> Task<Status> {
    const Result<SourceBackend*> backend = endpoint.GetBackend(thread);
    if (!backend) co_return DiscardValue(backend);
    remote.on_sent =
        ForwardSentSizes(thread.runtime().clock(), owner, on_sent, GetTotalSize(parts));
    co_return co_await (*backend)->Put(std::move(key), std::move(parts), std::move(remote));
  };
  co_return co_await threads_->RunTransfer(GetTotalSize(parts), backend_.Put(key, parts, options),
                                           std::move(put_remotely));
}

}  // namespace tidepool
