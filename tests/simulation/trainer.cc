#include "trainer.h"

#include <deque>
#include <ranges>

#include "base/units.h"
#include "draw.h"
#include "faults.h"
#include "format/test_content.h"
#include "snapshot/rank/job_member.h"
#include "workloads.h"

namespace tidepool::simulation {
namespace {

constexpr const char* kDataset = "job";
constexpr Duration kFaultPhaseDuration = 100s;
constexpr Duration kStepDuration = 400ms;
constexpr uint64_t kStepsPerVersion = 10;
// The scheduler restarts a job that makes no step for this long.
constexpr Duration kStallTimeout = 25s;

// The state after a step. Each is a child of the previous one.
struct State {
  std::string name;
  uint64_t step = 0;
  const State* parent = nullptr;

  [[nodiscard]] bool Continues(const State* ancestor) const {
    const State* state = this;
    while (state != nullptr && state != ancestor) state = state->parent;
    return state == ancestor;
  }
};

struct Launch {
  std::string token;
  std::set<uint32_t> started_ranks;
  std::optional<const State*> restored_state;  // Null for a start without one.
  const State* durable_state = nullptr;        // The newest acknowledged one at its start.
  bool has_restored_snapshot = false;
  std::map<uint64_t, uint32_t> arrival_counts;  // By step.
  uint64_t snapshot_count = 0;
  uint64_t version_count = 0;
  TimePoint progress_time;
};

class TrainingJob {
 public:
  TrainingJob(Cluster& cluster, Oracle& oracle, uint32_t rank_count)
      : cluster_(cluster), oracle_(oracle), rank_count_(rank_count) {
    Restart();
    scheduler_.Spawn(RestartStalledJobs());
  }

  void Restart() {
    launches_.push_back({.token = std::format("launch-{}", launches_.size()),
                         .durable_state = durable_state_,
                         .progress_time = cluster_.simulator.clock().Now()});
    oracle_.RecordEvent("launch", launches_.back().token);
    changed_.NotifyAll();
  }

  [[nodiscard]] const Launch& launch() const { return launches_.back(); }

  // Runs the rank of each launch. One of an earlier launch may continue beside its successor.
  Task<> RunRanks(uint32_t rank, Program& program) {
    Clock& clock = program.runtime().clock();
    if (launches_.back().started_ranks.contains(rank)) Restart();
    TaskGroup ranks;
    while (true) {
      Launch& launch = launches_.back();
      launch.started_ranks.insert(rank);
      ranks.Spawn([&, launch = &launch]() -> Task<> {
        const Status status = co_await WhenAny(RunRank(*launch, rank, program),
                                               WaitForTermination(*launch, program.runtime()));
        oracle_.RecordEvent(std::format("exit_{}", GetErrorCodeName(status.error().code)),
                            status.error().message);
        co_await clock.Sleep(1s);
        if (launch == &launches_.back()) Restart();
      });
      while (&launch == &launches_.back()) co_await changed_.Wait();
      co_await clock.Sleep(DrawDuration(program.runtime().random(), 1ms, 300ms));
    }
  }

  // Checks that each version is one whole state, and continues the version before it.
  Task<Status> VerifyVersions(ClientCore& client) {
    const auto versions = co_await client.meta().ListVersions(kDataset);
    if (!versions) co_return std::unexpected(versions.error());
    const State* previous = nullptr;
    for (const VersionInfo& info : *versions) {
      const State& state = states_.at(info.draft);
      if (!state.Continues(previous)) {
        oracle_.ReportViolation(
            std::format("version {} does not continue {}", state.name, previous->name));
      }
      previous = &state;
      acknowledged_versions_.erase(info.number);
      const auto reader = co_await client.Open({.dataset = kDataset, .version = info.number});
      if (!reader) co_return std::unexpected(reader.error());
      if (info.object_count != 2 * rank_count_)
        oracle_.ReportViolation(std::format("{} has {} objects", state.name, info.object_count));
      for (uint32_t rank = 0; rank < rank_count_; ++rank) {
        if (Status status = co_await VerifyPart(**reader, state.name, rank); !status)
          co_return status;
      }
      std::ignore = co_await (*reader)->Close();
    }
    for (const uint64_t number : acknowledged_versions_)
      oracle_.ReportViolation(std::format("the acknowledged version {} is lost", number));
    co_return {};
  }

