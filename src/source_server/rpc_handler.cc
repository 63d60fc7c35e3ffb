#include "source_server/rpc_handler.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <format>
#include <functional>
#include <ranges>
#include <utility>

#include "base/serialization.h"
#include "source/control_scheduling.h"
#include "source/source_protocol.h"

namespace tidepool {
namespace {

// The bytes that one connection may have read from disk and not yet passed to its socket.
constexpr size_t kSendWindowSize = 4 * kMaxSourcePayloadSize;
// How far the credit of an upload runs ahead of the bytes that are written.
constexpr uint64_t kUploadWindowSize = 8 * kMiB;
// An upload that needs no more credit still learns of its progress at this interval.
constexpr Duration kUploadProgressInterval = 1s;

std::string AddBucket(std::string_view key) { return std::format("{}/{}", kSourceBucket, key); }

// The disk may recover, so the client retries.
Error MakeDiskErrorRetryable(Error error) {
  if (error.code == ErrorCode::kIoError) error.code = ErrorCode::kUnavailable;
  return error;
}

// Splits the bytes of a read into replies at the boundaries of the client's destinations.
class ReadReplier {
 public:
  ReadReplier(ServerCall& call, std::span<uint32_t> part_sizes)
      : call_(call), part_sizes_(part_sizes) {}

  // The replies are queued together, so that they share a system call.
  Task<Status> SendBytes(Buffer bytes, TimePoint deadline, bool is_congested) {
    TaskGroup sends;
    while (!bytes.empty()) {
      const size_t size = std::min<size_t>(bytes.size(), part_sizes_.front());
      part_sizes_.front() -= size;
      if (part_sizes_.front() == 0) part_sizes_ = part_sizes_.subspan(1);
      Message reply{.payload = bytes.Slice(0, size)};
      if (is_congested && part_sizes_.empty()) reply.header = Buffer::FromString("!");
      bytes = bytes.Slice(size);
      sends.Spawn(SendReply(std::move(reply), deadline, part_sizes_.empty()));
    }
    co_await sends.Join();
    co_return {};
  }

 private:
  Task<> SendReply(Message reply, TimePoint deadline, bool is_last) {
    return is_last ? call_.SendLast(std::move(reply), deadline)
                   : call_.Send(std::move(reply), deadline);
  }

  ServerCall& call_;
  std::span<uint32_t> part_sizes_;  // What remains to be sent.
};

}  // namespace

RpcHandler::RpcHandler(ObjectService& service)
    : service_(service),
      clock_(service.runtime().clock()),
      server_(service.runtime(), {.heartbeat_interval = kSourceHeartbeatInterval}) {
  RegisterMethod(kSourceReadMethod, &RpcHandler::ReadObject);
  RegisterMethod(kSourcePutMethod, &RpcHandler::PutObject);
  RegisterMethod(kSourceStatMethod, &RpcHandler::StatObject);
  RegisterMethod(kSourceListMethod, &RpcHandler::ListObjects);
  RegisterMethod(kSourceDeleteMethod, &RpcHandler::DeleteObject);
  RegisterMethod(kSourceDeleteBatchMethod, &RpcHandler::DeleteObjects);
}

template <typename Request>
void RpcHandler::RegisterMethod(Method method,
                                Task<Status> (RpcHandler::*handle)(ServerCall&, Request&)) {
  server_.RegisterStream(method, kAllRoles, [this, handle](ServerCall& call) -> Task<Status> {
    auto message = Deserialize<Request>(call.request().header.span());
    if (!message) co_return DiscardValue(message);
    co_return (co_await std::invoke(handle, this, call, *message))
        .transform_error(MakeDiskErrorRetryable);
  });
}

Task<> RpcHandler::ServeStream(PeekableStream& stream) {
  const auto window = send_windows_.try_emplace(&stream.peer(), clock_, kSendWindowSize).first;
  const auto entry = streams_.emplace(&stream.peer(), &stream).first;
  const boost::scope::defer_guard on_exit([&] {
    send_windows_.erase(window);
    streams_.erase(entry);
  });
  co_await server_.ServeStream(stream);
}

Task<Status> RpcHandler::ReadObject(ServerCall& call, wire::SourceReadRequestT& message) {
  const uint64_t length = std::ranges::fold_left(message.part_sizes, uint64_t{0}, std::plus());
  if (message.offset > INT64_MAX - length || std::ranges::contains(message.part_sizes, 0)) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "offset {} is too large, or part_sizes contains 0", message.offset);
  }
  ThrottledRequest request = service_.MakeRequest(
      GetSchedulingParametersOfKey(message.key, DecodeSchedule(*message.schedule, clock_.Now())));
  call.SetUpdateHandler(
      [&](ByteView header) { request.RaiseToDemand(ParseDeadline(header, clock_.Now())); });
  if (Status status = co_await request.WaitForAdmission(); !status) co_return status;
  service_.limiter().counters().read_request_count.Add();
  ReadReplier replier(call, message.part_sizes);
  const auto send_bytes = [&](Buffer bytes) {
    const TimePoint now = clock_.Now();
    return replier.SendBytes(std::move(bytes), request.scheduling().GetDeadline(now),
                             service_.limiter().IsCongested(request.scheduling(), now));
  };
  co_return co_await service_.SendObject(request, {.key = AddBucket(message.key),
                                                   .version = std::move(message.version),
                                                   .offset = message.offset,
                                                   .length = length,
                                                   .send_window = &send_windows_.at(&call.peer()),
                                                   .send_bytes = send_bytes});
}

