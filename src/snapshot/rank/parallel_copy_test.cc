#include "snapshot/rank/parallel_copy.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "format/test_content.h"

namespace tidepool {
namespace {

TEST(ParallelCopyTest, CopiesExactlyTheSource) {
  for (const size_t size : {0, 1, 100'000, (9 << 20) + 77}) {
    const std::string source = GenerateContent(size, size);
    std::string target(size + 2, '-');
    std::vector<std::jthread> helpers;
    CopyInParallel(AsBytes(source), reinterpret_cast<std::byte*>(&target[1]), 3,
                   [&](auto helper) { helpers.emplace_back(std::move(helper)); });
    EXPECT_TRUE(target == '-' + source + '-') << size;
    EXPECT_EQ(helpers.size(), size > (8 << 20) ? 3 : 0);
  }
}

TEST(ParallelCopyTest, AHelperThatStartsAfterTheCopyWritesNothing) {
  const std::string source = GenerateContent(5 << 20, 1);
  std::string target(source.size(), '-');
  std::function<void()> late_helper;
  CopyInParallel(AsBytes(source), reinterpret_cast<std::byte*>(target.data()), 1,
                 [&](auto helper) { late_helper = std::move(helper); });
  EXPECT_TRUE(target == source);
  std::ranges::fill(target, '-');
  late_helper();
  EXPECT_EQ(target.find_first_not_of('-'), std::string::npos);
}

}  // namespace
}  // namespace tidepool
