// The programs that the benchmark harness (python -m bench) starts.

#include <CLI/CLI.hpp>
#include <stdexcept>

#include "reader/barrier.h"
#include "reader/job.h"
#include "reader/packet_delay.h"
#include "reader/raw_tcp.h"
#include "reader/retry.h"

namespace tidepool::bench {
namespace {

std::unique_ptr<Store> CreateStore(const StoreSpec& spec) {
  if (spec.kind == "tidepool") return GetValueOrThrow("connect", CreateTidepoolStore(spec));
  if (spec.kind == "http") return CreateHttpStore(spec);
  if (spec.kind == "tcp" || spec.kind == "null") return CreateReferenceStore(spec);
  throw std::invalid_argument(std::format("unknown store kind '{}'", spec.kind));
}

int RunCommand(int argc, char** argv) {
  CLI::App app("Helper programs of the benchmark harness. Run scenarios with `./dev bench`.");
  app.require_subcommand(1);

  std::string job_path;
  std::string store_json;
  uint64_t rank = 0;
  CLI::App* reader = app.add_subcommand("reader", "Run one host of a job");
  reader->add_option("job", job_path, "JSON file that describes the job")->required();
  reader->add_option("rank", rank, "Index of this host in the job")->required();
  reader->add_option("store", store_json, "JSON text that describes the system")->required();
  reader->callback(
      [&] { RunJob(LoadJobSpec(job_path), rank, *CreateStore(ParseStoreSpec(store_json))); });

  std::string address;
  uint64_t host_count = 0;
  CLI::App* barrier = app.add_subcommand("barrier", "Serve the barriers of a job");
  barrier->add_option("address", address, "IPV4:PORT or Unix socket path")->required();
  barrier->add_option("host_count", host_count, "Number of hosts in the job")->required();
  barrier->callback([&] { RunBarrierServer(address, host_count); });

  CLI::App* byte_server = app.add_subcommand("byte-server", "Serve bytes over raw TCP");
  byte_server->add_option("address", address, "IPV4:PORT")->required();
  byte_server->callback([&] { RunByteServer(address); });

  std::string device_name;
  double delay_ms = 0;
  CLI::App* delay = app.add_subcommand("delay", "Delay the packets of a TUN device");
  delay->add_option("device", device_name, "Name of the device")->required();
  delay->add_option("delay_ms", delay_ms, "Delay of each packet")->required();
  delay->callback([&] { RunPacketDelay(device_name, FromMilliseconds(delay_ms)); });

  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace tidepool::bench

// An exception on any thread terminates the process with its message. The stack is not unwound,
// because reads in flight still refer to it.
int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  return tidepool::bench::RunCommand(argc, argv);
}