Task<Status> RpcHandler::PutObject(ServerCall& call, wire::SourcePutRequestT& message) {
  std::string key = AddBucket(message.key);
  ThrottledRequest request = service_.MakeRequest(
      GetSchedulingParametersOfKey(message.key, DecodeSchedule(*message.schedule, clock_.Now())));
  Status status = CheckObjectAccess(call.peer(), ObjectAccess::kWrite, key);
  if (status) status = ValidateSourceKey(key);
  if (status) status = co_await request.WaitForAdmission();
  // Otherwise the retries of uploads that cannot succeed would use the rate that reads share.
  if (status) status = co_await service_.store().CheckFreeSpace(key);
  if (!status) co_return status;

  DirectoryStore::Upload upload(service_.store());
  uint64_t checksum = 0;
  if (message.inline_content.size() == message.size) {
    co_await request.WaitForBytes(RateKind::kWrite, message.size);
    status = co_await service_.AppendBytes(
        upload, Buffer::Copy(std::as_bytes(std::span(message.inline_content))), checksum);
  } else {
    status = co_await ReceiveContent(call, request, message.size, upload, checksum);
  }
  if (!status) co_return status;
  if (checksum != message.checksum) {
    co_return MakeError(ErrorCode::kUnavailable, "the content was corrupted in transit");
  }
  co_return DiscardValue(
      co_await CommitUpload(upload, call.peer(), std::move(key), message.if_absent));
}

// The client sends only the bytes that the write rate has granted, so a throttled upload never
// blocks the other calls of its connection.
Task<Status> RpcHandler::ReceiveContent(ServerCall& call, ThrottledRequest& request, uint64_t size,
                                        DirectoryStore::Upload& upload, uint64_t& checksum) {
  uint64_t granted_size = 0;
  uint64_t written_size = 0;
  TimePoint credit_time;
  const auto send_credit = [&] {
    credit_time = clock_.Now();
    call.NotifyStatus(Serialize(
        wire::SourcePutCreditT{.end_offset = granted_size, .written_size = written_size}));
  };
  Signal written;
  TaskGroup grants;
  grants.Spawn([&]() -> Task<> {
    while (granted_size < size) {
      while (granted_size - written_size >= kUploadWindowSize) co_await written.Wait();
      const uint64_t grant_size = std::min(kGrantSize, size - granted_size);
      co_await request.WaitForBytes(RateKind::kWrite, grant_size);
      granted_size += grant_size;
      send_credit();
    }
  });
  const PeekableStream& stream = *streams_.at(&call.peer());
  const auto has_credit = [&] { return granted_size > written_size; };
  while (written_size < size) {
    Buffer part;
    const auto receive_part = [&]() -> Task<Status> {
      part = co_await call.ReceivePayload();
      co_return {};
    };
    const Status received = co_await WhenAny(
        receive_part(), service_.WaitForUploadEviction(stream, kUploadStallTimeout, has_credit));
    if (!received) co_return received;
    if (part.size() > granted_size - written_size) {
      co_return MakeError(ErrorCode::kInvalidArgument, "the upload exceeds its credit of {} bytes",
                          granted_size);
    }
    if (Status status = co_await service_.AppendBytes(upload, part, checksum); !status) {
      co_return status;
    }
    written_size += part.size();
    if (clock_.Now() >= credit_time + kUploadProgressInterval) send_credit();
    written.NotifyAll();
  }
  co_return {};
}

