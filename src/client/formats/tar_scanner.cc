#include "client/formats/tar_scanner.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <utility>

namespace tidepool {
namespace {

constexpr size_t kBlockSize = 512;
constexpr uint64_t kMaxMemberSize = uint64_t{1} << 60;
constexpr ErrorCode kMalformed = ErrorCode::kMalformedData;

struct Field {
  size_t offset;
  size_t size;

  [[nodiscard]] std::string_view GetBytes(std::string_view header) const {
    return header.substr(offset, size);
  }
};

constexpr Field kName{0, 100};
constexpr Field kSize{124, 12};
constexpr Field kChecksum{148, 8};
constexpr Field kType{156, 1};
constexpr Field kMagic{257, 6};
constexpr Field kPathPrefix{345, 155};

uint64_t RoundToBlocks(uint64_t size) { return (size + kBlockSize - 1) / kBlockSize * kBlockSize; }

std::string_view TruncateAtNull(std::string_view text) { return text.substr(0, text.find('\0')); }

bool IsZero(std::string_view bytes) { return bytes.find_first_not_of('\0') == bytes.npos; }

std::optional<uint64_t> ParseDigits(std::string_view text, int base) {
  uint64_t value = 0;
  const char* end = std::to_address(text.end());
  const auto result = std::from_chars(std::to_address(text.begin()), end, value, base);
  if (result.ec != std::errc() || result.ptr != end || value > kMaxMemberSize) return std::nullopt;
  return value;
}

// Octal digits, or GNU's big-endian form.
std::optional<uint64_t> ParseNumber(std::string_view field) {
  if (field.starts_with('\x80')) {
    uint64_t value = 0;
    for (const char byte : field.substr(1)) {
      if (value >= kMaxMemberSize >> 8) return std::nullopt;
      value = (value << 8) | static_cast<uint8_t>(byte);
    }
    return value;
  }
  field = TruncateAtNull(field);
  const size_t first = field.find_first_not_of(' ');
  if (first == field.npos) return 0;
  return ParseDigits(field.substr(first, field.find_last_not_of(' ') + 1 - first), 8);
}

template <typename Byte>
bool HasChecksumOf(std::string_view header) {
  int64_t sum = 0;
  for (size_t index = 0; index < kBlockSize; ++index) sum += static_cast<Byte>(header[index]);
  for (const char byte : kChecksum.GetBytes(header)) sum += ' ' - static_cast<Byte>(byte);
  return ParseNumber(kChecksum.GetBytes(header)) == static_cast<uint64_t>(sum);
}

// WebDataset skips such paths: `__name__`, and everything below that directory.
bool IsMetadataPath(std::string_view path) {
  const std::string_view first = path.substr(0, path.find('/'));
  return first.size() >= 4 && first.starts_with("__") && first.ends_with("__");
}

// Returns the index of the dot that ends the sample key, as WebDataset's `base_plus_ext` finds it.
std::optional<size_t> FindKeyEnd(std::string_view path) {
  const size_t name = path.rfind('/') + 1;
  const size_t dot = path.find('.', name);
  if (dot == path.npos || dot == 0) return std::nullopt;
  if (dot > name) return dot;
  // The key of a hidden file is its directory, unless the name of that has a dot.
  const size_t directory = name < 2 ? 0 : path.rfind('/', name - 2) + 1;
  return path.find('.', directory) == dot ? std::optional(dot) : std::nullopt;
}

char ConvertToLower(char letter) {
  return static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
}

}  // namespace

Status TarScanner::ScanBytes(std::span<const std::byte> bytes) {
  std::string_view input(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const auto take_bytes = [&](uint64_t size) {
    const std::string_view taken = input.substr(0, size);
    input.remove_prefix(taken.size());
    offset_ += taken.size();
    return taken;
  };
  while (!has_end_marker_) {
    skipped_size_ -= take_bytes(skipped_size_).size();
    const size_t size = extended_type_ != 0 ? extended_size_ : kBlockSize;
    buffer_ += take_bytes(size - buffer_.size());
    if (buffer_.size() < size) return {};
    const Status status = extended_type_ != 0 ? ParseExtendedHeader(buffer_) : ParseHeader(buffer_);
    if (!status) return status;
    buffer_.clear();
  }
  if (IsZero(take_bytes(input.size()))) return {};
  return MakeError(kMalformed, "it has data after its end-of-archive marker at offset {}",
                   member_offset_);
}

Status TarScanner::VerifyEnd() const {
  if (has_end_marker_) return {};
  return MakeError(kMalformed, "it is truncated: its {} bytes have no end-of-archive marker",
                   offset_);
}

std::vector<TarSample> TarScanner::TakeSamples(bool is_final) {
  std::vector<TarSample> samples = std::exchange(samples_, {});
  if (!is_final && !samples.empty()) {
    samples_.push_back(std::move(samples.back()));
    samples.pop_back();
  }
  return samples;
}

Status TarScanner::ParseHeader(std::string_view header) {
  const uint64_t header_offset = offset_ - kBlockSize;
  if (IsZero(header) && header_offset == member_offset_) {
    has_end_marker_ = true;
    return {};
  }
  const std::optional<uint64_t> stored_size = ParseNumber(kSize.GetBytes(header));
  if (!stored_size || !(HasChecksumOf<uint8_t>(header) || HasChecksumOf<int8_t>(header)))
    return MakeError(kMalformed, "it has no valid tar header at offset {}", header_offset);
  const char type = kType.GetBytes(header).front();
  if (std::string_view("xXgLK").contains(type)) {
    if (*stored_size > kMaxExtendedHeaderSize) {
      return MakeError(kMalformed, "its extended header at offset {} has {} bytes, more than {}",
                       header_offset, *stored_size, kMaxExtendedHeaderSize);
    }
    extended_type_ = type;
    extended_size_ = *stored_size;
    return {};
  }
  std::string path(TruncateAtNull(kName.GetBytes(header)));
  const bool is_old_directory = type == '\0' && path.ends_with('/');
  const std::string_view prefix = TruncateAtNull(kPathPrefix.GetBytes(header));
  if (!prefix.empty() && kMagic.GetBytes(header) != "ustar ")  // GNU stores times in that field.
    path = std::format("{}/{}", prefix, path);
  path = std::exchange(next_path_, std::nullopt).value_or(std::move(path));
  const uint64_t size = std::exchange(next_size_, std::nullopt).value_or(*stored_size);
  if (type == 'S' || type == 'M')
    return MakeError(kMalformed, "its member {:?} is sparse or continues another volume", path);
  const bool has_content = !is_old_directory && (type < '1' || type > '6');
  skipped_size_ = has_content ? RoundToBlocks(size) : 0;
  const bool is_regular = has_content && (type == '0' || type == '\0' || type == '7');
  const Status status = is_regular ? AddMember(path, size) : Status();
  member_offset_ = offset_ + skipped_size_;
  return status;
}

Status TarScanner::ParseExtendedHeader(std::string_view content) {
  const char type = std::exchange(extended_type_, 0);
  skipped_size_ = RoundToBlocks(content.size()) - content.size();
  if (type == 'L') next_path_ = TruncateAtNull(content);
  if (type == 'L' || type == 'K') return {};
  while (!content.empty() && content.front() != '\0') {  // Each is "LENGTH NAME=VALUE\n".
    const size_t space = content.find(' ');
    const size_t length = ParseDigits(content.substr(0, space), 10).value_or(0);
    const size_t equals = content.substr(0, length).find('=');
    if (length > content.size() || equals == content.npos || content[length - 1] != '\n')
      return MakeError(kMalformed, "it has an invalid pax header at offset {}", member_offset_);
    const std::string_view name = content.substr(space + 1, equals - space - 1);
    const std::string_view value = content.substr(equals + 1, length - equals - 2);
    if (name == "path") next_path_ = value;
    if (name == "size") next_size_ = ParseDigits(value, 10);
    if (name.starts_with("GNU.sparse.") || (name == "size" && !next_size_) ||
        (type == 'g' && (name == "path" || name == "size"))) {
      return MakeError(kMalformed, "its pax header at offset {} has the unsupported record {:?}",
                       member_offset_, name);
    }
    content.remove_prefix(length);
  }
  if (type == 'g' && !next_path_ && !next_size_) member_offset_ = offset_ + skipped_size_;
  return {};
}

Status TarScanner::AddMember(std::string_view path, uint64_t size) {
  const std::optional<size_t> dot = FindKeyEnd(path);
  if (!dot || IsMetadataPath(path)) return {};
  const std::string_view key = path.substr(0, *dot);
  const std::string_view suffix = path.substr(*dot + 1);
  if (samples_.empty() || samples_.back().key != key)
    samples_.push_back({.key = std::string(key), .offset = member_offset_});
  TarSample& sample = samples_.back();
  for (const TarMember& member : sample.members) {
    if (std::ranges::equal(member.suffix, suffix, {}, ConvertToLower, ConvertToLower))
      return MakeError(kMalformed, "its member {:?} occurs twice in one sample", path);
  }
  sample.members.push_back({.suffix = std::string(suffix), .offset = offset_, .size = size});
  sample.size = offset_ + size - sample.offset;
  return {};
}

}  // namespace tidepool
