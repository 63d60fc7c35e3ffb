#include "source/server_backend.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/checksum.h"
#include "base/serialization.h"
#include "rpc/rpc_client.h"
#include "rpc/server_roles.h"
#include "source/source_rpc.h"

namespace tidepool {
namespace {

// Checks are counted instead of time, so that a pause of this process is not the server's silence.
constexpr Duration kSilenceCheckInterval = 1s;
constexpr int kMaxSilentCheckCount = 10;
// Far above the gaps between a job's reads, so that a burst of reads needs no handshakes.
constexpr Duration kIdleTimeout = 10min;

// Hands out consecutive slices of a read's destinations.
class DestinationCursor {
 public:
  explicit DestinationCursor(std::span<const ReadDestination> destinations)
      : remaining_(destinations) {}

  // Returns an empty buffer if `size` exceeds the rest of the current destination.
  Buffer TakeSlice(size_t size) {
    if (current_.empty() && !remaining_.empty()) {
      current_ = remaining_.front().get_buffer();
      remaining_ = remaining_.subspan(1);
    }
    if (size > current_.size()) return {};
    taken_size_ += size;
    const Buffer slice = current_.Slice(0, size);
    current_ = size == current_.size() ? Buffer() : current_.Slice(size);
    return slice;
  }

  [[nodiscard]] size_t taken_size() const { return taken_size_; }

 private:
  std::span<const ReadDestination> remaining_;
  Buffer current_;
  size_t taken_size_ = 0;
};

std::vector<uint32_t> GetPartSizes(std::span<const ReadDestination> destinations) {
  std::vector<uint32_t> sizes;
  for (const ReadDestination& destination : destinations) {
    for (size_t offset = 0; offset < destination.size; offset += kGiB) {
      sizes.push_back(std::min<size_t>(destination.size - offset, kGiB));
    }
  }
  return sizes;
}

class SourceServerBackend final : public SourceBackend {
 public:
  SourceServerBackend(Runtime& runtime, Address address, Security security)
      : runtime_(runtime),
        address_(std::move(address)),
        rpc_(runtime, std::move(security), {.check_server = CheckSourceServer}) {}

  Task<Status> Read(BackendRead read) override {
    const auto tracked = TrackCall();
    DestinationCursor cursor(read.destinations);
    wire::SourceReadRequestT request;
    request.schedule = EncodeSchedule(read.scheduling, runtime_.clock().Now());
    request.key = std::move(read.key);
    request.version = std::move(read.version);
    request.offset = read.offset;
    request.part_sizes = GetPartSizes(read.destinations);
    ClientCall call = rpc_.StartCall(
        address_, kSourceReadMethod, {Serialize(request)},
        {.allocate_payload = [&](ByteView, size_t size) { return cursor.TakeSlice(size); }});
    TaskGroup promotion;
    if (read.demanded != nullptr) {
      promotion.Spawn(read.demanded->ForwardAdvances([&](TimePoint deadline) {
        call.SendUpdate(SerializeDeadline(deadline, runtime_.clock().Now()));
      }));
    }
    // A caller that has every byte cancels the read, so nothing suspends after the last progress.
    const size_t total_size = GetTotalSize(read.destinations);
    for (size_t filled_size = 0; filled_size < total_size;) {
      const auto reply = co_await call.Receive();
      if (!reply) co_return std::unexpected(reply.error());
      if (*reply) filled_size += (*reply)->payload.size();
      if (!*reply || filled_size > cursor.taken_size()) {
        co_return MakeError(ErrorCode::kMalformedData, "the replies differ from the request");
      }
      if (!(*reply)->header.empty()) read.on_congestion();
      read.on_progress(filled_size);
    }
    co_return {};
  }

  Task<Status> Put(std::string key, std::vector<Buffer> parts, SourcePutOptions options) override {
    const auto tracked = TrackCall();
    const TimePoint start_time = runtime_.clock().Now();
    wire::SourcePutRequestT request;
    request.schedule = EncodeSchedule(options.scheduling, start_time);
    request.key = std::move(key);
    request.size = GetTotalSize(parts);
    request.if_absent = options.if_absent;
    request.checksum = GetContentChecksum(parts, options);
    if (request.size <= kMaxInlineContentSize && !options.waits_for_admission) {
      for (const Buffer& part : parts) request.inline_content.append_range(AsString(part.span()));
    }
    const size_t max_payload_size =
        options.has_own_connection ? kMaxBulkPayloadSize : kMaxSourcePayloadSize;
    ClientCall call = rpc_.StartCall(address_, kSourcePutMethod, {Serialize(request)});
    auto part = parts.begin();
    for (uint64_t sent_size = 0;;) {
      const auto reply = co_await call.Receive();
      if (!reply || !*reply) co_return DiscardValue(reply);
      const auto credit = Deserialize<wire::SourcePutCreditT>((*reply)->header.span());
      if (!credit) co_return DiscardValue(credit);
      if (options.on_sent) options.on_sent(credit->written_size);
      while (sent_size < std::min(credit->end_offset, request.size)) {
        while (part->empty()) ++part;
        const size_t size =
            std::min({part->size(), max_payload_size, credit->end_offset - sent_size});
        call.SendPayload(part->Slice(0, size), start_time);
        *part = part->Slice(size);
        sent_size += size;
      }
    }
  }

