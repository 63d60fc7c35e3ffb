// Runs a share of the hosts of bench/whole_job.py: either the ranks of real nodes, or simulated
// hosts, which send the metadata service what a node with its ranks would. It reads one command per
// line, "COMMAND NUMBER START_NS", starts it at that CLOCK_MONOTONIC time, and prints for each
// phase the seconds from that time until the last rank of each host had finished it.
#include <CLI/CLI.hpp>
#include <iostream>
#include <list>
#include <nlohmann/json.hpp>

#include "io/event_loop.h"
#include "simulated_host.h"
#include "snapshot/part/part_format.h"
#include "snapshot/part/part_upload.h"
#include "snapshot/rank/job_member.h"

namespace tidepool {
namespace {

constexpr const char* kDataset = "tokens";
constexpr const char* kCheckpoint = "checkpoint";
constexpr const char* kRankCertificateName = "publisher";
constexpr Duration kRankArrivalSpread = 300ms;
constexpr Duration kHostArrivalSpread = 10s;
constexpr size_t kThreadCount = 32;
constexpr size_t kPartSize = 4096;
constexpr size_t kSampleSize = 4096;
// A simulated part is reported as a large one, so its reports have their real size.
constexpr uint64_t kReportedPartSize = 128 << 20;
constexpr uint32_t kPieceCount = kMaxDataPieceCount + 1;

struct Options {
  std::vector<Address> metadata;
  std::string node_directory;  // Empty for simulated hosts.
  uint32_t first_host = 0;
  uint32_t host_count = 0;
  uint32_t real_host_count = 0;     // They precede the simulated ones.
  uint32_t reading_host_count = 0;  // The first real hosts, which read a sample.
  uint32_t total_host_count = 0;
  uint32_t ranks_per_host = 0;
  uint32_t object_count = 0;
  uint32_t hosts_per_connection = 1;
  Security security;

  [[nodiscard]] uint32_t CountRanks() const { return total_host_count * ranks_per_host; }
};

// Records that a rank has finished the named phase.
using PhaseRecorder = std::function<void(const std::string&)>;

void Require(bool condition, std::string_view message) {
  if (!condition) GetValueOrExit(Status(MakeError(ErrorCode::kInternal, "{}", message)));
}

std::string MakeContent(std::string_view label, size_t size) {
  std::string content;
  while (content.size() < size) content += label;
  content.resize(size);
  return content;
}

std::string MakePart(uint32_t rank, uint64_t step) {
  return MakeContent(std::format("{}/{} ", rank, step), kPartSize);
}

class Host {
 public:
  virtual ~Host() = default;

  // Starts a simulated node.
  virtual Task<> StartNode() { co_return; }
  // Ends the ranks of a simulated node, as if they had crashed.
  virtual void KillRanks() {}
  // Restores the snapshot of `step`, or starts without a state if that is 0.
  virtual Task<> StartRank(uint32_t rank, uint64_t step, PhaseRecorder record) = 0;
  virtual Task<> Save(uint32_t rank, SaveOptions options, PhaseRecorder record) = 0;
};

// The ranks of a real node. They share one client, because each client holds the member list.
class RealHost final : public Host {
 public:
  RealHost(Runtime& runtime, const Options& options, uint32_t index)
      : options_(options),
        reads_sample_(index < options.reading_host_count),
        core_(runtime,
              {.metadata = options.metadata,
               .node_socket = std::format("{}/{}/node.sock", options.node_directory, index)},
              {.security = options.security, .process = GetSystemProcessTable().GetOwnIdentity()}) {
  }

