// Finds the samples of a WebDataset shard: runs of regular files whose paths are equal up to the
// first dot of their last component. It reads the ustar, pax and GNU formats as Python's `tarfile`.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tidepool {

struct TarMember {
  std::string suffix;   // What follows the dot, in its stored case.
  uint64_t offset = 0;  // Of the content.
  uint64_t size = 0;
};

struct TarSample {
  std::string key;
  // From the first header of the first member to the last byte of the last one. A scan of only
  // these bytes finds the same sample.
  uint64_t offset = 0;
  uint64_t size = 0;
  std::vector<TarMember> members;
};

// Not thread-safe. All errors are kMalformedData, and end the scan.
class TarScanner {
 public:
  static constexpr size_t kMaxExtendedHeaderSize = 1 << 20;

  // `bytes` are the next ones of the archive, and may end anywhere.
  Status ScanBytes(std::span<const std::byte> bytes);
  // Fails unless the bytes so far end with an end-of-archive marker and zeros.
  [[nodiscard]] Status VerifyEnd() const;
  // Removes and returns the samples so far. The last one is retained unless `is_final`.
  std::vector<TarSample> TakeSamples(bool is_final);

 private:
  Status ParseHeader(std::string_view header);
  Status ParseExtendedHeader(std::string_view content);
  Status AddMember(std::string_view path, uint64_t size);

  uint64_t offset_ = 0;         // Of the next byte.
  uint64_t skipped_size_ = 0;   // The bytes before the next header.
  uint64_t member_offset_ = 0;  // Of the first header of the next member.
  std::string buffer_;          // The received part of a header or of an extended header's content.
  char extended_type_ = 0;      // If not 0, `buffer_` receives such a header's content.
  size_t extended_size_ = 0;
  std::optional<std::string> next_path_;
  std::optional<uint64_t> next_size_;
  bool has_end_marker_ = false;
  std::vector<TarSample> samples_;
};

}  // namespace tidepool
