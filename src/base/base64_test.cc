#include "base/base64.h"

#include <gtest/gtest.h>

#include <map>

namespace tidepool {
namespace {

TEST(Base64Test, ConvertsEveryPaddingLength) {
  const std::map<std::string, std::string> texts = {
      {"", ""}, {"t", "dA=="}, {"ti", "dGk="}, {"tid", "dGlk"}, {{"\0\xfb\xff\0", 4}, "APv/AA=="}};
  for (const auto& [bytes, text] : texts) {
    EXPECT_EQ(EncodeBase64(bytes), text);
    EXPECT_EQ(DecodeBase64(text), bytes);
  }
}

// An empty result would make a damaged manifest root look like that of an empty version.
TEST(Base64Test, KeepsTheBytesBeforeAnInvalidCharacter) {
  EXPECT_EQ(DecodeBase64("dGlkZX!!dGlk"), "tide");
  EXPECT_EQ(DecodeBase64("dGk"), "ti");
}

}  // namespace
}  // namespace tidepool
