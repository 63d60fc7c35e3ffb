#include "base/streaming_copy.h"

#include <gtest/gtest.h>

#include <numeric>
#include <string>

namespace tidepool {
namespace {

TEST(StreamingCopyTest, WritesExactlyTheSourceAtEveryAlignment) {
  std::string source(300, '\0');
  std::ranges::iota(source, char{1});
  for (size_t offset = 0; offset < 64; ++offset) {
    for (const size_t size : {0, 1, 63, 64, 65, 128, 300}) {
      std::string destination(400, 'x');
      std::string expected = destination;
      expected.replace(offset, size, source, 0, size);
      std::string snapshot(size, 'x');
      CopyStreaming(AsBytes(source).first(size), reinterpret_cast<std::byte*>(&destination[offset]),
                    reinterpret_cast<std::byte*>(snapshot.data()), AsBytes(source).data());
      FinishStreamingCopies();
      ASSERT_EQ(destination, expected);
      ASSERT_EQ(snapshot, source.substr(0, size));
    }
  }
}

}  // namespace
}  // namespace tidepool
