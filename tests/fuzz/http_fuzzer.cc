// Feeds a byte stream to the source server as requests, and to the S3 client as responses.
#include "fuzz_target.h"
#include "io/serve.h"
#include "sim/simulator.h"
#include "source/source_store.h"
#include "source_server/source_server.h"

namespace tidepool {
namespace {

Task<Status> SendRequests(Runtime& runtime, ByteView input) {
  const SourceServerConfig config{.listen = "host:1", .directory = "/source"};
  const auto server = (co_await SourceServer::Start(runtime, config)).value();
  const auto stream = (co_await runtime.network().Connect(config.listen, {})).value();
  co_return co_await ExchangeBytes(*stream, input);
}

Task<Status> ReceiveResponses(Runtime& runtime, ByteView input) {
  TaskGroup server;
  server.Spawn(ServeConnections(runtime.clock(), runtime.network().Listen("host:2", {}).value(), 4,
                                [&](Stream& stream) -> Task<> {
                                  std::ignore = co_await WithTimeout(runtime.clock(), 1ms,
                                                                     ExchangeBytes(stream, input));
                                }));
  const auto store = OpenSourceStore(runtime, {.url = "s3://bucket",
                                               .s3 = {.endpoint = "http://host:2",
                                                      .access_key_id = "id",
                                                      .secret_access_key = "secret"},
                                               .retry_timeout = 1ms})
                         .value();
  const BlobLocation blob{.key = "a"};
  SourceListing listing;
  std::ignore = co_await store->List(listing);
  std::ignore = co_await store->Stat(blob);
  co_return co_await store->Read(blob, 1, Buffer::Allocate(3), {});
}

}  // namespace

std::vector<std::string> MakeSeedInputs() {
  const std::string put = "PUT /tidepool/a/b%20c HTTP/1.1\r\nContent-Length: 5\r\n\r\nhello";
  return {
      put + "GET /tidepool/a/b%20c HTTP/1.1\r\nRange: bytes=1-3\r\n\r\n",
      put + "GET /tidepool?list-type=2&prefix=a/&max-keys=1&start-after=a HTTP/1.1\r\n\r\n",
      put + "HEAD /tidepool/a/b%20c HTTP/1.1\r\n\r\nDELETE /tidepool/a/../a HTTP/1.1\r\n\r\n",
      "PUT /tidepool/d HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
      "HTTP/1.1 206 OK\r\nContent-Range: bytes 1-3/5\r\nContent-Length: 3\r\n\r\nell",
      std::string("HTTP/1.1 102 Processing\r\n\r\n") +
          "HTTP/1.1 503 Busy\r\n\r\n<Error><Code>SlowDown</Code></Error>",
      std::string("HTTP/1.1 200 OK\r\n\r\n<ListBucketResult><IsTruncated>true</IsTruncated>") +
          "<Contents><Key>a%20</Key><Size>5</Size></Contents></ListBucketResult>",
  };
}

void RunInput(MutableByteView input) {
  Simulator simulator(1, {.segment_size = 50});
  SimMachine& machine = simulator.AddMachine("host");
  SimProcess& process = machine.AddProcess();
  const auto run = AsString(input).starts_with("HTTP") ? ReceiveResponses : SendRequests;
  std::ignore = simulator.Run(WithTimeout(process.clock(), 300ms, run(process, input)));
  CheckFilesAreBelow(machine, "/source/");
}

}  // namespace tidepool
