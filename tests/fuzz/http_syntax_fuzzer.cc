// Parses ranges, request targets and dates.
#include <cassert>

#include "fuzz_target.h"
#include "http/syntax.h"

namespace tidepool {

std::vector<std::string> MakeSeedInputs() {
  return {"bytes=1-5", "bytes=-18446744073709551615", "bytes=7-", "/a%2Fb?c=d+e&f",
          "Sun, 06 Nov 1994 08:49:37 GMT"};
}

void RunInput(MutableByteView input) {
  const std::string_view text = AsString(input);
  for (const uint64_t size : {0UL, 1UL, 1000UL, UINT64_MAX}) {
    if (const auto range = ParseHttpRange(text, size).value_or(std::nullopt)) {
      assert(range->length > 0 && range->offset < size && range->length <= size - range->offset);
    }
  }
  if (const auto target = ParseHttpTarget(text)) {
    const HttpTarget reparsed = ParseHttpTarget(FormatHttpTarget(*target)).value();
    assert(reparsed.path == target->path && reparsed.query == target->query);
  }
  assert(DecodeUrlComponent(EncodeUrlComponent(text)).value() == text);
  std::ignore = ParseHttpDate(text);
}

}  // namespace tidepool
