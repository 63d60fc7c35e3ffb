// The literals are stored data of format version 1, which every later release must read.
#include "meta/records/records.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "meta/records/source_records.h"

namespace tidepool {
namespace {

// Also checks that the record keeps every field of `text`, except one that is no longer used.
template <typename Record>
Record DecodeStoredRecord(std::string_view text) {
  const Record record = DecodeRecord<Record>(text).value();
  const auto encoded = nlohmann::json::parse(EncodeRecord(record));
  nlohmann::json merged = encoded;
  merged.merge_patch(nlohmann::json::parse(text));
  merged.erase("is_recovered");
  EXPECT_EQ(merged, encoded);
  return record;
}

template <typename Record>
std::string GetStoredPath(std::string_view text) {
  return GetRecordPath("tokens", DecodeStoredRecord<Record>(text)).Format({.id = "e1"});
}

TEST(RecordsTest, ReadsSourceRecordsOfVersion1AtTheirStoredPaths) {
  EXPECT_EQ(GetStoredPath<VersionRecord>(R"({"format":1,"attempt":"a1","delete_request_id":"d1",
      "draft":"step","is_checkpoint":true,"is_recovered":false,"late_pin_count":0,
      "manifest_root_base64":"AA==","number":2,"object_count":3,"published_at_ms":4,
      "state":"deleted","total_bytes":5,"writers_digest":"76e0"})"),
            "control/e1/datasets/tokens/versions/000000000002.3");
  EXPECT_EQ(GetStoredPath<NamedPinRecord>(R"({"format":1,"created_at_ms":4,"id":"b1","name":"run",
      "owner":"admin","release_request_id":"","state":"active","version":2})"),
            "control/e1/datasets/tokens/pins/b1.1");
  EXPECT_EQ(
      GetStoredPath<RetentionRecord>(
          R"({"format":1,"is_pending":false,"request_id":"c1","retain_count":2,"sequence":1})"),
      "control/e1/datasets/tokens/retention/000000000001.0");
  const auto epoch = DecodeStoredRecord<EpochRecord>(
      R"({"format":1,"cluster_id":"f1","id":"e1","number":2,"unlogged_revision_count":0})");
  EXPECT_EQ(GetEpochPath(epoch.number), "control/epochs/000000000002");
}

TEST(RecordsTest, ReadsCatalogRecordsThatLackOptionalFields) {
  const auto head = DecodeStoredRecord<DatasetHead>(R"({"format":1,"attempt_count":4,
      "erase_count":1,"last_version":3,"release_count":2,
      "retention":{"is_pending":false,"request_id":"","retain_count":0,"sequence":0}})");
  EXPECT_EQ(head.last_version, 3);
  const auto member = DecodeStoredRecord<MemberRecord>(R"({"format":1,"list_number":7,
      "member":{"addresses":["a:7000"],"capacity":9,"is_available":true,"name":"a","rack":"r1",
                "role":"regional"}})");
  EXPECT_EQ(member.GetDescriptionNumber(), 7);
  EXPECT_EQ(member.member.addresses, AddressList{"a:7000"});
}

TEST(RecordsTest, ReadsClusterRecordsOfEveryEarlierFormat) {
  for (const int format_version : {1, 2}) {
    const std::string text = std::format(
        R"({{"format":{},"state":"ready","epoch":{{"cluster_id":"f1","id":"e1","number":2}}}})",
        format_version);
    EXPECT_EQ(DecodeRecord<ClusterRecord>(text).value(),
              (ClusterRecord{ClusterState::kReady, {.cluster_id = "f1", .number = 2, .id = "e1"}}));
  }
}

TEST(RecordsTest, RefusesANewerFormat) {
  EXPECT_EQ(GetErrorCode(DecodeRecord<ClusterRecord>(R"({"format":4,"state":"ready","epoch":{}})")),
            ErrorCode::kMalformedData);
  EXPECT_EQ(DecodeRecord<VersionRecord>(R"({"format":2,"number":22})").error().code,
            ErrorCode::kMalformedData);
}

}  // namespace
}  // namespace tidepool