  Task<Result<SourceObject>> Stat(std::string key) override {
    const auto reply =
        co_await CallUnary(kSourceStatMethod, wire::SourceKeyRequestT{.key = std::move(key)});
    co_return reply.and_then(ParseReply<wire::SourceObjectInfoT>).transform(DecodeObject);
  }

  Task<Result<std::vector<SourceObject>>> List(SourceListing& listing) override {
    if (listing.cursor.id == 0) listing.cursor.id = runtime_.random()();
    std::vector<SourceObject> objects;
    while (objects.size() < listing.page_size) {
      const wire::SourceListRequestT request{
          .prefix = listing.prefix,
          .start_after = objects.empty() ? listing.start_after : objects.back().key,
          .page_size = static_cast<uint32_t>(
              std::min(listing.page_size - objects.size(), kMaxSourcePageSize)),
          .cursor_id = listing.cursor.id};
      const auto page = (co_await CallUnary(kSourceListMethod, request))
                            .and_then(ParseReply<wire::SourceListReplyT>);
      if (!page) co_return std::unexpected(page.error());
      for (const auto& object : page->objects) objects.push_back(DecodeObject(std::move(*object)));
      if (page->objects.size() < request.page_size) break;
    }
    co_return objects;
  }

  Task<Result<DeleteOutcome>> Delete(std::string key) override {
    const auto reply =
        co_await CallUnary(kSourceDeleteMethod, wire::SourceKeyRequestT{.key = std::move(key)});
    co_return reply.transform([](const Message&) { return DeleteOutcome::kFreed; });
  }

  Task<Result<DeleteResults>> DeleteObjects(DeleteBatch batch) override {
    DeleteResults results(batch.keys.size(), DeleteOutcome::kFreed);
    wire::SourceDeleteBatchRequestT request{.keys = std::move(batch.keys),
                                            .required_key = std::move(batch.required_key)};
    const auto reply = (co_await CallUnary(kSourceDeleteBatchMethod, std::move(request)))
                           .and_then(ParseReply<wire::SourceDeleteBatchReplyT>);
    if (!reply) co_return std::unexpected(reply.error());
    for (const auto& failure : reply->failures) {
      if (failure->key_index >= results.size())
        co_return MakeError(ErrorCode::kMalformedData, "the reply differs from the request");
      results[failure->key_index] = std::unexpected(
          Error{static_cast<ErrorCode>(failure->code), std::move(failure->message)});
    }
    co_return results;
  }

  [[nodiscard]] bool IsLinkSlow() const override { return rpc_.GetProgress(address_).is_link_slow; }

  [[nodiscard]] TimePoint GetLastResponseTime() const override {
    return rpc_.GetProgress(address_).last_receive_time;
  }

  void SetAddress(const Address& address) override {
    if (address == address_) return;
    rpc_.Disconnect(std::exchange(address_, address),
                    Error{ErrorCode::kUnavailable, "the source endpoint has moved"});
  }

 private:
  template <typename Reply>
  static Result<Reply> ParseReply(const Message& reply) {
    return Deserialize<Reply>(reply.header.span());
  }

  template <typename Request>
  Task<Result<Message>> CallUnary(Method method, Request request) {
    const auto tracked = TrackCall();
    ClientCall call = rpc_.StartCall(address_, method, {Serialize(request)});
    co_return (co_await call.Receive()).transform([](std::optional<Message> reply) {
      return std::move(reply).value_or(Message());
    });
  }

  // The connection is monitored while a returned permit exists.
  Permit TrackCall() {
    if (monitor_.empty()) monitor_.Spawn(MonitorConnection());
    call_started_.NotifyAll();
    return calls_.TryAcquire().value_or(Permit());
  }

  // The server sends heartbeats however long its queue is, so silence is a stop or a partition.
  Task<> MonitorConnection() {
    Clock& clock = runtime_.clock();
    int silent_count = 0;
    while (true) {
      if (calls_.used_count() == 0) {
        const bool has_call = co_await WaitUntil(clock, clock.Now() + kIdleTimeout, call_started_);
        if (!has_call && calls_.used_count() == 0) break;
      }
      const TimePoint check_time = clock.Now();
      co_await clock.Sleep(kSilenceCheckInterval);
      silent_count = GetLastResponseTime() >= check_time ? 0 : silent_count + 1;
      if (silent_count < kMaxSilentCheckCount) continue;
      silent_count = 0;
      rpc_.Disconnect(
          address_,
          Error{ErrorCode::kDeadlineExceeded,
                std::format("{} sent nothing for {}", address_,
                            FormatDuration(kMaxSilentCheckCount * kSilenceCheckInterval))});
    }
    rpc_.Disconnect(address_);
  }

  Runtime& runtime_;
  Address address_;
  RpcClient rpc_;
  Semaphore calls_{SIZE_MAX};
  Signal call_started_;
  TaskGroup monitor_;
};

}  // namespace

std::unique_ptr<SourceBackend> OpenSourceServerBackend(Runtime& runtime, Address address,
                                                       Security security) {
  return std::make_unique<SourceServerBackend>(runtime, std::move(address), std::move(security));
}

}  // namespace tidepool
