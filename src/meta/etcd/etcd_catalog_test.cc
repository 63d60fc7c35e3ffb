// The timing of the etcd client, in virtual time. tests/cluster/test_etcd.py uses real members.

#include "meta/etcd/etcd_catalog.h"

#include <gtest/gtest.h>

#include "http/http_server.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

class EtcdCatalogTest : public testing::Test {
 protected:
  EtcdCatalogTest() {
    SimProcess& server = simulator.AddMachine("etcd").AddProcess();
    tasks.Spawn(ServeHttp(server.clock(), server.network().Listen("etcd:2379", {}).value(),
                          std::bind_front(&EtcdCatalogTest::HandleRequest, this)));
  }

  Task<Status> HandleRequest(HttpExchange& exchange) {
    std::ignore = co_await exchange.ReadWholeBody(1024);
    if (exchange.request().target == "/metrics") {
      ++identification_count;
      co_return co_await exchange.Respond({.body = "\nprocess_start_time_seconds 1\n"});
    }
    if (exchange.request().target == "/v3/kv/compaction") {
      co_return co_await exchange.Respond(
          {.status = 400,
           .body = R"({"error":"etcdserver: mvcc: required revision has been compacted"})"});
    }
    co_await simulator.clock().Sleep(std::exchange(next_delay, 0s));
    co_return co_await exchange.Respond(
        {.body = std::format(R"({{"header":{{"revision":"1","raft_term":"{}"}}}})", raft_term)});
  }

  Generation ReadGeneration() { return simulator.Run(catalog->Execute({})).value().generation; }

  Simulator simulator{1};
  Duration next_delay{};
  uint64_t raft_term = 1;
  size_t identification_count = 0;
  TaskGroup tasks;
  std::unique_ptr<CatalogClient> catalog =
      OpenEtcdCatalog(simulator.AddMachine("meta").AddProcess(), {.endpoints = {"etcd:2379"}})
          .value();
};

TEST_F(EtcdCatalogTest, TimeoutsCauseNoVerificationAndReuseTheirConnections) {
  const Generation generation = ReadGeneration();
  for (int repetition = 0; repetition < 10; ++repetition) {
    next_delay = 2s;
    EXPECT_EQ(ReadGeneration(), generation);
    simulator.RunFor(5s);
  }
  EXPECT_LE(identification_count, 3);
}

TEST_F(EtcdCatalogTest, RepeatedCompactionStartsNoGeneration) {
  const Generation generation = ReadGeneration();
  EXPECT_TRUE(simulator.Run(catalog->Compact(1)));
  EXPECT_EQ(ReadGeneration(), generation);
}

TEST_F(EtcdCatalogTest, ElectionStartsAGenerationAndRepeatsARequestBeforeItsTimeout) {
  const Generation generation = ReadGeneration();
  const TimePoint start = simulator.clock().Now();
  next_delay = 7s;
  ++raft_term;
  EXPECT_GT(ReadGeneration(), generation);
  EXPECT_LT(simulator.clock().Now() - start, 300ms);
}

}  // namespace
}  // namespace tidepool
