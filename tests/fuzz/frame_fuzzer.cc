// Feeds a byte stream to both an RpcServer and an RpcClient.
#include <cassert>
#include <cstring>

#include "fuzz_target.h"
#include "io/serve.h"
#include "rpc/frame.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

constexpr Method kEcho{1};

// Without valid checksums, mutated frames would not get past the first check.
void RepairChecksums(MutableByteView bytes) {
  FramePrefix prefix;
  while (bytes.size() >= sizeof(prefix)) {
    std::memcpy(&prefix, bytes.data(), sizeof(prefix));
    const size_t header_end = sizeof(prefix) + prefix.header_size;
    if (header_end > bytes.size()) return;
    prefix.checksum ^=
        ComputeFrameChecksum(prefix, bytes.first(header_end).subspan(sizeof(prefix)));
    std::memcpy(bytes.data(), &prefix, sizeof(prefix));
    bytes = bytes.subspan(std::min(header_end + prefix.payload_size, bytes.size()));
  }
}

std::string EncodeFrames(std::initializer_list<FrameType> types) {
  std::string bytes;
  for (const FrameType type : types) {
    const FramePrefix prefix{
        .type = type, .code = 1, .call_id = 1, .header_size = 6, .payload_size = 7};
    bytes += AsString(std::as_bytes(std::span(&prefix, 1)));
    bytes += "headerpayload";
  }
  return bytes;
}

}  // namespace

std::vector<std::string> MakeSeedInputs() {
  using enum FrameType;
  return {EncodeFrames({kRequest, kUpdate, kCancel, kRequest}), EncodeFrames({kReply, kLastReply}),
          EncodeFrames({kReply, kError, kEnd})};
}

void RunInput(MutableByteView input) {
  RepairChecksums(input);
  Simulator simulator(1, {.segment_size = 50});
  SimProcess& process = simulator.AddMachine("host").AddProcess();
  RpcServer server(process);
  server.RegisterUnary(kEcho, kAllRoles,
                       [](ServerCall& call) -> Task<Result<Message>> { co_return call.request(); });
  const Address address = server.Listen("host:1", {}).value();
  const auto stream = simulator.Run(process.network().Connect(address, {})).value();
  std::ignore = simulator.Run(WithTimeout(process.clock(), 1s, ExchangeBytes(*stream, input)));

  TaskGroup fuzzed_server;
  fuzzed_server.Spawn(ServeConnections(
      process.clock(), process.network().Listen("host:2", {}).value(), 1,
      [&](Stream& accepted) -> Task<> { std::ignore = co_await ExchangeBytes(accepted, input); }));
  RpcClient client(process, {});
  std::ignore = simulator.Run(client.CallUnary("host:2", kEcho, {}, 1s));
  assert(simulator.Run(client.CallUnary(address, kEcho, {}, 1s)));
}

}  // namespace tidepool
