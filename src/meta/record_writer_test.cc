#include "meta/meta_testing.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

using RecordWriterTest = ClusterTest;

TEST_F(RecordWriterTest, DelayedRecordDoesNotReachADiskWithoutTheStamp) {
  Publish("a");
  const EpochRecord epoch = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{});
  const auto list_records = [&] {
    return Require(ListSourceKeys(*source, GetDatasetRecordsPrefix(epoch)));
  };
  const std::vector<std::string> records = list_records();
  metas[1].service.reset();
  Breakpoint& breakpoint = metas[0].breakpoint;
  breakpoint.held_key_part = "/versions/";
  const auto deletion = Start(first.DeleteVersion(kDataset, 1));
  simulator.RunFor(100ms);

  for (const std::string& stamp : Require(ListSourceKeys(*source, GetEndpointKey(0, epoch.id))))
    Require(source->Delete(stamp));
  breakpoint.held_key_part.clear();
  breakpoint.Resume();

  EXPECT_FALSE(Await(deletion));
  EXPECT_EQ(list_records(), records);
}

}  // namespace
}  // namespace tidepool