  Task<> StartRank(uint32_t rank, uint64_t step, PhaseRecorder record) override {
    auto& [dataset, member] = ranks_[rank];
    dataset = GetValueOrExit(co_await core_.Open({.dataset = kDataset}));
    record("open");
    const SnapshotJobOptions job{.rank = rank,
                                 .rank_count = options_.CountRanks(),
                                 .attempt_token = std::format("after-{}", step)};
    member = GetValueOrExit(co_await JobMember::Join(core_, kCheckpoint, job));
    record("join");
    const std::optional<wire::SavedStateT> state = GetValueOrExit(member->GetState());
    Require((state ? state->id.step() : 0) == step, "another state is offered");
    if (state) {
      const auto part = GetValueOrExit(co_await member->OpenPart(*state, rank, {}));
      co_await ReadAndCompare(*part, FormatPartWriter(rank), MakePart(rank, step));
      record("restore");
    }
    Require(GetValueOrExit(co_await member->Vote(/*is_loaded=*/true)), "the state is rejected");
    record("vote");
    if (!reads_sample_) co_return;
    const std::string key = std::to_string(core_.runtime().random()() % options_.object_count);
    co_await ReadAndCompare(*dataset, key, MakeContent(key + " ", kSampleSize));
    record("first read");
  }

  Task<> Save(uint32_t rank, SaveOptions options, PhaseRecorder record) override {
    JobMember& member = *ranks_.at(rank).member;
    const ObjectLayout layout =
        GetValueOrExit(ComputeObjectLayout({{FormatPartWriter(rank), kPartSize}}));
    const std::optional<Buffer> memory = GetValueOrExit(co_await member.BeginSave(options, layout));
    Require(memory.has_value(), GetValueOrExit(member.GetStatus()).skip_reason);
    std::ranges::copy(AsBytes(MakePart(rank, options.step)), memory->span().begin());
    member.SubmitSave(options.step);
    const SnapshotJobStatus status = GetValueOrExit(co_await member.WaitForSnapshot());
    Require(status.snapshot_step == options.step, "no snapshot: " + status.skip_reason);
    record("snapshot");
    if (!options.is_durable) co_return;
    GetValueOrExit(co_await member.WaitForVersion());
    record("version");
  }

 private:
  struct Rank {
    std::shared_ptr<VersionReader> dataset;
    std::unique_ptr<JobMember> member;
  };

  static Task<> ReadAndCompare(VersionReader& reader, std::string key, std::string expected) {
    const Buffer buffer = Buffer::Allocate(expected.size());
    GetValueOrExit(co_await reader.Read(key, 0, buffer.span()));
    Require(AsString(buffer.span()) == expected, "wrong content of " + key);
  }

  const Options& options_;
  bool reads_sample_;
  ClientCore core_;
  std::map<uint32_t, Rank> ranks_;
};

// A node and its ranks. The part of its N-th rank has a copy on the N-th simulated host
// after it. It accepts the copies of real nodes without fetching them, and owns no chunk.
class SimulatedHost final : public Host {
 public:
  // `uploader` is the client that the hosts of this process share for their uploads.
  SimulatedHost(Runtime& runtime, const Options& options, uint32_t index,
                std::shared_ptr<RpcClient> rpc, ClientCore& uploader)
      : runtime_(runtime),
        options_(options),
        index_(index),
        rpc_(std::move(rpc)),
        uploader_(uploader),
        node_(runtime, rpc_, options.metadata, MakeCachelessMember(index)) {}

  Task<> StartNode() override {
    server_.RegisterStream(kStorePieceMethod, kNodeRoles,
                           std::bind_front(&SimulatedHost::HandleStore, this));
    GetValueOrExit(
        server_.Listen(node_.member().addresses.front(), {.security = options_.security}));
    co_await node_.Start();
  }

  void KillRanks() override {
    const auto groups = node_.pins().groups();
    for (const wire::PinGroupT& group : groups | std::views::values) {
      for (const wire::HolderT& holder : group.holders) node_.pins().StartRelease(group, holder);
    }
    loaded_ballots_.clear();
    is_running_ = false;
  }

