#include "tidepool/dataset_path.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

TEST(DatasetPathTest, ParsesEveryForm) {
  EXPECT_EQ(ParseDatasetPath("tokens"), (DatasetPath{"tokens", kLatestVersion, ""}));
  EXPECT_EQ(ParseDatasetPath("tokens@latest/"), (DatasetPath{"tokens", kLatestVersion, ""}));
  EXPECT_EQ(ParseDatasetPath("tidepool://tokens@3/a"), (DatasetPath{"tokens", 3, "a"}));
}

TEST(DatasetPathTest, KeepsKeyVerbatim) {
  const DatasetPath path{.dataset = "tokens", .version = 12, .key = "/a@b//../ü c/"};
  EXPECT_EQ(ParseDatasetPath(FormatDatasetPath(path)), path);
}

TEST(DatasetPathTest, RejectsInvalidNamesAndVersions) {
  for (const char* text :
       {"", "/key", "..", "a b", "a@", "a@0", "a@-1", "a@1x", "a@18446744073709551616"}) {
    EXPECT_FALSE(ParseDatasetPath(text)) << text;
  }
  EXPECT_TRUE(ValidateDatasetName(std::string(kMaxNameLength, 'a')));
  EXPECT_FALSE(ValidateDatasetName(std::string(kMaxNameLength + 1, 'a')));
}

TEST(DatasetPathTest, RejectsInvalidKeys) {
  EXPECT_TRUE(ValidateKey(std::string(kMaxKeyLength, '\xff')));
  EXPECT_FALSE(ValidateKey(std::string(kMaxKeyLength + 1, 'a')));
  EXPECT_FALSE(ValidateKey(""));
  EXPECT_FALSE(ValidateKey(std::string_view("a\0b", 3)));
}

}  // namespace
}  // namespace tidepool
