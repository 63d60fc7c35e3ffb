// Under the faults of a simulation, appends to `latest`, deletions and recoveries have a serial
// order. Only a recovery on an old disk of the source may discard changes.
#include <gmock/gmock.h>

#include "disk_history.h"
#include "draw.h"
#include "faults.h"
#include "workloads.h"

namespace tidepool::simulation {
namespace {

using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::IsEmpty;

constexpr const char* kDataset = "log";

// Each append adds one key, which is also its draft name and its attempt token.
struct AppendHistory {
  // An open of `latest` that began after the deletion of `deleted_key`'s version was acknowledged.
  struct Observation {
    std::string deleted_key;
    uint64_t deleted_version = 0;
    SwapInterval interval;  // Of the deletion and the open.
    uint64_t latest = 0;
    std::set<uint64_t> requested_deletions;  // When it ended.
  };

  // Two versions that one key has published.
  struct Repetition {
    std::string key;
    uint64_t first_version = 0;
    uint64_t second_version = 0;
  };

  // Reports `anomaly` unless a recovery on an old disk has discarded the change that it concerns.
  static void ReportAnomaly(Oracle& oracle, bool is_discarded, const std::string& anomaly) {
    if (is_discarded) {
      oracle.RecordEvent("accepted_loss", anomaly);
    } else {
      oracle.ReportViolation(anomaly);
    }
  }

  void CheckVersion(Oracle& oracle, uint64_t number, const std::set<std::string>& keys) const {
    for (const auto& [key, interval] : refused_keys) {
      if (!keys.contains(key)) continue;
      ReportAnomaly(
          oracle,
          std::ranges::contains(disks.GetDiscardedCommits(interval) | std::views::values, key),
          std::format("version {} has the refused {}", number, key));
    }
    // Only `latest` is deleted, so a key leaves with the version that added it.
    for (const auto& [key, version] : acknowledged_keys) {
      if (version <= number && !requested_deletions.contains(version) && !keys.contains(key)) {
        ReportAnomaly(oracle, disks.LacksCommit(number, version),
                      std::format("version {} lacks the acknowledged {}", number, key));
      }
    }
    for (const Observation& observation : observations) {
      if (number > observation.latest && !observation.requested_deletions.contains(number) &&
          keys.contains(observation.deleted_key)) {
        const bool is_discarded = disks.LacksDeletion(number, observation.deleted_version,
                                                      observation.interval.first_count) ||
                                  disks.GetDiscardedCommits(observation.interval).contains(number);
        ReportAnomaly(
            oracle, is_discarded,
            std::format("version {} has the deleted {}", number, observation.deleted_key));
      }
    }
  }

  void CheckVersions(Oracle& oracle) const {
    for (const auto& [number, keys] : keys_by_version) CheckVersion(oracle, number, keys);
    for (const auto& [key, first_version, second_version] : repetitions) {
      ReportAnomaly(oracle, disks.LacksCommit(second_version, first_version),
                    key + " was published twice");
    }
  }