  Task<> StartRank(uint32_t rank, uint64_t step, PhaseRecorder record) override {
    wire::PinGroupT open{.dataset = kDataset, .holders = {EncodeHolder(node_.GetProcess(), {})}};
    open.holders.front().open_id = open.holders.front().marker_id = runtime_.random()();
    while (!IsFinal(co_await node_.pins().Open(open))) record("repeated open");
    record("open");
    join_ = {.dataset = kCheckpoint,
             .token = std::format("after-{}", step),
             .rank_count = options_.CountRanks(),
             .owner = options_.security.tls ? kRankCertificateName : ""};
    const wire::SnapshotJobT job = GetValueOrExit(co_await joins_.Submit({}, {}));
    attempt_ = job.attempt;
    ApplyJob(job);
    StartSession();
    record("join");
    if (step != 0) {
      GetValueOrExit(co_await locates_.Submit({}, {job.offered_state->id, rank}));
      record("restore");
    }
    loaded_ballots_[rank] = job.ballot;
    session_->NotifyChanged(/*is_urgent=*/loaded_ballots_.size() == options_.ranks_per_host);
    while (job_.phase != wire::JobPhase::Running) co_await job_changed_.Wait();
    is_running_ = true;
    session_->NotifyChanged(/*is_urgent=*/false);
    record("vote");
  }

  Task<> Save(uint32_t rank, SaveOptions options, PhaseRecorder record) override {
    const wire::SnapshotId id(attempt_, options.step);
    AddParts(id, rank, options.is_durable);
    const size_t count = ++submitted_counts_[options.step];
    session_->NotifyChanged(/*is_urgent=*/count == options_.ranks_per_host ||
                            (options.is_durable && count == 1));
    TaskGroup upload;
    if (options.is_durable) upload.Spawn(Upload(id, rank, record));
    while (job_.min_step <= options.step) co_await job_changed_.Wait();
    record("snapshot");
    if (!options.is_durable) co_return;
    while (job_.min_durable_step <= options.step) co_await job_changed_.Wait();
    record("version");
  }

 private:
  using JoinBatcher = Batcher<std::monostate, wire::SnapshotJobT>;
  using LocateBatcher = Batcher<std::pair<wire::SnapshotId, uint32_t>, void>;

  static Member MakeCachelessMember(uint32_t index) {
    Member member = MakeMember(index, kThreadCount, /*host_prefix=*/"");
    member.capacity = 1;
    return member;
  }

  // Exits after an error that is not retryable.
  template <typename T>
  static bool IsFinal(const Result<T>& result) {
    if (!result && !result.error().IsRetryable()) GetValueOrExit(result);
    return result.has_value();
  }

  [[nodiscard]] uint32_t GetNeighbor(int64_t distance) const {
    const int64_t count = options_.total_host_count - options_.real_host_count;
    return options_.real_host_count +
           ((index_ - options_.real_host_count + (options_.ranks_per_host * count) + distance) %
            count);
  }

  Task<Status> ForwardJoins(const JoinBatcher::Batch& batch) {
    Result<wire::SnapshotJobT> job;
    do job = co_await node_.service().Call(kJoinSnapshotJob, join_);
    while (!IsFinal(job));
    for (const auto& entry : batch) entry->reply = job;
    co_return {};
  }

  Task<Status> ForwardLocates(const LocateBatcher::Batch& batch) {
    wire::LocatePartsRequestT request{.dataset = kCheckpoint, .id = batch.front()->request.first};
    for (const auto& entry : batch) request.ranks.push_back(entry->request.second);
    Result<wire::PartLocationsT> reply;
    do reply = co_await node_.service().Call(kLocateParts, request);
    while (!IsFinal(reply));
    for (const wire::PartLocationT& part : reply->parts)
      Require(!part.holders.empty(), "a part is lost");
    co_return {};
  }

  Task<Status> HandleStore(ServerCall& call) {
    const auto request =
        GetValueOrExit(Deserialize<wire::StorePieceRequestT>(call.request().header.span()));
    const wire::PartLocationT& location = *request.address->location;
    GetOrAddPart(location.id, location.rank, location.layout).pieces |= 1U
                                                                        << request.address->piece;
    StartSession();
    session_->NotifyChanged(/*is_urgent=*/request.is_repair);
    co_return {};
  }

  wire::PartReportT& GetOrAddPart(const wire::SnapshotId& id, uint32_t rank,
                                  const wire::PartLayout& layout) {
    wire::PartReportT& part = parts_[{id.step(), rank}];
    part.id = id;
    part.rank = rank;
    part.layout = layout;
    return part;
  }

