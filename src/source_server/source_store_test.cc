// The SourceStore contract, on a directory and on one and three source servers.
#include "http/http_server.h"
#include "source_server/source_testing.h"

namespace tidepool {
namespace {

using Keys = std::vector<std::string>;

class SourceStoreTest : public SourceFixture, public ::testing::WithParamInterface<int> {
 protected:
  void SetUp() override { StartSource(GetParam()); }

  Keys ListKeys(SourceListing listing) {
    Keys keys;
    while (!listing.is_finished) {
      const auto page = simulator_.Run(store_->List(listing)).value();
      EXPECT_LE(page.size(), listing.page_size);
      for (const SourceObject& object : page) keys.push_back(object.key);
    }
    return keys;
  }

  void WriteFile(const std::string& directory, const std::string& key, const std::string& content) {
    DirectoryStore writer(storage_.AddProcess(), directory);
    ASSERT_TRUE(simulator_.Run(writer.Put(key, {Buffer::FromString(content)}, {})));
  }

  void LosePower() {
    tasks_.CancelAll();
    store_.reset();
    servers_.clear();
    storage_.file_system().LosePower(simulator_.random());
    StartSource(GetParam());
  }
};

INSTANTIATE_TEST_SUITE_P(ServerCount, SourceStoreTest, ::testing::Values(0, 1, 3));

TEST_P(SourceStoreTest, ReadsRanges) {
  const std::string content = GenerateContent((3 << 20) + 5);
  ASSERT_TRUE(PutObject("a/b", content));
  EXPECT_TRUE(GetObject("a/b") == content);
  EXPECT_TRUE(ReadRange({.key = "a/b"}, 1001, 2 << 20) == content.substr(1001, 2 << 20));
  EXPECT_EQ(GetOutcome(ReadRange({.key = "a/b"}, content.size() - 1, 2)), "out_of_range");
  EXPECT_EQ(GetOutcome(ReadRange({.key = "a/b"}, content.size(), 1)), "out_of_range");
  EXPECT_EQ(GetOutcome(ReadRange({.key = "a/b"}, UINT64_MAX, 2)), "out_of_range");
  EXPECT_EQ(GetOutcome(ReadRange({.key = "a/c"}, 0, 1)), "not_found");
  EXPECT_EQ(GetOutcome(GetObject("a")), "not_found");
}

TEST_P(SourceStoreTest, GetSucceedsWhileTheObjectIsReplaced) {
  ASSERT_TRUE(PutObject("a/b", "old"));
  TaskGroup writer;
  writer.Spawn([&]() -> Task<> {
    for (size_t size = 1; size <= 50; ++size) {
      std::ignore = co_await store_->Put("a/b", {Buffer::FromString(std::string(size, 'x'))}, {});
    }
  });
  while (!writer.empty()) ASSERT_TRUE(GetObject("a/b"));
}

TEST_F(SourceFixture, GetFailsIfTheStoreNeverMatchesItsOwnEtag) {
  SimProcess& server = storage_.AddProcess();
  const auto respond = [](HttpExchange& exchange) {
    return exchange.Respond({.status = exchange.request().method == "HEAD" ? 200 : 412,
                             .headers = {{"etag", "W/\"1\""}},
                             .body = "x"});
  };
  tasks_.Spawn(
      ServeHttp(server.clock(), server.network().Listen("storage:80", {}).value(), respond));
  const S3Config s3{
      .endpoint = "http://storage", .access_key_id = "id", .secret_access_key = "secret"};
  store_ = OpenSourceStore(storage_.AddProcess(), {.url = "s3://bucket", .s3 = s3}).value();
  EXPECT_EQ(GetOutcome(GetObject("a")), "unavailable");
}

TEST_P(SourceStoreTest, ExactlyOneConditionalPutSucceeds) {
  std::vector<Task<Status>> puts;
  for (int index = 0; index < 8; ++index) {
    puts.push_back(store_->Put("a/b", {Buffer::FromString(std::to_string(index))}, {true}));
  }
  Keys winners;
  const auto results = simulator_.Run(WhenAll(std::move(puts)));
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) {
      winners.push_back(std::to_string(index));
    } else {
      EXPECT_EQ(GetOutcome(results[index]), "already_exists") << results[index].error().message;
    }
  }
  EXPECT_EQ(winners, Keys{GetObject("a/b").value()});
}

TEST_P(SourceStoreTest, ListsInByteOrderAtEveryPageSize) {
  const Keys keys = {"a-1", "a/ b+%&<", "a/b.c", "a/b/c", "a/b/d", "a0", "z", "é"};
  for (const std::string& key : keys) ASSERT_TRUE(PutObject(key, ""));
  for (size_t page_size = 1; page_size <= keys.size() + 1; ++page_size) {
    EXPECT_EQ(ListKeys({.page_size = page_size}), keys);
  }
  EXPECT_EQ(ListKeys({.prefix = "a/b"}), (Keys{"a/b.c", "a/b/c", "a/b/d"}));
  EXPECT_EQ(ListKeys({.prefix = "a", .start_after = "a/b/c"}), (Keys{"a/b/d", "a0"}));
  EXPECT_EQ(ListKeys({.prefix = "missing/"}), Keys());
}

