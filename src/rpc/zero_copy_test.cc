#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "io/event_loop.h"
#include "rpc/frame_reader.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace tidepool {
namespace {

constexpr Method kSendPayloads{1};
constexpr size_t kPayloadSize = 256 << 10;
constexpr size_t kSlotCount = 8;
constexpr size_t kPayloadsPerCall = 2;
constexpr size_t kMaxUnacknowledgedCount = 3;

// The server sends slots of a memfd over loopback, and overwrites each as soon as it is released.
class ZeroCopyTest : public ::testing::Test {
 protected:
  ZeroCopyTest() {
    const size_t size = kSlotCount * kPayloadSize;
    const auto file = std::make_shared<FileDescriptor>(memfd_create("payloads", MFD_CLOEXEC));
    EXPECT_EQ(ftruncate(file->get(), size), 0);
    void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file->get(), 0);
    mapping_ = {static_cast<std::byte*>(memory), size};
    for (size_t index = 0; index < kSlotCount; ++index) free_slots_.push_back(index);
    server_ = std::make_unique<RpcServer>(
        *loop_, RpcServerOptions{
                    .zero_copy_memory = {file, mapping_, kMaxUnacknowledgedCount * kPayloadSize}});
    server_->RegisterStream(kSendPayloads, kAllRoles, [this](ServerCall& call) -> Task<Status> {
      co_await call.Send(MakeReply());
      co_await call.SendLast(MakeReply(), kNoDeadline);
      co_return Status{};
    });
    address_ = server_->Listen("127.0.0.1:0", {}).value();
  }

  ~ZeroCopyTest() override {
    server_.reset();
    munmap(mapping_.data(), mapping_.size());
  }

  // Every byte of the payload equals the header.
  Message MakeReply() {
    const size_t index = free_slots_.at(free_slots_.size() - 1);
    free_slots_.pop_back();
    const MutableByteView bytes = mapping_.subspan(index * kPayloadSize, kPayloadSize);
    std::ranges::fill(bytes, static_cast<std::byte>(1 + (reply_count_++ % 255)));
    std::shared_ptr<const void> owner(nullptr, [this, bytes, index](const void*) {
      std::ranges::fill(bytes, std::byte{0});
      free_slots_.push_back(index);
    });
    return {Buffer::Copy(bytes.first(1)), {std::move(owner), bytes}};
  }

  static void ExpectIntactPayload(const Message& reply) {
    EXPECT_EQ(std::ranges::count(reply.payload.span(), reply.header.span().front()), kPayloadSize);
  }

  // Waits until no handler runs and `count` slots are in use.
  void ExpectUsedSlotCount(size_t count) {
    const TimePoint deadline = loop_->clock().Now() + 30s;
    while ((server_->call_count() > 0 || kSlotCount - free_slots_.size() != count) &&
           loop_->clock().Now() < deadline) {
      loop_->Run(loop_->clock().Sleep(1ms));
    }
    EXPECT_EQ(kSlotCount - free_slots_.size(), count);
  }

  void WritePrefix(Stream& stream, FramePrefix prefix) {
    prefix.checksum = ComputeFrameChecksum(prefix, {});
    ASSERT_TRUE(loop_->Run(stream.Write(std::as_bytes(std::span(&prefix, 1)))));
  }

  void CallWithoutAcknowledgement(Stream& stream, FrameReader& reader) {
    WritePrefix(stream, {.code = std::to_underlying(kSendPayloads), .call_id = reply_count_ + 1});
    for (size_t index = 0; index < kPayloadsPerCall; ++index) {
      Frame frame = loop_->Run(reader.ReadHeader()).value();
      EXPECT_EQ(frame.prefix.code, kAcknowledgementRequested);
      frame.message.payload = Buffer::Allocate(frame.prefix.payload_size);
      ASSERT_TRUE(loop_->Run(reader.ReadPayload(frame.message.payload.span())));
      ExpectIntactPayload(frame.message);
    }
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  MutableByteView mapping_;
  std::vector<size_t> free_slots_;
  size_t reply_count_ = 0;
  std::unique_ptr<RpcServer> server_;
  Address address_;
};

TEST_F(ZeroCopyTest, KeepsPayloadsUntilTheirAcknowledgementUpToTheLimit) {
  auto stream = loop_->Run(loop_->network().Connect(address_, {})).value();
  FrameReader reader(*stream, loop_->clock());
  CallWithoutAcknowledgement(*stream, reader);
  ExpectUsedSlotCount(0);  // A client that has never acknowledged gets copies.

  WritePrefix(*stream, {.type = FrameType::kAcknowledgement, .call_id = reader.frame_end()});
  CallWithoutAcknowledgement(*stream, reader);
  ExpectUsedSlotCount(kPayloadsPerCall);
  const uint64_t position = reader.frame_end();
  CallWithoutAcknowledgement(*stream, reader);
  ExpectUsedSlotCount(kMaxUnacknowledgedCount);

  WritePrefix(*stream, {.type = FrameType::kAcknowledgement, .call_id = position - 1});
  ExpectUsedSlotCount(kMaxUnacknowledgedCount - 1);
  WritePrefix(*stream, {.type = FrameType::kAcknowledgement, .call_id = position});
  ExpectUsedSlotCount(kMaxUnacknowledgedCount - kPayloadsPerCall);
  stream.reset();
  ExpectUsedSlotCount(0);
}

TEST_F(ZeroCopyTest, ClientsGetIntactPayloadsAndReleaseThemAfterCompletionOrCancellation) {
  RpcClient client(*loop_, {});
  for (size_t index = 0; index < 60; ++index) {
    {
      ClientCall call = client.StartCall(address_, kSendPayloads, {});
      RunReadyTasks();  // Sends the request.
      for (size_t count = 0; count < index % (kPayloadsPerCall + 1); ++count) {
        ExpectIntactPayload(loop_->Run(call.Receive()).value().value_or(Message()));
      }
    }
    ExpectUsedSlotCount(0);
  }
}

TEST_F(ZeroCopyTest, ServerSurvivesAClientThatClosesBeforeItsReplies) {
  for (int index = 0; index < 20; ++index) {
    auto stream = loop_->Run(loop_->network().Connect(address_, {})).value();
    WritePrefix(*stream, {.type = FrameType::kAcknowledgement});
    WritePrefix(*stream, {.code = std::to_underlying(kSendPayloads), .call_id = 1});
    ASSERT_TRUE(loop_->Run(FrameReader(*stream, loop_->clock()).ReadHeader()));
    stream.reset();
    ExpectUsedSlotCount(0);
  }
}

}  // namespace
}  // namespace tidepool
