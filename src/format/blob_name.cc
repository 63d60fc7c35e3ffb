#include "format/blob_name.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"

namespace tidepool {
namespace {

// S3 serves 5,500 reads a second from each. A lower count would hide existing blobs of open drafts.
constexpr uint64_t kShardCount = 64;

std::string FormatShard(uint64_t index) { return std::format("{:02x}/", index); }

// Returns the offset that follows "datasets/DATASET/".
size_t FindDatasetPrefixEnd(std::string_view key) {
  return key.find('/', kDatasetsPrefix.size()) + 1;
}

}  // namespace

std::vector<std::string> GetAttemptPrefixes(std::string_view dataset, std::string_view attempt) {
  const std::string dataset_prefix = GetDatasetPrefix(dataset);
  std::vector<std::string> prefixes = {std::format("{}{}/", dataset_prefix, attempt)};
  for (uint64_t index = 0; index < kShardCount; ++index) {
    prefixes.push_back(std::format("{}{}{}/", dataset_prefix, FormatShard(index), attempt));
  }
  std::ranges::sort(prefixes);
  return prefixes;
}

std::string_view GetBlobAttempt(std::string_view key) {
  key.remove_prefix(FindDatasetPrefixEnd(key));
  if (key.find('/') == 2) key.remove_prefix(3);
  return key.substr(0, key.find('/'));
}

bool IsBlobName(std::string_view key) {
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  const std::string_view attempt = GetBlobAttempt(key);
  const std::string_view name = key.substr(key.rfind('/') + 1);
  return attempt.size() == 32 && attempt.find_first_not_of(kHexDigits) == std::string_view::npos &&
         name.find_first_not_of(kHexDigits) == 16 && name[16] == '-' &&
         name.find_first_of("0123456789", 17) == 17;
}

uint32_t ComputeBlobOwnerId(std::string_view certificate_name) {
  if (certificate_name.empty()) return 0;
  return std::max(1U, static_cast<uint32_t>(ComputeHash64(AsBytes(certificate_name))));
}

bool HasOtherBlobOwner(std::string_view key, std::string_view certificate_name) {
  const std::string_view name = key.substr(key.rfind('/') + 1);
  const std::string_view suffix = name.substr(name.find('-') + 1);
  return suffix.contains('-') &&
         !suffix.starts_with(std::format("{}-", ComputeBlobOwnerId(certificate_name)));
}

std::string GenerateBlobPrefix(std::string_view dataset, std::string_view attempt, Random& random,
                               uint32_t owner_id) {
  std::string prefix = std::format("{}{}/{:016x}-", GetDatasetPrefix(dataset), attempt, random());
  if (owner_id != 0) prefix += std::format("{}-", owner_id);
  return prefix;
}

std::string FormatBlobName(std::string prefix, uint64_t sequence) {
  std::string name = std::move(prefix) + std::to_string(sequence);
  if (name.starts_with(kDatasetsPrefix)) {
    name.insert(FindDatasetPrefixEnd(name),
                FormatShard(ComputeHash64(AsBytes(name)) % kShardCount));
  }
  return name;
}

}  // namespace tidepool
