#include "meta/membership/membership_log.h"

#include <gmock/gmock.h>

#include <functional>
#include <tuple>

#include "meta/catalog/catalog_keys.h"
#include "meta/catalog/memory_catalog.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::Key;

class MembershipLogTest : public testing::Test, public Catalog {
 protected:
  MembershipLogTest() {
    revision = data.Apply({.puts = {{kMemberHeadKey, EncodeRecord(head)}}})->revision;
  }

  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override {
    for (const KeyRange& range : transaction.reads) EXPECT_EQ(range.min_revision, 0);
    const Result<CatalogReply> reply = data.Apply(transaction);
    for (const auto& entries : reply->reads) read_entry_count += entries.size();
    if (after_read) after_read();
    co_return reply;
  }

  void WriteMember(const std::string& name, bool is_listed = true) {
    MemberTransactionBuilder builder(head, revision);
    builder.AddChange({},
                      {.name = name, .addresses = is_listed ? AddressList{"a:1"} : AddressList{}});
    revision = data.Apply(builder.Finish())->revision;
    ++head.number;
  }

  MemberChanges ReadChanges(const MemberChanges& base = {}) {
    read_entry_count = 0;
    return simulator.Run(ReadMemberChanges(*this, base.head, base.revision)).value();
  }

  Simulator simulator;
  CatalogData data;
  MemberHead head;
  Revision revision = 0;
  size_t read_entry_count = 0;
  std::function<void()> after_read;
};

TEST_F(MembershipLogTest, ReadsOnlyTheChangesIncludingRemovals) {
  for (int index = 0; index < 1000; ++index) WriteMember(std::to_string(index));
  const MemberChanges list = ReadChanges();
  EXPECT_EQ(list.records.size(), 1000);
  EXPECT_EQ(data.entries.size(), 1 + 1000 + kMemberLogLength);
  WriteMember("7", /*is_listed=*/false);
  WriteMember("new");
  const MemberChanges changes = ReadChanges(list);
  EXPECT_EQ(read_entry_count, 3);
  EXPECT_FALSE(changes.is_whole_list);
  ASSERT_THAT(changes.records, ElementsAre(Key("7"), Key("new")));
  EXPECT_TRUE(changes.records.at("7").member.addresses.empty());
}

TEST_F(MembershipLogTest, ReadsTheWholeListOnlyBeyondTheLengthOfTheLog) {
  const MemberChanges list = ReadChanges();
  for (uint64_t index = 0; index < kMemberLogLength; ++index) WriteMember(std::to_string(index));
  EXPECT_FALSE(ReadChanges(list).is_whole_list);
  EXPECT_EQ(ReadChanges(list).records.size(), kMemberLogLength);
  WriteMember("last");
  EXPECT_TRUE(ReadChanges(list).is_whole_list);
  EXPECT_EQ(ReadChanges(list).records.size(), kMemberLogLength + 1);
}

TEST_F(MembershipLogTest, ReadsTheWholeListAfterARollbackReusesANumber) {
  const auto snapshot = std::tuple(data, head, revision);
  WriteMember("lost");
  const MemberChanges list = ReadChanges();
  std::tie(data, head, revision) = snapshot;
  ASSERT_TRUE(data.Apply({.puts = {{"other", ""}}}));
  WriteMember("a");
  WriteMember("b");
  const MemberChanges changes = ReadChanges(list);
  EXPECT_TRUE(changes.is_whole_list);
  EXPECT_THAT(changes.records, ElementsAre(Key("a"), Key("b")));
}

TEST_F(MembershipLogTest, WholeListIncludesTheChangesBetweenItsPages) {
  for (int index = 0; index < 1000; ++index) WriteMember(std::to_string(index));
  after_read = [&, read_count = 0]() mutable {
    if (++read_count != 2) return;
    WriteMember("0", /*is_listed=*/false);
    WriteMember("00");
  };
  const MemberChanges list = ReadChanges();
  EXPECT_EQ(list.head.number, head.number);
  EXPECT_TRUE(list.records.at("0").member.addresses.empty());
  EXPECT_TRUE(list.records.contains("00"));
}

}  // namespace
}  // namespace tidepool
