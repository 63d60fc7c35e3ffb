#include "cache/page_allocator.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

TEST(PageAllocatorTest, FillsUsedSlabsBeforeNewOnes) {
  PageAllocator allocator(256);
  EXPECT_EQ(allocator.Allocate(10), (PageRun{0, 10}));
  EXPECT_EQ(allocator.Allocate(60), (PageRun{64, 60}));
  EXPECT_EQ(allocator.Allocate(4), (PageRun{124, 4}));
  EXPECT_EQ(allocator.Allocate(4), (PageRun{10, 4}));
  EXPECT_EQ(allocator.used_count(), 78);
}

TEST(PageAllocatorTest, ReturnsTheLongestRunWhenFragmented) {
  PageAllocator allocator(64);
  allocator.Allocate(64);
  allocator.Free({3, 2});
  allocator.Free({20, 3});
  allocator.Free({23, 2});
  EXPECT_EQ(allocator.GetLongestFreeRun(), 5);
  EXPECT_EQ(allocator.Allocate(7), (PageRun{20, 5}));
  EXPECT_EQ(allocator.Allocate(7), (PageRun{3, 2}));
  EXPECT_EQ(allocator.Allocate(1).count, 0);
}

TEST(PageAllocatorTest, RefusesRunsThatAreUsedOrOutsideOneSlab) {
  PageAllocator allocator(130);
  EXPECT_TRUE(allocator.TryAllocateRun({70, 10}));
  EXPECT_FALSE(allocator.TryAllocateRun({79, 2}));
  EXPECT_FALSE(allocator.TryAllocateRun({60, 5}));
  EXPECT_FALSE(allocator.TryAllocateRun({128, 1}));
  EXPECT_FALSE(allocator.TryAllocateRun({UINT32_MAX, 2}));
  EXPECT_EQ(allocator.free_count(), 118);
}

}  // namespace
}  // namespace tidepool
