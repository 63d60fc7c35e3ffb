// Loads a stored flash index.
#include <cassert>
#include <cstring>

#include "cache/flash_index.h"
#include "fuzz_target.h"

namespace tidepool {
namespace {

constexpr uint32_t kPageCount = 256;

// Without valid checksums, every mutated slot would be skipped.
void RepairChecksums(MutableByteView bytes) {
  constexpr size_t kChecksumOffset = FlashIndex::kSlotSize - sizeof(uint64_t);
  for (; bytes.size() >= FlashIndex::kSlotSize; bytes = bytes.subspan(FlashIndex::kSlotSize)) {
    const uint64_t checksum = ComputeChecksum(bytes.first(kChecksumOffset));
    std::memcpy(&bytes[kChecksumOffset], &checksum, sizeof(checksum));
  }
}

}  // namespace

std::vector<std::string> MakeSeedInputs() {
  FlashIndex index(kPageCount);
  for (uint32_t block = 0; block < 40; block += 10) {
    const CacheExtent extent = {.key = {1, block / 20}, .blocks = {block, block + 8}};
    index.FinishWrite(index.StartWrite(extent, {block, block + 6}).value(), true);
  }
  const Buffer sector = index.TakeDirtySectors().value().bytes;
  return {std::string(AsString(sector.span().first(4 * FlashIndex::kSlotSize)))};
}

void RunInput(MutableByteView input) {
  RepairChecksums(input);
  FlashIndex index(kPageCount);
  index.LoadSlots(input);
  index.ForEachExtent([&](const auto& extent) {
    const PageRun pages = index.FindPages(
        extent.key, GetFirstRun(index.GetBlocks(extent.key) & ToBlockMask(extent.blocks)));
    assert(pages.count > 0 && uint64_t{pages.first} + pages.count <= kPageCount);
  });
  index.ForEachExtent(
      [&](const auto& extent) { index.Erase(extent.key, index.GetBlocks(extent.key)); });
  assert(index.used_size() == 0);
}

}  // namespace tidepool
