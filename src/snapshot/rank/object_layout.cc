#include "snapshot/rank/object_layout.h"

#include <boost/align/align_up.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

#include "base/units.h"
#include "client/write/directory_scanner.h"

namespace tidepool {
namespace {

constexpr uint64_t kObjectAlignment = 64;
constexpr uint64_t kMaxPartSize = 128 * kGiB;
// The object table is one message.
constexpr size_t kMaxTableSize = kMaxMessageHeaderSize - kMiB;
constexpr size_t kTableEntrySize = 48;

}  // namespace

Result<ObjectLayout> ComputeObjectLayout(std::vector<ObjectSize> objects) {
  ObjectLayout layout;
  layout.objects.reserve(objects.size());
  boost::unordered_flat_set<std::string_view> keys(objects.size());
  size_t table_size = 0;
  for (auto& [key, size] : objects) {
    const Status status = ValidateKey(key).and_then([&] { return RefuseTemporaryFile(key); });
    if (!status) return std::unexpected(status.error());
    const uint64_t offset = boost::alignment::align_up(layout.size, kObjectAlignment);
    table_size += kTableEntrySize + key.size();
    if (size > kMaxPartSize - offset || table_size > kMaxTableSize) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "object {:?} exceeds a rank's limits: {} of data, and {} of keys with {} "
                       "bytes for each object",
                       key, FormatSize(kMaxPartSize), FormatSize(kMaxTableSize), kTableEntrySize);
    }
    layout.size = offset + size;
    layout.objects.push_back({.key = std::move(key), .offset = offset, .size = size});
    if (const std::string& added = layout.objects.back().key; !keys.insert(added).second)
      return MakeError(ErrorCode::kInvalidArgument, "two objects have the key {:?}", added);
  }
  return layout;
}

}  // namespace tidepool