  // Adds the part of `rank`, and the copy that this host has of the same local rank of another.
  void AddParts(const wire::SnapshotId& id, uint32_t rank, bool is_durable) {
    const int64_t local_rank = rank % options_.ranks_per_host;
    const auto add_part = [&](uint32_t host) -> wire::PartReportT& {
      const uint32_t origin = (host * options_.ranks_per_host) + local_rank;
      wire::PartReportT& part =
          GetOrAddPart(id, origin, {id.step() + origin, kReportedPartSize, 4096, kPieceCount});
      part.pieces = (1U << kPieceCount) - 1;
      return part;
    };
    add_part(GetNeighbor(-local_rank - 1));
    wire::PartReportT& own = add_part(index_);
    own.is_origin = true;
    own.name = std::format("step-{}", id.step());
    own.is_durable = is_durable;
    own.copy_count = 2;
    own.replicas = {{.host = GetHostName(GetNeighbor(local_rank + 1)), .pieces = own.pieces}};
  }

  Task<> Upload(wire::SnapshotId id, uint32_t rank, PhaseRecorder record) {
    while (!job_.upload || !IsSameSnapshot(job_.upload->id, id)) co_await job_changed_.Wait();
    const Permit permit = co_await upload_slots_.Acquire();
    const std::string content = MakePart(rank, id.step());
    const auto write_objects = [&](DraftWriter& draft) {
      return draft.Write(FormatPartWriter(rank), AsBytes(content));
    };
    GetValueOrExit(co_await UploadPart(uploader_, kCheckpoint, *job_.upload, rank, write_objects));
    parts_.at({id.step(), rank}).is_uploaded = true;
    session_->NotifyChanged(/*is_urgent=*/++upload_count_ % options_.ranks_per_host == 0);
    record("upload");
  }

  void StartSession() {
    if (session_) return;
    const auto apply_directive = [this](const wire::SnapshotDirectiveT& directive) {
      if (directive.job) ApplyJob(*directive.job);
    };
    session_.emplace(runtime_, *rpc_,
                     SnapshotSession::Options{.metadata = options_.metadata,
                                              .make_report = [this] { return MakeReport(); },
                                              .on_directive = apply_directive});
  }

  void ApplyJob(const wire::SnapshotJobT& job) {
    if (job.revision <= job_.revision) return;
    job_ = job;
    std::erase_if(parts_, [&](const auto& entry) {
      return !IsSnapshotNeeded(job_, entry.second.id, entry.second.is_durable);
    });
    if (session_) session_->NotifyChanged(/*is_urgent=*/false);
    job_changed_.NotifyAll();
  }

  [[nodiscard]] wire::SnapshotReportT MakeReport() const {
    wire::SnapshotReportT report{.dataset = kCheckpoint, .host = node_.member().name};
    report.parts.assign_range(parts_ | std::views::values);
    if (loaded_ballots_.empty()) return report;
    wire::AttemptReportT& attempt = report.attempts.emplace_back();
    attempt.attempt = attempt_;
    attempt.join = std::make_unique<wire::JoinJobRequestT>(join_);
    attempt.is_running = is_running_;
    for (const auto& [rank, ballot] : loaded_ballots_)
      attempt.ranks.emplace_back(rank, ballot, 0, 0, 0);
    return report;
  }