 private:
  // Rank 0's part has several pieces.
  static std::map<std::string, std::string> MakeObjects(const std::string& name, uint32_t rank) {
    const uint64_t seed = ComputeHash64(AsBytes(name), rank);
    const size_t size = (rank == 0 ? 4 * kMiB : 50 * kKiB) + (seed % 4096);
    return {{std::format("{}/data", rank), GenerateContent(size, seed)},
            {std::format("{}/name", rank), name}};
  }

  Task<> RestartStalledJobs() {
    Clock& clock = cluster_.simulator.clock();
    while (true) {
      co_await clock.Sleep(1s);
      if (clock.Now() > launches_.back().progress_time + kStallTimeout) Restart();
    }
  }

  Task<Status> WaitForTermination(const Launch& launch, Runtime& runtime) {
    while (&launch == &launches_.back()) co_await changed_.Wait();
    co_await runtime.clock().Sleep(DrawDuration(runtime.random(), 1ms, 10s));
    co_return MakeError(ErrorCode::kCancelled, "{} was terminated", launch.token);
  }

  Task<Status> VerifyPart(VersionReader& reader, std::string name, uint32_t rank) {
    for (const auto& [key, content] : MakeObjects(name, rank)) {
      const Buffer buffer = Buffer::Allocate(content.size() + 1);
      const Result<size_t> length = co_await reader.Read(key, 0, buffer.span());
      if (GetErrorCode(length) == ErrorCode::kNotFound)
        oracle_.ReportViolation(std::format("{} lacks {}", name, key));
      if (!length) co_return std::unexpected(length.error());
      if (AsString(buffer.span().first(*length)) != content)
        oracle_.ReportViolation(std::format("{} of {} has wrong bytes", key, name));
    }
    co_return {};
  }

  // Reads the rank's own part, and the next rank's through the caches.
  Task<Status> LoadState(ClientCore& client, JobMember& member, wire::SavedStateT state,
                         uint32_t rank) {
    for (const uint32_t part : {rank, (rank + 1) % rank_count_}) {
      const OpenRequest request{.dataset = kDataset, .version = state.version};
      Task<Result<std::shared_ptr<VersionReader>>> open =
          state.version == 0 ? member.OpenPart(state, part, {.is_shared = part != rank})
                             : client.Open(request);
      const auto reader = co_await open;
      if (!reader) co_return std::unexpected(reader.error());
      const Status status = co_await VerifyPart(**reader, state.name, part);
      if (state.version != 0) std::ignore = co_await (*reader)->Close();
      if (!status) co_return status;
    }
    co_return {};
  }

  Task<Result<const State*>> Restore(Launch& launch, ClientCore& client, JobMember& member,
                                     uint32_t rank) {
    while (true) {
      const auto offer = member.GetState();
      if (!offer) co_return std::unexpected(offer.error());
      const std::optional<wire::SavedStateT>& saved = *offer;
      Status status;
      if (saved) status = co_await LoadState(client, member, *saved, rank);
      if (!status && saved->version != 0) co_return std::unexpected(status.error());
      if (!status) oracle_.RecordEvent("rejection", status.error().message);
      const Result<bool> is_agreed = co_await member.Vote(status.has_value());
      if (!is_agreed) co_return std::unexpected(is_agreed.error());
      if (!*is_agreed) continue;
      const State* state = saved ? &states_.at(saved->name) : nullptr;
      CheckRestore(launch, state, saved && saved->version == 0);
      co_return state;
    }
  }