TEST_P(SourceStoreTest, EachListingReadsADirectoryOnce) {
  for (int index = 100; index < 200; ++index) ASSERT_TRUE(PutObject(std::to_string(index), ""));
  SourceListing listing{.page_size = 1};
  ASSERT_TRUE(simulator_.Run(store_->List(listing)));
  ASSERT_TRUE(PutObject("100-late", ""));
  EXPECT_EQ(ListKeys({.start_after = listing.start_after}).front(), "100-late");
  EXPECT_EQ(ListKeys(listing).front(), "101");
}

TEST_P(SourceStoreTest, DeleteIsIdempotent) {
  ASSERT_TRUE(PutObject("a/b", ""));
  EXPECT_EQ(GetObject("a/b"), "");
  EXPECT_TRUE(simulator_.Run(store_->Delete("a/b")));
  EXPECT_TRUE(simulator_.Run(store_->Delete("a/b")));
  LosePower();
  EXPECT_EQ(GetOutcome(GetObject("a/b")), "not_found");
}

TEST_P(SourceStoreTest, KeysCannotLeaveTheDirectory) {
  WriteFile("/shared", "secret", "x");
  for (const std::string& key : Keys{"../secret", "../../secret", "/shared/secret", "a/./b", "a/",
                                     ".tidepool-uploads/x", std::string("a\0b", 3)}) {
    EXPECT_EQ(GetOutcome(PutObject(key, "y")), "invalid_argument") << key;
    EXPECT_EQ(GetOutcome(ReadRange({.key = key}, 0, 1)), "invalid_argument") << key;
    EXPECT_EQ(GetOutcome(simulator_.Run(store_->Delete(key))), "invalid_argument") << key;
  }
  EXPECT_EQ(ListKeys({.prefix = "../"}), Keys());
}

TEST_P(SourceStoreTest, AcknowledgedPutsSurvivePowerLoss) {
  const std::string content = GenerateContent(20'000);
  Keys acknowledged;
  for (int round = 0; round < 30; ++round) {
    for (int index = 0; index < 8; ++index) {
      tasks_.Spawn([&, key = std::format("{}/a/{}/{}", round, index % 2, index)]() -> Task<> {
        if (co_await store_->Put(key, {Buffer::FromString(content)}, {}))
          acknowledged.push_back(key);
      });
    }
    simulator_.RunFor(round * 150us);
    LosePower();
  }
  const Keys present = ListKeys({});
  std::ranges::sort(acknowledged);
  EXPECT_GT(acknowledged.size(), 20);
  EXPECT_TRUE(std::ranges::includes(present, acknowledged));
  for (const std::string& key : present) EXPECT_TRUE(GetObject(key) == content) << key;
}

TEST_P(SourceStoreTest, AFullDiskRefusesPutsUntilSpaceIsFreed) {
  ASSERT_TRUE(PutObject("old", "x"));
  storage_.file_system().conditions().is_full = true;
  EXPECT_EQ(GetOutcome(PutObject("new", GenerateContent(1 << 20))), "storage_full");
  EXPECT_EQ(GetObject("old"), "x");
  EXPECT_EQ(storage_.file_system().ListFiles().size(), 1);
  ScheduleAction(10s, [&] { storage_.file_system().conditions().is_full = false; });
  EXPECT_TRUE(PutObject("new", "y"));
}

TEST_P(SourceStoreTest, BlobsLeaveSpaceForRecords) {
  storage_.file_system().conditions().free_space = 1 << 20;
  EXPECT_EQ(GetOutcome(PutObject("datasets/tokens/blob", "x")), "storage_full");
  EXPECT_TRUE(PutObject("control/record", "x"));
}

TEST_P(SourceStoreTest, DraftRecordsLeaveSpaceForDeletions) {
  storage_.file_system().conditions().free_space = 3 << 20;
  EXPECT_TRUE(PutObject("control/1/datasets/tokens/drafts/1.3", ""));
  storage_.file_system().conditions().free_space = 1 << 20;
  EXPECT_EQ(GetOutcome(PutObject("control/1/datasets/tokens/drafts/2.3", "")), "storage_full");
  EXPECT_TRUE(PutObject("control/1/datasets/drafts/versions/1.3", "x"));
}

TEST_P(SourceStoreTest, BindsImportedReadsToAVersion) {
  WriteFile("/imports", "set/shard", "old");
  BlobLocation blob{.store = "file:///imports/set", .key = "shard"};
  EXPECT_EQ(ListKeys(ParseStoreUrl("/imports/set").value()), Keys{"shard"});
  blob.version = simulator_.Run(store_->Stat(blob)).value().version;
  EXPECT_EQ(ReadRange(blob, 0, 3), "old");
  WriteFile("/imports", "set/shard", "new");
  EXPECT_EQ(GetOutcome(ReadRange(blob, 0, 3)), "conflict");
}

TEST_P(SourceStoreTest, RefusesLocationsOutsideTheImportRoots) {
  for (const BlobLocation& blob : std::vector<BlobLocation>{{"file:///imports-private", "x"},
                                                            {"file:///imports/..", "x"},
                                                            {"file:///imports", "a/../../x"},
                                                            {"/imports", "x"},
                                                            {"s3://imports", "x"}}) {
    EXPECT_EQ(GetOutcome(ReadRange(blob, 0, 1)), "permission_denied") << blob.store;
  }
}

}  // namespace
}  // namespace tidepool