  Runtime& runtime_;
  const Options& options_;
  uint32_t index_;
  std::shared_ptr<RpcClient> rpc_;
  ClientCore& uploader_;
  HeartbeatHost node_;
  wire::JoinJobRequestT join_;
  wire::AttemptId attempt_;
  wire::SnapshotJobT job_;
  bool is_running_ = false;
  std::map<uint32_t, uint32_t> loaded_ballots_;                       // By rank.
  std::map<std::pair<uint64_t, uint32_t>, wire::PartReportT> parts_;  // By step and rank.
  std::map<uint64_t, size_t> submitted_counts_;                       // By step.
  size_t upload_count_ = 0;
  Semaphore upload_slots_{2};
  Signal job_changed_;
  JoinBatcher joins_{{}, [this](const auto&, const auto& batch) { return ForwardJoins(batch); }};
  LocateBatcher locates_{{.max_concurrency = 4},
                         [this](const auto&, const auto& batch) { return ForwardLocates(batch); }};
  std::optional<SnapshotSession> session_;
  RpcServer server_{runtime_};
};

// Returns the end times by phase and host.
Task<nlohmann::json> RunCommand(Runtime& runtime, const Options& options,
                                const std::vector<std::unique_ptr<Host>>& hosts,
                                std::string command, uint64_t step, TimePoint start) {
  Clock& clock = runtime.clock();
  std::map<std::string, std::map<size_t, double>> end_times;
  const auto run_rank = [&](size_t index, uint32_t rank) -> Task<> {
    const Duration spread = command == "nodes" ? kHostArrivalSpread : kRankArrivalSpread;
    co_await clock.SleepUntil(start + Duration(runtime.random()() % spread.count()));
    const PhaseRecorder record = [&, index](const std::string& phase) {
      end_times[phase][index] = ToSeconds(clock.Now() - start);
    };
    if (command == "nodes") {
      co_await hosts[index]->StartNode();
      record("first heartbeat");
    } else if (command == "start") {
      co_await hosts[index]->StartRank(rank, step, record);
    } else {
      const SaveOptions save{.step = step, .is_durable = command == "durable"};
      co_await hosts[index]->Save(rank, save, record);
    }
  };
  co_await clock.SleepUntil(start);
  TaskGroup group;
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    if (command == "start") hosts[index]->KillRanks();
    for (uint32_t offset = 0; offset < (command == "nodes" ? 1 : options.ranks_per_host); ++offset)
      group.Spawn(
          run_rank(index, ((options.first_host + index) * options.ranks_per_host) + offset));
  }
  co_await group.Join();
  nlohmann::json reply = nlohmann::json::object();
  for (const auto& [phase, times] : end_times)
    reply[phase] = std::vector(std::from_range, times | std::views::values);
  co_return reply;
}

Task<> RunCommands(Runtime& runtime, const Options& options) {
  ClientCore uploader(runtime, {.metadata = options.metadata, .bypasses_caches = true},
                      {.security = options.security});
  std::vector<std::unique_ptr<Host>> hosts;
  std::shared_ptr<RpcClient> rpc;
  for (uint32_t offset = 0; offset < options.host_count; ++offset) {
    const uint32_t index = options.first_host + offset;
    if (!options.node_directory.empty()) {
      hosts.push_back(std::make_unique<RealHost>(runtime, options, index));
      continue;
    }
    if (offset % options.hosts_per_connection == 0)
      rpc = std::make_shared<RpcClient>(runtime, options.security);
    hosts.push_back(std::make_unique<SimulatedHost>(runtime, options, index, rpc, uploader));
  }
  std::string command;
  uint64_t step = 0;
  int64_t start_ns = 0;
  const auto read_command = [&] { return !(std::cin >> command >> step >> start_ns).fail(); };
  while (co_await runtime.RunBlocking(read_command)) {
    const nlohmann::json reply =
        co_await RunCommand(runtime, options, hosts, command, step, TimePoint(Duration(start_ns)));
    std::cout << reply << '\n' << std::flush;
  }
}

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) {
  tidepool::Options options;
  CLI::App app;
  app.add_option("--metadata", options.metadata)->required();
  app.add_option("--node-directory", options.node_directory);
  app.add_option("--first-host", options.first_host)->required();
  app.add_option("--host-count", options.host_count)->required();
  app.add_option("--real-host-count", options.real_host_count)->required();
  app.add_option("--reading-host-count", options.reading_host_count)->required();
  app.add_option("--total-host-count", options.total_host_count)->required();
  app.add_option("--ranks-per-host", options.ranks_per_host)->required();
  app.add_option("--object-count", options.object_count)->required();
  app.add_option("--hosts-per-connection", options.hosts_per_connection);
  tidepool::SecurityConfig security;
  app.add_option("--ca-file", security.ca_file);
  app.add_option("--certificate-file", security.certificate_file);
  app.add_option("--key-file", security.key_file);
  CLI11_PARSE(app, argc, argv);
  options.security = tidepool::GetValueOrExit(tidepool::LoadSecurity(security));
  const auto loop = tidepool::EventLoop::Create({.worker_count = 3});
  loop->Run(tidepool::RunCommands(*loop, options));
}
