// Sends the input to the source server as the request of each RPC method.
#include <cassert>

#include "base/checksum.h"
#include "base/serialization.h"
#include "fuzz_target.h"
#include "rpc/rpc_client.h"
#include "source/source_rpc.h"
#include "source_server/source_server.h"

namespace tidepool {
namespace {

constexpr std::string_view kKey = "a/b";
constexpr std::string_view kContent = "hello";

// `request` is also the call's update, and kContent is the payload for each credit of an upload.
Task<Status> RunCall(RpcClient& client, Address address, Method method, Buffer request) {
  ClientCall call = client.StartCall(address, method, {request});
  call.SendUpdate(request.Slice(0, std::min<size_t>(request.size(), 4 * kKiB)));
  while (true) {
    const auto reply = co_await call.Receive();
    if (!reply || !*reply) co_return DiscardValue(reply);
    if (method == kSourcePutMethod) call.SendPayload(Buffer::Copy(AsBytes(kContent)), {});
  }
}

template <typename Request>
std::string SerializeToString(const Request& request) {
  return std::string(AsString(Serialize(request).span()));
}

}  // namespace

std::vector<std::string> MakeSeedInputs() {
  wire::SourceReadRequestT read;
  read.schedule = EncodeSchedule({.needed_at = TimePoint(2s)}, {});
  read.key = kKey;
  read.offset = 1;
  read.part_sizes = {1, 3};
  wire::SourcePutRequestT put;
  put.schedule = EncodeSchedule({.priority = Priority::kPublish}, {});
  put.key = "c/d";
  put.size = kContent.size();
  put.checksum = ComputeChecksum(AsBytes(kContent));
  const std::string streamed_put = SerializeToString(put);
  put.inline_content.append_range(kContent);
  return {SerializeToString(read), streamed_put, SerializeToString(put),
          SerializeToString(wire::SourceKeyRequestT{.key = std::string(kKey)}),
          SerializeToString(wire::SourceListRequestT{
              .prefix = "a/", .start_after = "a", .page_size = 1, .cursor_id = 1})};
}

void RunInput(MutableByteView input) {
  Simulator simulator(1);
  SimMachine& machine = simulator.AddMachine("host");
  SimProcess& process = machine.AddProcess();
  const SourceServerConfig config{.listen = "host:1", .directory = "/source"};
  const auto server = simulator.Run(SourceServer::Start(process, config)).value();
  const auto store = OpenSourceStore(process, {.endpoints = {config.listen}}).value();
  simulator.Run(store->Put(std::string(kKey), {Buffer::Copy(AsBytes(kContent))}, {})).value();

  RpcClient client(process, {});
  for (const Method method : {kSourceReadMethod, kSourcePutMethod, kSourceStatMethod,
                              kSourceListMethod, kSourceDeleteMethod, kSourceDeleteBatchMethod}) {
    std::ignore = simulator.Run(WithTimeout(
        process.clock(), 100ms, RunCall(client, config.listen, method, Buffer::Copy(input))));
  }
  CheckFilesAreBelow(machine, "/source/");
  SourceListing listing;
  assert(simulator.Run(store->List(listing)));
}

}  // namespace tidepool
