// Runs the metadata side of a large job's snapshots in virtual time, with scripted nodes. For each
// phase it prints the virtual time, the catalog's writes, and the CPU time of the whole simulation,
// which includes the nodes' sessions and the simulated network.
#include <CLI/CLI.hpp>
#include <ctime>
#include <list>
#include <print>

#include "base/log.h"
#include "control/meta_client.h"
#include "control/snapshot_session.h"
#include "meta/catalog/memory_catalog.h"
#include "meta/server/meta_service.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

constexpr const char* kDataset = "checkpoint";
constexpr uint32_t kRanksPerHost = 8;
constexpr uint32_t kPieceCount = 9;
constexpr uint32_t kAllPieces = (1U << kPieceCount) - 1;
constexpr Duration kSnapshotInterval = 30s;

struct Options {
  uint32_t host_count = 1024;
  uint32_t metadata_count = 3;
};

std::string FormatHost(uint32_t index) { return std::format("host-{:05}", index); }

// The node of 8 ranks. The part of its Nth rank has a copy on the Nth host after it.
class SimulatedHost {
 public:
  SimulatedHost(SimMachine& machine, uint32_t index, uint32_t host_count,
                const std::vector<Address>& metadata)
      : process_(machine.AddProcess()),
        index_(index),
        host_count_(host_count),
        metadata_(metadata) {}

  Task<> Join() {
    MetaClient client(process_, rpc_, {.metadata = metadata_});
    job_ = (co_await client.JoinSnapshotJob(MakeJoin())).value();
    session_.emplace(
        process_, rpc_,
        SnapshotSession::Options{.metadata = metadata_,
                                 .make_report = [this] { return MakeReport(); },
                                 .on_directive = [this](const auto& reply) { Receive(reply); }});
  }

  Task<> Vote() {
    loaded_ballot_ = job_.ballot;
    NotifyChanged(/*is_urgent=*/true);
    while (job_.phase != wire::JobPhase::Running) co_await job_changed_.Wait();
  }

  Task<> Save(uint64_t step) {
    steps_.push_back(step);
    NotifyChanged(/*is_urgent=*/true);
    while (job_.min_step <= step) co_await job_changed_.Wait();
  }

 private:
  [[nodiscard]] wire::JoinJobRequestT MakeJoin() const {
    return {.dataset = kDataset, .token = "launch", .rank_count = host_count_ * kRanksPerHost};
  }

  void NotifyChanged(bool is_urgent) {
    if (session_) session_->NotifyChanged(is_urgent);
  }

  void Receive(const wire::SnapshotDirectiveT& directive) {
    if (!directive.job) return;
    job_ = *directive.job;
    const auto is_unneeded = [&](uint64_t step) {
      return !IsSnapshotNeeded(job_, {job_.attempt, step}, /*is_durable=*/false);
    };
    if (std::erase_if(steps_, is_unneeded) > 0) NotifyChanged(/*is_urgent=*/false);
    job_changed_.NotifyAll();
  }

  [[nodiscard]] wire::SnapshotReportT MakeReport() const {
    wire::SnapshotReportT report{.dataset = kDataset, .host = FormatHost(index_)};
    wire::AttemptReportT& attempt = report.attempts.emplace_back();
    attempt.attempt = job_.attempt;
    attempt.join = std::make_unique<wire::JoinJobRequestT>(MakeJoin());
    for (uint32_t offset = 0; offset < kRanksPerHost; ++offset) {
      attempt.ranks.emplace_back((index_ * kRanksPerHost) + offset, loaded_ballot_, 0, 0, 0);
      for (const uint64_t step : steps_) AddParts(report, step, offset);
    }
    return report;
  }

