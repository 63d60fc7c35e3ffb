// Scripted nodes of a job, which report to the metadata nodes of a TestCluster.
#pragma once

#include <deque>

#include "control/snapshot_session.h"
#include "meta/snapshot/job_editor.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {

inline constexpr uint32_t kTestPieces = 0b111;

class ScriptedNode {
 public:
  ScriptedNode(SimMachine& machine, std::vector<Address> metadata)
      : process_(machine.AddProcess()), metadata_(std::move(metadata)) {
    report.dataset = kDataset;
    report.host = machine.name();
    Start();
  }

  void Start() {
    session_.emplace(
        process_, rpc_,
        SnapshotSession::Options{
            .metadata = metadata_,
            .make_report = [this] { return report; },
            .on_directive = [this](const wire::SnapshotDirectiveT& reply) { directive = reply; }});
  }
  void Stop() { session_.reset(); }
  void SendReport() {
    if (session_) session_->NotifyChanged(/*is_urgent=*/true);
  }
  void set_metadata(std::vector<Address> metadata) { metadata_ = std::move(metadata); }
  uint64_t CountSentBytes() { return process_.machine().link().sent_bytes; }

  // Replaces the node's only rank.
  void Attach(const wire::AttemptId& attempt, const wire::JoinJobRequestT& join, uint32_t rank) {
    report.attempts.clear();
    wire::AttemptReportT& added = report.attempts.emplace_back();
    added.attempt = attempt;
    added.join = std::make_unique<wire::JoinJobRequestT>(join);
    added.ranks = {{rank, 0, 0, 0, 0}};
    SendReport();
  }

  void Vote(uint32_t ballot, bool is_loaded) {
    wire::RankState& state = report.attempts.front().ranks.front();
    state = {state.rank(), is_loaded ? ballot : state.loaded_ballot(),
             is_loaded ? state.rejected_ballot() : ballot, 0, 0};
    SendReport();
  }

  void SkipStepsBelow(uint64_t step) {
    wire::RankState& state = report.attempts.front().ranks.front();
    state = {state.rank(), state.loaded_ballot(), state.rejected_ballot(), step, step};
    SendReport();
  }

  wire::PartReportT& AddPart(const wire::SnapshotId& id, uint32_t rank) {
    SendReport();
    return report.parts.emplace_back(wire::PartReportT{
        .id = id, .rank = rank, .layout = {1000 + rank, 100, 10, 3}, .pieces = kTestPieces});
  }

  wire::PartReportT& GetPart(const wire::SnapshotId& id, uint32_t rank) {
    SendReport();
    return *std::ranges::find_if(report.parts, [&](const wire::PartReportT& part) {
      return IsSameSnapshot(part.id, id) && part.rank == rank;
    });
  }

  wire::SnapshotReportT report;
  wire::SnapshotDirectiveT directive;

 private:
  SimProcess& process_;
  std::vector<Address> metadata_;
  RpcClient rpc_{process_, {}};
  std::optional<SnapshotSession> session_;
};

// Rank N runs on node N, and the next node holds the copy of its part.
class SnapshotCluster : public TestCluster {
 public:
  static constexpr uint32_t kRankCount = 3;

  explicit SnapshotCluster(uint64_t seed = 1) : TestCluster(seed) {
    for (uint32_t index = 0; index < kRankCount; ++index)
      nodes.emplace_back(simulator.AddMachine(std::format("host-{}", index)), addresses);
    simulator.RunFor(100ms);
  }

  static wire::JoinJobRequestT MakeJoin(std::string token) {
    return {.dataset = kDataset, .token = std::move(token), .rank_count = kRankCount};
  }

  // Returns the job in the catalog, after the reports have had their effect.
  wire::SnapshotJobT ReadJob(Duration delay = 100ms) {
    simulator.RunFor(delay);
    const auto entry = etcd.data.entries.find(GetSnapshotJobKey(kDataset));
    return *DecodeJobRecord(entry == etcd.data.entries.end() ? "" : entry->second.value).job;
  }