  DiskHistory disks{kDataset};
  size_t append_count = 0;
  std::map<std::string, SwapInterval> refused_keys;
  std::map<std::string, uint64_t> acknowledged_keys;  // With their versions.
  std::set<uint64_t> requested_deletions;
  std::map<uint64_t, std::set<std::string>> keys_by_version;
  std::vector<Observation> observations;
  std::vector<Repetition> repetitions;
};

Task<Result<VersionInfo>> ObserveLatest(AppendHistory& history, ClientCore& client) {
  const auto reader = co_await client.Open({.dataset = kDataset});
  if (!reader) co_return std::unexpected(reader.error());
  const VersionInfo version = (*reader)->info();
  if (const auto page = co_await (*reader)->List({}))
    history.keys_by_version[version.number].insert_range(page->objects |
                                                         std::views::transform(&ObjectInfo::key));
  std::ignore = co_await (*reader)->Close();
  co_return version;
}

// Returns the number 0 if the commit is refused.
Task<Result<VersionInfo>> AppendKey(ClientCore& client, std::string key) {
  PublishOptions options{.draft = key, .attempt_token = key, .base_version = kLatestVersion};
  auto writer = co_await client.Publish(kDataset, options);
  if (GetErrorCode(writer) == ErrorCode::kNotFound) {
    options.base_version.reset();
    writer = co_await client.Publish(kDataset, options);
  }
  if (!writer) co_return std::unexpected(writer.error());
  if (const Status status = co_await (*writer)->Write(key, {}); !status)
    co_return std::unexpected(status.error());
  while (true) {
    const Result<VersionInfo> version = co_await (*writer)->Commit({}, {.should_rebase = true});
    if (GetErrorCode(version) == ErrorCode::kConflict) co_return VersionInfo{};
    if (version || !version.error().IsRetryable()) co_return version;
    co_await client.clock().Sleep(100ms);
  }
}

Task<> RunAppender(Oracle& oracle, AppendHistory& history, Program& program) {
  Runtime& runtime = program.runtime();
  const auto client = ConnectClient(program);
  while (true) {
    const std::string key = std::format("key-{}", history.append_count++);
    oracle.mutation_started().NotifyAll();
    const size_t swap_count = history.disks.swap_count();
    const Result<VersionInfo> version = co_await AppendKey(*client, key);
    if (version && version->number == 0)
      history.refused_keys[key] = {swap_count, history.disks.swap_count()};
    co_await runtime.clock().Sleep(DrawDuration(runtime.random(), 1ms, 3s));
    if (!version || version->number == 0) continue;
    oracle.RecordEvent("append", key);
    history.acknowledged_keys[key] = version->number;
    const Result<VersionInfo> repeated = co_await AppendKey(*client, key);
    if (repeated && repeated->number > version->number)
      history.repetitions.emplace_back(key, version->number, repeated->number);
  }
}

Task<> DeleteLatest(AppendHistory& history, ClientCore& client) {
  const Result<VersionInfo> deleted = co_await ObserveLatest(history, client);
  if (!deleted) co_return;
  history.requested_deletions.insert(deleted->number);
  const size_t swap_count = history.disks.swap_count();
  if (!co_await client.meta().DeleteVersion(kDataset, deleted->number)) co_return;
  const Result<VersionInfo> latest = co_await ObserveLatest(history, client);
  if (latest && latest->number < deleted->number) {
    history.observations.emplace_back(deleted->draft, deleted->number,
                                      SwapInterval{swap_count, history.disks.swap_count()},
                                      latest->number, history.requested_deletions);
  }
}

Task<> RunDeleter(Oracle& oracle, AppendHistory& history, Program& program) {
  Runtime& runtime = program.runtime();
  const auto client = ConnectClient(program);
  while (true) {
    co_await runtime.clock().Sleep(DrawDuration(runtime.random(), 100ms, 2s));
    if (DrawBoolean(runtime.random(), 0.1)) std::ignore = co_await client->meta().Recover();
    co_await oracle.mutation_started().Wait();
    co_await DeleteLatest(history, *client);
  }
}

SimInode& GetControlDisk(Cluster& cluster) {
  return *cluster.sources.front()->host().machine().file_system().Find("/source").value();
}

class SerialOrderTest : public ::testing::TestWithParam<int> {};

TEST_P(SerialOrderTest, NoVersionHasARefusedRepeatedOrDeletedAppend) {
  Simulator simulator(GetParam());
  Oracle oracle(simulator.clock(), {});
  AppendHistory history;
  Cluster cluster(simulator);
  cluster.on_disk_swap = std::bind_front(&DiskHistory::RecordSwap, &history.disks);
  Host& host = cluster.AddHost("workstation");
  for (const auto main : {RunAppender, RunAppender, RunAppender, RunDeleter}) {
    cluster.clients.push_back(
        &cluster.AddProgram(std::format("client-{}", cluster.clients.size()), host,
                            std::bind_front(main, std::ref(oracle), std::ref(history))));
  }
  cluster.AddProgram("administrator", host, std::bind_front(RunAdministrator, std::ref(oracle)));
  simulator.RunFor(3s);
  simulator.Run(InjectFaults(cluster, oracle, 30s));
  simulator.RunFor(15s);
  history.disks.Finish(GetControlDisk(cluster));
  history.CheckVersions(oracle);
  EXPECT_THAT(oracle.violations(), IsEmpty());
  EXPECT_TRUE(oracle.event_counts().contains("append"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SerialOrderTest, ::testing::Range(0, 8));

// Forces the sequence that the random faults reach only with some seeds.
class OldDiskOrderTest : public ::testing::Test {
 protected:
  // Acknowledges the commit of key-1, and then the deletion of its version, which the attached copy
  // of the disk lacks.
  void SetUp() override {
    Program& program = cluster_.AddProgram("client", cluster_.AddHost("workstation"),
                                           [](Program&) -> Task<> { co_await Waiter(); });
    simulator_.RunFor(3s);
    client_ = ConnectClient(program);
    AppendAndObserve("key-0");
    AppendAndObserve("key-1");
    other_disk_ = CopyInode(GetControlDisk(cluster_));
    simulator_.Run(DeleteLatest(history_, *client_));
    ASSERT_EQ(history_.observations.size(), 1);
    SwapDisks();
  }

  void SwapDisks() {
    cluster_.sources.front()->Kill();
    std::swap(GetControlDisk(cluster_), other_disk_);
    history_.disks.RecordSwap(other_disk_, GetControlDisk(cluster_));
    cluster_.sources.front()->Start();
    simulator_.RunFor(3s);
  }

  void RecoverCatalog() {
    const auto reply = simulator_.Run(client_->meta().Recover());
    ASSERT_TRUE(reply) << reply.error().message;
    simulator_.RunFor(3s);
  }

  // Returns the keys of the new version.
  std::set<std::string>& AppendAndObserve(const std::string& key) {
    const uint64_t number = simulator_.Run(AppendKey(*client_, key)).value().number;
    history_.acknowledged_keys[key] = number;
    EXPECT_EQ(simulator_.Run(ObserveLatest(history_, *client_)).value().number, number);
    return history_.keys_by_version[number];
  }

  std::vector<std::string> FindViolations() {
    Oracle oracle(simulator_.clock(), {});
    history_.disks.Finish(GetControlDisk(cluster_));
    history_.CheckVersions(oracle);
    return oracle.violations();
  }

  Simulator simulator_;
  Cluster cluster_{simulator_};
  AppendHistory history_;
  SimInode other_disk_;
  std::unique_ptr<ClientCore> client_;
};

TEST_F(OldDiskOrderTest, RecoveryDiscardsOnlyWhatTheAttachedDiskLacks) {
  RecoverCatalog();
  std::set<std::string>& copy_keys = AppendAndObserve("key-2");
  EXPECT_THAT(copy_keys, ElementsAre("key-0", "key-1", "key-2"));
  SwapDisks();
  RecoverCatalog();
  std::set<std::string>& original_keys = AppendAndObserve("key-3");
  EXPECT_THAT(original_keys, ElementsAre("key-0", "key-3"));
  EXPECT_THAT(FindViolations(), IsEmpty());

  // The oracle reports the loss of a change that the recovered disk had.
  copy_keys.erase("key-0");
  original_keys.insert("key-1");
  EXPECT_THAT(FindViolations(), ElementsAre(EndsWith("lacks the acknowledged key-0"),
                                            EndsWith("has the deleted key-1")));
}

TEST_F(OldDiskOrderTest, OldDiskWithoutARecoveryDiscardsNothing) {
  SwapDisks();
  RecoverCatalog();
  std::set<std::string>& keys = AppendAndObserve("key-2");
  EXPECT_THAT(keys, ElementsAre("key-0", "key-2"));
  EXPECT_THAT(FindViolations(), IsEmpty());
  keys.insert("key-1");
  EXPECT_THAT(FindViolations(), ElementsAre(EndsWith("has the deleted key-1")));
}

}  // namespace
}  // namespace tidepool::simulation
