// Under the faults of a simulation, appends to `latest`, deletions and recoveries have a serial
// order.
#include <gmock/gmock.h>

#include "draw.h"
#include "faults.h"
#include "workloads.h"

namespace tidepool::simulation {
namespace {

constexpr const char* kDataset = "log";

// Each append adds one key, which is also its draft name and its attempt token.
struct AppendHistory {
  // An open of `latest` that began after the deletion of `deleted_key`'s version was acknowledged.
  struct Observation {
    std::string deleted_key;
    uint64_t latest = 0;
    std::set<uint64_t> requested_deletions;  // When it ended.
  };

  void CheckVersions(Oracle& oracle) const {
    for (const auto& [number, keys] : keys_by_version) {
      for (const std::string& key : refused_keys) {
        if (keys.contains(key))
          oracle.ReportViolation(std::format("version {} has the refused {}", number, key));
      }
      // Only `latest` is deleted, so a key leaves with the version that added it.
      for (const auto& [key, version] : acknowledged_keys) {
        if (version <= number && !requested_deletions.contains(version) && !keys.contains(key))
          oracle.ReportViolation(std::format("version {} lacks the acknowledged {}", number, key));
      }
      for (const Observation& observation : observations) {
        if (number > observation.latest && !observation.requested_deletions.contains(number) &&
            keys.contains(observation.deleted_key)) {
          oracle.ReportViolation(
              std::format("version {} has the deleted {}", number, observation.deleted_key));
        }
      }
    }
  }

  size_t append_count = 0;
  std::set<std::string> refused_keys;
  std::map<std::string, uint64_t> acknowledged_keys;  // With their versions.
  std::set<uint64_t> requested_deletions;
  std::map<uint64_t, std::set<std::string>> keys_by_version;
  std::vector<Observation> observations;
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
    const Result<VersionInfo> version = co_await AppendKey(*client, key);
    if (version && version->number == 0) history.refused_keys.insert(key);
    co_await runtime.clock().Sleep(DrawDuration(runtime.random(), 1ms, 3s));
    if (!version || version->number == 0) continue;
    oracle.RecordEvent("append", key);
    history.acknowledged_keys[key] = version->number;
    const Result<VersionInfo> repeated = co_await AppendKey(*client, key);
    if (repeated && repeated->number > version->number)
      oracle.ReportViolation(key + " was published twice");
  }
}

Task<> RunDeleter(Oracle& oracle, AppendHistory& history, Program& program) {
  Runtime& runtime = program.runtime();
  const auto client = ConnectClient(program);
  while (true) {
    co_await runtime.clock().Sleep(DrawDuration(runtime.random(), 100ms, 2s));
    if (DrawBoolean(runtime.random(), 0.1)) std::ignore = co_await client->meta().Recover();
    co_await oracle.mutation_started().Wait();
    const Result<VersionInfo> deleted = co_await ObserveLatest(history, *client);
    if (!deleted) continue;
    history.requested_deletions.insert(deleted->number);
    if (!co_await client->meta().DeleteVersion(kDataset, deleted->number)) continue;
    const Result<VersionInfo> latest = co_await ObserveLatest(history, *client);
    if (latest && latest->number < deleted->number)
      history.observations.emplace_back(deleted->draft, latest->number,
                                        history.requested_deletions);
  }
}

class SerialOrderTest : public ::testing::TestWithParam<int> {};

TEST_P(SerialOrderTest, NoVersionHasARefusedRepeatedOrDeletedAppend) {
  Simulator simulator(GetParam());
  Oracle oracle(simulator.clock(), {});
  AppendHistory history;
  Cluster cluster(simulator);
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
  history.CheckVersions(oracle);
  EXPECT_THAT(oracle.violations(), ::testing::IsEmpty());
  EXPECT_TRUE(oracle.event_counts().contains("append"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SerialOrderTest, ::testing::Range(0, 8));

}  // namespace
}  // namespace tidepool::simulation
