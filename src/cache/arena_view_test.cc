#include "cache/arena_view.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <thread>
#include <vector>

#include "cache/cache_fixture.h"

namespace tidepool {
namespace {

bool IsZero(ByteView bytes) { return AsString(bytes).find_first_not_of('\0') == std::string::npos; }

class ArenaViewTest : public CacheFixture {
 protected:
  void SetUp() override { StartCache({.arena = arena_}); }

  std::shared_ptr<Arena> arena_ = Arena::CreateShared(4 * kMiB, 1).value();
  ArenaView view_ = ArenaView::Map(arena_->descriptor()->get()).value();
};

TEST_F(ArenaViewTest, ReadsAnyByteRangeAfterTheNodeIsGone) {
  const TestChunk data = MakeTestChunk(1, {.length = 100'001});
  ReadBlocks(data, data.chunk->all_blocks());
  cache_.reset();
  arena_.reset();
  Random random(1);
  for (int count = 0; count < 200; ++count) {
    const auto offset = static_cast<uint32_t>(count == 0 ? 0 : random() % data.bytes.size());
    const size_t max_size = data.bytes.size() - offset;
    std::vector<std::byte> output(count % 4 == 0 ? max_size : random() % max_size);
    ASSERT_EQ(view_.Read(*data.chunk, offset, output), output.size());
    ASSERT_TRUE(std::ranges::equal(output, data.bytes.span().subspan(offset, output.size())));
  }
}

TEST_F(ArenaViewTest, StopsAtAnAbsentBlock) {
  const TestChunk data = MakeTestChunk(1);
  ReadBlocks(data, {0, 2});
  std::vector<std::byte> output(100'000);
  EXPECT_EQ(view_.Read(*data.chunk, 10, output), (2 * kBlockSize) - 10);
  EXPECT_TRUE(view_.Contains(*data.chunk, {0, 2}));
  EXPECT_FALSE(view_.Contains(*data.chunk, {0, 3}));
}

TEST_F(ArenaViewTest, LeavesNoUnverifiedByteInTheOutput) {
  const TestChunk data = MakeTestChunk(1);
  ReadBlocks(data, {0, 2});
  cache_->Open(data.chunk).GetBytes({1, 2}).span()[77] ^= std::byte{1};
  std::vector<std::byte> output(size_t{2} * kBlockSize);
  EXPECT_EQ(view_.Read(*data.chunk, 0, output), kBlockSize);
  EXPECT_TRUE(IsZero(std::span(output).subspan(kBlockSize)));
}

TEST_F(ArenaViewTest, ReadsThatRaceWithEvictionReturnOnlyCorrectBytes) {
  std::vector<TestChunk> chunks;
  for (uint64_t seed = 0; seed < 6; ++seed) chunks.push_back(MakeTestChunk(seed));
  std::atomic<int> hit_count = 0;
  const std::jthread reader([&](const std::stop_token& stop) {
    std::vector<std::byte> output(kChunkSize);
    for (size_t index = 0; !stop.stop_requested(); index += chunks.size() - 1) {
      const TestChunk& data = chunks[index % chunks.size()];
      std::ranges::fill(output, std::byte{0});
      const size_t size = view_.Read(*data.chunk, 0, output);
      EXPECT_TRUE(AsString(output).starts_with(AsString(data.bytes.span().first(size))));
      EXPECT_TRUE(
          IsZero(std::span(output).subspan(size, std::min<size_t>(kBlockSize, kChunkSize - size))));
      hit_count += size > 0 ? 1 : 0;
    }
  });
  for (size_t index = 0; index < 600 || hit_count < 100; ++index) {
    const TestChunk& data = chunks[index % chunks.size()];
    cache_->Open(data.chunk).Commit(data.chunk->all_blocks(), data.bytes);
  }
}

TEST_F(ArenaViewTest, ClientsCannotModifyTheArena) {
  const int descriptor = arena_->descriptor()->get();
  EXPECT_EQ(mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, descriptor, 0), MAP_FAILED);
  EXPECT_EQ(pwrite(descriptor, "x", 1, 0), -1);
  EXPECT_EQ(ftruncate(descriptor, 0), -1);
}

TEST_F(ArenaViewTest, RefusesAnUnknownFormatOrWrongSize) {
  const FileDescriptor file(memfd_create("arena-test", MFD_CLOEXEC));
  EXPECT_EQ(ArenaView::Map(file.get()).error().code, ErrorCode::kMalformedData);
  std::array<char, 64> header{};
  ASSERT_EQ(pread(arena_->descriptor()->get(), header.data(), header.size(), 0), header.size());
  ASSERT_EQ(write(file.get(), header.data(), header.size()), header.size());
  EXPECT_EQ(ArenaView::Map(file.get()).error().code, ErrorCode::kMalformedData);
}

TEST(ArenaTest, PopulatingAShardInUseChangesNoByte) {
  const auto arena = Arena::CreateShared(10 * kMiB, 2).value();
  const ArenaShard shard = arena->GetShard(1);
  const std::span pages(shard.pages, size_t{shard.page_count} * kBlockSize);
  {
    const std::jthread populating_thread([&] { arena->PopulateShard(1); });
    std::ranges::fill(pages, std::byte{1});
  }
  arena->PopulateShard(1);
  EXPECT_EQ(std::ranges::count(pages, std::byte{1}), pages.size());
}

}  // namespace
}  // namespace tidepool