  wire::SnapshotJobT Launch(const wire::JoinJobRequestT& join) {
    wire::SnapshotJobT job = Require(second.JoinSnapshotJob(join));
    attempt = job.attempt;
    for (uint32_t rank = 0; rank < kRankCount; ++rank) nodes[rank].Attach(attempt, join, rank);
    return job;
  }

  wire::SnapshotJobT LoadOffer() {
    const uint32_t ballot = ReadJob().ballot;
    for (ScriptedNode& node : nodes) node.Vote(ballot, /*is_loaded=*/true);
    wire::SnapshotJobT job = ReadJob();
    EXPECT_EQ(job.phase, wire::JobPhase::Running);
    for (ScriptedNode& node : nodes) {
      node.report.attempts.front().is_running = true;
      node.SendReport();
    }
    return job;
  }

  wire::SnapshotJobT RejectOffer() {
    nodes[0].Vote(ReadJob().ballot, /*is_loaded=*/false);
    return ReadJob();
  }

  void LaunchAndLoad(std::string token) {
    Launch(MakeJoin(std::move(token)));
    LoadOffer();
  }

  void SavePart(uint64_t step, uint32_t rank, bool is_durable = false) {
    ScriptedNode& holder = nodes[(rank + 1) % kRankCount];
    holder.AddPart({attempt, step}, rank);
    wire::PartReportT& part = nodes[rank].AddPart({attempt, step}, rank);
    part.is_origin = true;
    part.name = std::format("step-{}", step);
    part.is_durable = is_durable;
    part.copy_count = 2;
    part.replicas = {{.host = holder.report.host, .pieces = kTestPieces}};
  }

  wire::SnapshotJobT Save(uint64_t step, bool is_durable = false) {
    for (uint32_t rank = 0; rank < kRankCount; ++rank) SavePart(step, rank, is_durable);
    return ReadJob();
  }

  void FinishWriter(const wire::SnapshotUploadT& upload, uint32_t rank) {
    const DraftInfo draft = Require(second.JoinDraft(kDataset, upload.draft_attempt));
    const std::string writer = FormatPartWriter(rank);
    Require(second.FinishWriter(kDataset, draft.attempt, writer, WriteFragment(draft, writer, 2)));
  }

  void UploadParts(const wire::SnapshotUploadT& upload) {
    for (uint32_t rank = 0; rank < kRankCount; ++rank) FinishWriter(upload, rank);
    for (uint32_t rank = 0; rank < kRankCount; ++rank)
      nodes[rank].GetPart(upload.id, rank).is_uploaded = true;
  }

  uint64_t SaveVersion(uint64_t step) {
    UploadParts(*Save(step, /*is_durable=*/true).upload);
    const wire::SnapshotJobT job = ReadJob(500ms);
    EXPECT_EQ(job.upload, nullptr);
    return job.upload_results.at(0).version;
  }

  static std::vector<uint64_t> GetSteps(const wire::SnapshotJobT& job) {
    return job.snapshots |
           std::views::transform([](const wire::SavedStateT& state) { return state.id.step(); }) |
           std::ranges::to<std::vector>();
  }

  // Returns "step N", "version N", "nothing" or "failure".
  static std::string DescribeOffer(const wire::SnapshotJobT& job) {
    if (job.phase == wire::JobPhase::Failed) return "failure";
    if (!job.offered_state) return "nothing";
    return job.offered_state->version == 0 ? std::format("step {}", job.offered_state->id.step())
                                           : std::format("version {}", job.offered_state->version);
  }

  std::vector<std::string> LocateHosts(MetaClient& caller, const wire::SnapshotId& id,
                                       uint32_t rank) {
    const auto locations =
        Require(caller.LocateParts({.dataset = kDataset, .id = id, .ranks = {rank}}));
    return locations.parts.at(0).holders | std::views::transform(&wire::PieceHolderT::host) |
           std::ranges::to<std::vector>();
  }

  std::deque<ScriptedNode> nodes;
  wire::AttemptId attempt;  // Of the last Launch().
};

class SnapshotTest : public SnapshotCluster, public testing::Test {
 protected:
  using SnapshotCluster::Run;
};

}  // namespace tidepool