  void CheckRestore(Launch& launch, const State* state, bool is_snapshot) {
    if (!launch.restored_state) {
      launch.restored_state = state;
      launch.has_restored_snapshot = is_snapshot;
      oracle_.RecordEvent(is_snapshot ? "snapshot_restored" : "version_restored",
                          state == nullptr ? "" : state->name);
    }
    if (launch.restored_state != state)
      oracle_.ReportViolation(std::format("the ranks of {} load different states", launch.token));
    if (launch.durable_state != nullptr &&
        (state == nullptr || !state->Continues(launch.durable_state))) {
      oracle_.ReportViolation(std::format("{} does not continue the acknowledged version {}",
                                          launch.token, launch.durable_state->name));
    }
  }

  Task<Status> Save(JobMember& member, const State& state, uint32_t rank, Clock& clock) {
    const auto objects = MakeObjects(state.name, rank);
    std::vector<ObjectSize> sizes;
    for (const auto& [key, content] : objects) sizes.push_back({key, content.size()});
    const ObjectLayout layout = ComputeObjectLayout(sizes).value();
    const SaveOptions options{
        .step = state.step, .name = state.name, .is_durable = state.step % kStepsPerVersion == 0};
    const auto staging = co_await member.BeginSave(options, layout);
    if (!staging) co_return std::unexpected(staging.error());
    const std::optional<Buffer>& memory = *staging;
    if (!memory) co_return {};
    for (const wire::StagedObjectT& object : layout.objects) {
      std::ranges::copy(AsBytes(objects.at(object.key)), memory->data() + object.offset);
      co_await clock.Sleep(5ms);
    }
    member.SubmitSave(state.step);
    co_return {};
  }

  void RecordStatus(Launch& launch, const SnapshotJobStatus& previous,
                    const SnapshotJobStatus& status) {
    if (status.snapshot_step != previous.snapshot_step) {
      ++launch.snapshot_count;
      oracle_.RecordEvent("snapshot");
    }
    if (!status.durable_step || status.durable_step == previous.durable_step) return;
    ++launch.version_count;
    oracle_.RecordEvent("version", std::to_string(status.durable_version));
    acknowledged_versions_.insert(status.durable_version);
    const State& state = states_.at(std::format("{}-step-{}", launch.token, *status.durable_step));
    if (state.Continues(durable_state_)) durable_state_ = &state;
  }

  // It ends only with an error.
  Task<Status> RunRank(Launch& launch, uint32_t rank, Program& program) {
    Clock& clock = program.runtime().clock();
    const auto client = ConnectClient(program);
    const SnapshotJobOptions options{
        .rank = rank, .rank_count = rank_count_, .attempt_token = launch.token};
    const auto member = co_await JobMember::Join(*client, kDataset, options);
    if (!member) co_return std::unexpected(member.error());
    const Result<const State*> restored = co_await Restore(launch, *client, **member, rank);
    if (!restored) co_return std::unexpected(restored.error());
    SnapshotJobStatus previous;
    for (const State* state = *restored;;) {
      const uint64_t step = state == nullptr ? 1 : state->step + 1;
      ++launch.arrival_counts[step];
      changed_.NotifyAll();
      while (&launch == &launches_.back() && launch.arrival_counts[step] < rank_count_)
        co_await changed_.Wait();
      co_await clock.Sleep(kStepDuration);
      launch.progress_time = cluster_.simulator.clock().Now();
      const std::string name = std::format("{}-step-{}", launch.token, step);
      state = &states_.try_emplace(name, name, step, state).first->second;
      if (Status status = co_await Save(**member, *state, rank, clock); !status) co_return status;
      const Result<SnapshotJobStatus> status = (*member)->GetStatus();
      if (!status) co_return std::unexpected(status.error());
      RecordStatus(launch, std::exchange(previous, *status), *status);
    }
  }