  // Adds the part of the host's rank `offset`, and the copy of that rank's part of a preceding
  // host.
  void AddParts(wire::SnapshotReportT& report, uint64_t step, uint32_t offset) const {
    const auto make_part = [&](uint32_t host) {
      const uint32_t rank = ((host % host_count_) * kRanksPerHost) + offset;
      return wire::PartReportT{.id = {job_.attempt, step},
                               .rank = rank,
                               .layout = {step + rank, 128 << 20, 4096, kPieceCount},
                               .pieces = kAllPieces};
    };
    wire::PartReportT own = make_part(index_);
    own.is_origin = true;
    own.name = std::format("step-{}", step);
    own.copy_count = 2;
    own.replicas = {
        {.host = FormatHost((index_ + offset + 1) % host_count_), .pieces = kAllPieces}};
    report.parts.push_back(make_part(index_ + host_count_ - offset - 1));
    report.parts.push_back(std::move(own));
  }

  SimProcess& process_;
  uint32_t index_;
  uint32_t host_count_;
  const std::vector<Address>& metadata_;
  wire::SnapshotJobT job_;
  uint32_t loaded_ballot_ = 0;
  std::vector<uint64_t> steps_;
  Signal job_changed_;
  RpcClient rpc_{process_, {}};
  std::optional<SnapshotSession> session_;
};

class Benchmark {
 public:
  explicit Benchmark(const Options& options) {
    SimMachine& control = simulator_.AddMachine("meta");
    control.file_system().CreateDirectories("/source").value();
    for (uint32_t index = 0; index < options.metadata_count; ++index) {
      SimProcess& process = control.AddProcess();
      metadata_.push_back(std::format("meta:{}", 7600 + index));
      const MetaConfig config{.listen = metadata_.back(), .source = {.directory = "/source"}};
      auto catalog = std::make_unique<MemoryCatalog>(process, catalog_);
      metadata_nodes_.push_back(
          simulator_.Run(MetaService::Start(process, config, {std::move(catalog)})).value());
    }
    for (uint32_t index = 0; index < options.host_count; ++index)
      hosts_.emplace_back(simulator_.AddMachine(FormatHost(index)), index, options.host_count,
                          metadata_);
    simulator_.RunFor(10s);
  }

  void Run() {
    std::println("{:12} {:>10} {:>14} {:>8}", "phase", "virtual s", "catalog writes", "CPU s");
    RunOnHosts("join", &SimulatedHost::Join);
    Idle();
    RunOnHosts("vote", &SimulatedHost::Vote);
    for (uint64_t step = 1; step <= 3; ++step) {
      RunOnHosts(std::format("snapshot {}", step), [=](auto& host) { return host.Save(step); });
      Idle();
    }
  }

 private:
  void RunOnHosts(std::string_view label, const std::function<Task<>(SimulatedHost&)>& operation) {
    Measure(label, [&] {
      TaskGroup group;
      for (SimulatedHost& host : hosts_) group.Spawn(operation(host));
      simulator_.Run(group.Join());
    });
  }

  void Idle() {
    Measure("idle", [&] { simulator_.RunFor(kSnapshotInterval); });
  }

  void Measure(std::string_view label, const std::function<void()>& run) {
    const TimePoint start = simulator_.clock().Now();
    const Revision revision = catalog_.data.revision;
    const std::clock_t cpu_start = std::clock();
    run();
    std::println("{:12} {:10.3f} {:14} {:8.2f}", label, ToSeconds(simulator_.clock().Now() - start),
                 catalog_.data.revision - revision,
                 static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC);
  }

  Simulator simulator_{1};
  MemoryCatalogServer catalog_;
  std::vector<Address> metadata_;
  std::vector<std::unique_ptr<MetaService>> metadata_nodes_;
  std::list<SimulatedHost> hosts_;
};

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) {
  tidepool::Options options;
  CLI::App app("Simulates the votes and snapshots of a job with 8 ranks on each host.");
  app.add_option("--hosts", options.host_count)->check(CLI::Range(16, 131072));
  app.add_option("--metadata-nodes", options.metadata_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  tidepool::SetDefaultLogLevel(tidepool::LogLevel::kOff);
  tidepool::Benchmark(options).Run();
}