Task<Status> RpcHandler::StatObject(ServerCall& call, wire::SourceKeyRequestT& message) {
  ThrottledRequest request = service_.MakeRequest(GetSchedulingParametersOfKey(message.key));
  if (Status status = co_await request.WaitForAdmission(); !status) co_return status;
  co_return (co_await service_.store().Stat(AddBucket(message.key)))
      .transform([&](SourceObject object) {
        object.key = std::move(message.key);
        call.SetLastReply({Serialize(EncodeObject(std::move(object)))}, kNoDeadline);
      });
}

Task<Status> RpcHandler::ListObjects(ServerCall& call, wire::SourceListRequestT& message) {
  ThrottledRequest request = service_.MakeRequest(GetSchedulingParametersOfKey(message.prefix));
  if (Status status = co_await request.WaitForAdmission(); !status) co_return status;
  SourceListing listing{.prefix = AddBucket(message.prefix),
                        .start_after = AddBucket(message.start_after),
                        .page_size = std::clamp<size_t>(message.page_size, 1, kMaxSourcePageSize),
                        .cursor = cursors_.TakeCursor(message.cursor_id)};
  auto objects = co_await service_.store().List(listing);
  if (!objects) co_return DiscardValue(objects);
  if (objects->size() == listing.page_size) cursors_.SaveCursor(std::move(listing.cursor));
  wire::SourceListReplyT reply;
  for (SourceObject& object : *objects) {
    object.key.erase(0, kSourceBucket.size() + 1);
    reply.objects.push_back(
        std::make_unique<wire::SourceObjectInfoT>(EncodeObject(std::move(object))));
  }
  call.SetLastReply({Serialize(reply)}, kNoDeadline);
  co_return {};
}

Task<Status> RpcHandler::DeleteObject(ServerCall& call, wire::SourceKeyRequestT& message) {
  std::string key = AddBucket(message.key);
  ThrottledRequest request = service_.MakeRequest(
      GetSchedulingParametersOfKey(message.key, {.priority = Priority::kPublish}));
  Status status = CheckObjectAccess(call.peer(), ObjectAccess::kDelete, key);
  if (status) status = co_await request.WaitForAdmission();
  if (status) status = DiscardValue(co_await service_.store().Delete(std::move(key)));
  co_return status;
}

Task<Status> RpcHandler::DeleteObjects(ServerCall& call, wire::SourceDeleteBatchRequestT& message) {
  if (message.keys.empty() || message.keys.size() > kMaxDeleteBatchSize) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a batch needs 1 to {} keys, not {}",
                        kMaxDeleteBatchSize, message.keys.size());
  }
  DeleteBatch batch;
  if (!message.required_key.empty()) batch.required_key = AddBucket(message.required_key);
  for (const std::string& key : message.keys) {
    batch.keys.push_back(AddBucket(key));
    const Status allowed = CheckObjectAccess(call.peer(), ObjectAccess::kDelete, batch.keys.back());
    if (!allowed) co_return allowed;
  }
  ThrottledRequest request = service_.MakeRequest({.priority = Priority::kPublish});
  if (Status status = co_await request.WaitForAdmission(); !status) co_return status;
  const Result<DeleteResults> results = co_await service_.store().DeleteObjects(std::move(batch));
  if (!results) co_return DiscardValue(results);
  wire::SourceDeleteBatchReplyT reply;
  for (const auto& [index, result] : std::views::enumerate(*results)) {
    if (result) continue;
    const Error error = MakeDiskErrorRetryable(result.error());
    reply.failures.push_back(std::make_unique<wire::SourceDeleteFailureT>(
        wire::SourceDeleteFailureT{.key_index = static_cast<uint32_t>(index),
                                   .code = std::to_underlying(error.code),
                                   .message = error.message}));
  }
  call.SetLastReply({Serialize(reply)}, kNoDeadline);
  co_return {};
}

}  // namespace tidepool