  Cluster& cluster_;
  Oracle& oracle_;
  uint32_t rank_count_;
  std::deque<Launch> launches_;
  std::map<std::string, State> states_;
  const State* durable_state_ = nullptr;
  std::set<uint64_t> acknowledged_versions_;
  Signal changed_;
  TaskGroup scheduler_;
};

// Once the faults are repaired, the job must save again, and a restart must find its snapshot. The
// same must hold after the loss of the first rank's node, and after that node's return.
void RunFinalChecks(Cluster& cluster, Oracle& oracle, TrainingJob& job) {
  Simulator& simulator = cluster.simulator;
  // A takeover can end the epoch after the faults, which loses the earlier snapshots. Only one that
  // follows the next version is therefore expected to survive.
  const auto wait_for_saves = [&] {
    const TimePoint deadline = simulator.clock().Now() + 120s;
    for (const auto count : {&Launch::version_count, &Launch::snapshot_count}) {
      const Launch* launch = &job.launch();
      const uint64_t start_count = launch->*count;
      const auto has_saved = [&] {
        return job.launch().*count > (&job.launch() == launch ? start_count : 0);
      };
      while (!has_saved() && simulator.clock().Now() < deadline) simulator.RunFor(1s);
      if (!has_saved()) oracle.ReportViolation("the job does not save in a repaired cluster");
    }
  };
  simulator.RunFor(15s);
  wait_for_saves();
  const auto check_restart = [&](std::string_view condition) {
    job.Restart();
    wait_for_saves();
    if (!job.launch().has_restored_snapshot)
      oracle.ReportViolation(std::format("a restart {} has not restored a snapshot", condition));
  };
  check_restart("in a repaired cluster");
  Program& node = **std::ranges::find_if(cluster.cache_nodes, [&](Program* other) {
    return &other->host() == &cluster.clients.front()->host();
  });
  node.Kill();
  check_restart("at the loss of a node");
  check_restart("without a node");
  node.Start();
  wait_for_saves();

  for (Program* client : cluster.clients) client->Kill();
  Program& verifier = cluster.AddProgram("verifier", cluster.cache_nodes.front()->host(),
                                         [](Program&) -> Task<> { co_await Waiter(); });
  const auto client = ConnectClient(verifier);
  const Status status =
      simulator.Run(WithTimeout(simulator.clock(), 5min, job.VerifyVersions(*client)));
  if (!status) oracle.ReportViolation("cannot verify the versions: " + status.error().message);
}

}  // namespace

SimulationReport RunSnapshotSimulation(uint64_t seed, std::string_view fault_name) {
  Simulator simulator(seed);
  std::optional<Cluster> cluster;
  Oracle oracle(simulator.clock(), [&] { return cluster->ListBlobs(); });
  cluster.emplace(simulator);
  const uint32_t rank_count = 1 + (simulator.random()() % 5);
  TrainingJob job(*cluster, oracle, rank_count);
  const std::span hosts = std::span(cluster->cache_nodes).first(cluster->cache_nodes.size() - 1);
  for (uint32_t rank = 0; rank < rank_count; ++rank) {
    cluster->clients.push_back(&cluster->AddProgram(
        std::format("rank-{}", rank), DrawElement(simulator.random(), hosts)->host(),
        std::bind_front(&TrainingJob::RunRanks, &job, rank)));
  }
  cluster->clients.push_back(
      &cluster->AddProgram("administrator", cluster->AddHost("workstation"),
                           std::bind_front(RunAdministrator, std::ref(oracle))));
  TaskGroup restarts;
  restarts.Spawn([&]() -> Task<> {
    while (true) {
      co_await simulator.clock().Sleep(DrawDuration(simulator.random(), 1s, 40s));
      job.Restart();
    }
  });
  simulator.Run(InjectFaults(*cluster, oracle, kFaultPhaseDuration, fault_name));
  restarts.CancelAll();
  oracle.RecordEvent("faults_repaired");
  RunFinalChecks(*cluster, oracle, job);
  cluster.reset();
  return {.violations = oracle.violations(),
          .event_counts = oracle.event_counts(),
          .trace_hash = simulator.network().trace_hash()};
}

}  // namespace tidepool::simulation
