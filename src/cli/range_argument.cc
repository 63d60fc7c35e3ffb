#include "cli/range_argument.h"

#include "base/units.h"

namespace tidepool {

Result<ObjectRange> ResolveRangeArgument(std::string_view text, uint64_t object_size) {
  if (text.empty()) return ObjectRange{0, object_size};
  const size_t dash = text.find('-');
  const bool has_first = dash != 0;
  const bool has_last = dash != text.size() - 1;
  const Result<uint64_t> first = has_first ? ParseExactSize(text.substr(0, dash)) : 0;
  const Result<uint64_t> last = has_last ? ParseExactSize(text.substr(dash + 1)) : first;
  if (dash == std::string_view::npos || text == "-" || !first || !last || *last < *first) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "invalid range {:?}: expected A-B with A <= B, A- or -N, in whole bytes, such as 0-1023",
        text);
  }
  const uint64_t required_size = has_first && has_last ? *last + 1 : *last;
  if (required_size > object_size) {
    return MakeError(ErrorCode::kOutOfRange, "range {:?} exceeds the object's size of {} bytes",
                     text, object_size);
  }
  if (!has_first) return ObjectRange{object_size - *last, *last};
  return ObjectRange{*first, (has_last ? *last + 1 : object_size) - *first};
}

}  // namespace tidepool
