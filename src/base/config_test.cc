#include "base/config.h"

#include <gmock/gmock.h>

#include "base/units.h"

namespace tidepool {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

ConfigTable ParseDocument(std::string_view text) {
  return ConfigTable::ParseText(text, "/etc/tidepool/node.toml").value();
}

std::string GetErrorMessage(const ConfigTable& table) {
  const Status status = table.Finish();
  return status ? "" : status.error().message;
}

TEST(ConfigTest, ReadsTypedValuesDespiteByteOrderMarkAndCrlf) {
  ConfigTable table = ParseDocument(
      "\xEF\xBB\xBFmetadata = ['a:1', 'b:2']\r\nrole = 'Regional'\r\nbudget = 1\r\n"
      "[flash]\r\ncapacity = '2 GiB'\r\ntimeout = '250ms'\r\ndirectory = 'cache/'\r\n");
  EXPECT_THAT(table.GetStrings("metadata"), ElementsAre("a:1", "b:2"));
  EXPECT_EQ(table.GetChoice("role", 0, {{"host", 0}, {"regional", 1}}), 1);
  EXPECT_EQ(table.GetDouble("budget"), 1.0);
  EXPECT_EQ(table.GetInteger("threads", size_t{4}), 4U);
  ConfigTable flash = table.GetTable("flash");
  EXPECT_EQ(flash.GetSize("capacity"), 2 * kGiB);
  EXPECT_EQ(flash.GetDuration("timeout"), 250ms);
  EXPECT_EQ(flash.GetPath("directory"), "/etc/tidepool/cache");
  EXPECT_EQ(GetErrorMessage(table), "");
}

TEST(ConfigTest, ReadsAndValidatesArraysOfTables) {
  ConfigTable table = ParseDocument("[[rules]]\nname = 'a'\n[[rules]]\nnme = 'b'\n[other]\n");
  std::vector<std::string> names;
  for (ConfigTable& rule : table.GetTables("rules")) names.push_back(rule.GetString("name"));
  EXPECT_THAT(names, ElementsAre("a", ""));
  EXPECT_TRUE(table.GetTables("other").empty());
  EXPECT_EQ(GetErrorMessage(table),
            "/etc/tidepool/node.toml:4: unknown key \"rules[1].nme\"\n"
            "/etc/tidepool/node.toml:5: other = {...}: expected an array of tables: [[other]]");
}

TEST(ConfigTest, ReportsUnknownKeysInEveryTable) {
  ConfigTable table = ParseDocument("lisen = 'a:1'\n[flash]\nsize = 1\n");
  table.Require("listen");
  table.GetTable("flash");
  EXPECT_EQ(GetErrorMessage(table),
            "/etc/tidepool/node.toml:3: unknown key \"flash.size\"\n"
            "/etc/tidepool/node.toml:1: unknown key \"lisen\"\n"
            "/etc/tidepool/node.toml: listen: this key is required");
}

TEST(ConfigTest, ErrorsNameFileLineKeyAndValue) {
  ConfigTable table = ParseDocument("threads = 300\nsecurity = 1\n[flash]\ncapacity = 'lots'\n");
  EXPECT_EQ(table.GetInteger<uint8_t>("threads", 4, 1), 4);
  table.GetTable("security").GetBool("insecure");
  table.GetTable("flash").GetSize("capacity");
  const std::string message = GetErrorMessage(table);
  EXPECT_THAT(message, HasSubstr("node.toml:1: threads = 300: expected an integer from 1 to 255"));
  EXPECT_THAT(message, HasSubstr("node.toml:2: security = 1: expected a table"));
  EXPECT_THAT(message, HasSubstr("node.toml:4: flash.capacity = \"lots\""));
}

TEST(ConfigTest, QuotedNumberErrorNamesTheQuotes) {
  ConfigTable table = ParseDocument("threads = '4'");
  table.GetInteger<uint8_t>("threads", 4, 1);
  EXPECT_THAT(GetErrorMessage(table), HasSubstr("from 1 to 255, without quotes"));
}

TEST(ConfigTest, OverridesReplaceAndCreateValues) {
  ConfigTable table = ParseDocument("role = 'host'");
  table.SetString("role", "regional");
  table.SetBool("security.insecure", true);
  EXPECT_EQ(table.GetString("role"), "regional");
  EXPECT_TRUE(table.GetTable("security").GetBool("insecure"));
  EXPECT_EQ(GetErrorMessage(table), "");
}

TEST(ConfigTest, RejectsInvalidSyntaxAndUnreadableFiles) {
  EXPECT_THAT(ConfigTable::ParseText("\nsize = 64MB", "a.toml").error().message,
              HasSubstr("a.toml:2:"));
  EXPECT_THAT(ConfigTable::LoadFile("/missing.toml").error().message, HasSubstr("No such file"));
  EXPECT_THAT(ConfigTable::LoadFile("/").error().message, HasSubstr("Is a directory"));
  EXPECT_THAT(ConfigTable::LoadFile("/dev/zero").error().message, HasSubstr("exceeds 1.00 MiB"));
}

TEST(ConfigTest, LimitsThePartsOfDottedKeys) {
  const auto make_key = [](size_t dot_count) {
    std::string key = "a";
    for (size_t index = 0; index < dot_count; ++index) key += ".a";
    return key;
  };
  const std::string key = make_key(400'000);
  for (const std::string& text :
       {key + " = 1", "[" + key + "]", "[[" + key + "]]", "a = {" + key + " = 1}"}) {
    EXPECT_THAT(ConfigTable::ParseText(text, "a.toml").error().message,
                HasSubstr("a.toml: the TOML text has 400000 '.' characters"));
  }
  ConfigTable table = ParseDocument("metadata = [{" + make_key(4096) + " = 1}]");
  table.GetStrings("metadata");
  EXPECT_THAT(GetErrorMessage(table), HasSubstr("expected an array of strings"));
}

}  // namespace
}  // namespace tidepool
