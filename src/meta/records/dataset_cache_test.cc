#include "meta/records/dataset_cache.h"

#include <gtest/gtest.h>

#include "meta/catalog/memory_catalog.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

// Has etcd's limit on a reply, and compacts each revision before its second page is read.
class CompactingCatalog final : public Catalog {
 public:
  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override {
    Result<CatalogReply> reply = data_.Apply(transaction);
    size_t reply_size = 0;
    for (const CatalogEntry& entry : reply->reads.back()) reply_size += entry.value.size();
    if (reply->reads.back().size() > kCatalogPageSize || reply_size > size_t{4} << 20)
      co_return MakeError(ErrorCode::kUnavailable, "the reply needs several pages or is too large");
    // Changes a record that the load has already read.
    if (++read_count_ == 3) PutDraft({.attempt = FormatSequenceNumber(0), .name = "changed"});
    co_return reply;
  }

  void PutDraft(const DraftRecord& draft) {
    EXPECT_TRUE(data_.Apply({.puts = {{GetDatasetHeadKey("logs"), EncodeRecord(DatasetHead{})},
                                      {GetKeyOfRecord("logs", draft), EncodeRecord(draft)}}}));
  }

 private:
  CatalogData data_;
  size_t read_count_ = 0;
};

TEST(DatasetCacheTest, LoadsManyLargeRecordsDuringCompactions) {
  constexpr size_t kDraftCount = kCatalogPageSize + 1;
  CompactingCatalog catalog;
  for (size_t index = 0; index < kDraftCount; ++index)
    catalog.PutDraft(
        {.attempt = FormatSequenceNumber(index), .abort_reason = std::string(15'000, 'x')});
  Simulator simulator(1);
  DatasetCache cache(catalog);
  const Result<DatasetStatePtr> state =
      simulator.Run(cache.RefreshState("logs", {.revision = 1}, 0));
  ASSERT_TRUE(state);
  EXPECT_EQ((*state)->GetRecords<DraftRecord>().size(), kDraftCount);
  EXPECT_EQ((*state)->GetRecords<DraftRecord>().front().name, "changed");
}

// Answers each transaction after one second.
class SlowCatalog final : public Catalog {
 public:
  explicit SlowCatalog(Clock& clock) : clock_(clock) {
    EXPECT_TRUE(data_.Apply({.puts = {{GetDatasetHeadKey("logs"), EncodeRecord(DatasetHead{})}}}));
  }

  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override {
    ++read_count_;
    co_await clock_.Sleep(1s);
    co_return data_.Apply(transaction);
  }

  [[nodiscard]] size_t read_count() const { return read_count_; }

 private:
  Clock& clock_;
  CatalogData data_;
  size_t read_count_ = 0;
};

TEST(DatasetCacheTest, CallersShareOneLoadThatOutlastsTheirTimeouts) {
  Simulator simulator(1);
  SlowCatalog catalog(simulator.clock());
  DatasetCache cache(catalog);
  const auto refresh_state = [&] { return cache.RefreshState("logs", {.revision = 1}, 0); };
  EXPECT_EQ(GetErrorCode(simulator.Run(WithTimeout(simulator.clock(), 500ms, refresh_state()))),
            ErrorCode::kDeadlineExceeded);
  const auto check_state = [&](size_t) -> Task<Status> {
    co_return DiscardValue(co_await refresh_state());
  };
  EXPECT_TRUE(simulator.Run(ForEachConcurrently(3, 3, check_state)));
  EXPECT_EQ(catalog.read_count(), 1);
}

}  // namespace
}  // namespace tidepool
