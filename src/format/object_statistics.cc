#include "format/object_statistics.h"

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

bool RemoveDigits(std::string_view& text) {
  const size_t size = text.size();
  while (!text.empty() && text.back() >= '0' && text.back() <= '9') text.remove_suffix(1);
  return text.size() < size;
}

bool RemoveCharacter(std::string_view& text, std::string_view choices) {
  if (text.empty() || !choices.contains(text.back())) return false;
  text.remove_suffix(1);
  return true;
}

// Ignores the case of `text`. `word` is in lower case.
bool RemoveWord(std::string_view& text, std::string_view word) {
  const auto to_lower = [](char value) {
    return value >= 'A' && value <= 'Z' ? value + 32 : value;
  };
  if (text.size() < word.size() ||
      !std::ranges::equal(text.substr(text.size() - word.size()), word, {}, to_lower)) {
    return false;
  }
  text.remove_suffix(word.size());
  return true;
}

// Removes a suffix that matches [-_.](part[-_]?)?\d+, or leaves `name` unchanged.
bool RemoveNumber(std::string_view& name) {
  std::string_view rest = name;
  if (!RemoveDigits(rest)) return false;
  std::string_view before_word = rest;
  RemoveCharacter(before_word, "-_");
  if (RemoveWord(before_word, "part") && RemoveCharacter(before_word, "-_.")) {
    rest = before_word;
  } else if (!RemoveCharacter(rest, "-_.")) {
    return false;
  }
  name = rest;
  return true;
}

// Like RemoveNumber, where "-of-" and a total may follow the number.
bool RemoveShardNumber(std::string_view& name) {
  std::string_view rest = name;
  if (!RemoveDigits(rest)) return false;
  if (!RemoveWord(rest, "-of-") || !RemoveNumber(rest)) return RemoveNumber(name);
  name = rest;
  return true;
}

void AppendVarint(uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

bool ConsumeVarint(std::string_view& input, uint64_t& value) {
  value = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return true;
  }
  return false;
}

}  // namespace

std::string_view GetKeyExtension(std::string_view key) {
  std::string_view name = key.substr(key.rfind('/') + 1);
  while (RemoveShardNumber(name)) {
  }
  return name.substr(std::min(name.rfind('.'), name.size()));
}

bool ObjectStatistics::DecodeHistogram(std::vector<SizeCount>& output) const {
  output.clear();
  uint64_t size = 0;
  for (std::string_view input = size_histogram; !input.empty();) {
    uint64_t value = 0;
    uint64_t count = 1;
    if (!ConsumeVarint(input, value) || (value % 2 == 1 && !ConsumeVarint(input, count)))
      return false;
    output.emplace_back(size += value / 2, count);
  }
  return true;
}

size_t ObjectStatistics::EstimateSize() const {
  constexpr size_t kFieldOverhead = 12;
  size_t size = (2 * kFieldOverhead) + size_histogram.size();
  for (const std::string& key : example_keys) size += kFieldOverhead + key.size();
  return size;
}

void ObjectStatisticsBuilder::AddObject(std::string_view key, uint64_t size) {
  if (sizes_.empty() || sizes_.back().size != size) sizes_.push_back({.size = size});
  ++sizes_.back().object_count;
  if (size > 0) AddExampleKey(key);
}

void ObjectStatisticsBuilder::AddSubtree(const std::optional<ObjectStatistics>& statistics) {
  std::vector<SizeCount> sizes;
  if (!is_complete_ || !statistics || !statistics->DecodeHistogram(sizes)) {
    is_complete_ = false;
    return;
  }
  sizes_.append_range(sizes);
  for (const std::string& key : statistics->example_keys) AddExampleKey(key);
}

void ObjectStatisticsBuilder::AddExampleKey(std::string_view key) {
  const std::string_view extension = GetKeyExtension(key);
  if (!is_complete_ || std::ranges::contains(extensions_, extension)) return;
  extensions_.emplace_back(extension);
  example_keys_.emplace_back(key);
  is_complete_ = extensions_.size() <= ObjectStatistics::kMaxExtensionCount;
}

std::optional<ObjectStatistics> ObjectStatisticsBuilder::Finish(size_t max_histogram_size) {
  ObjectStatisticsBuilder input = std::exchange(*this, {});
  if (!input.is_complete_) return std::nullopt;
  std::ranges::sort(input.sizes_, {}, &SizeCount::size);
  ObjectStatistics statistics{.example_keys = std::move(input.example_keys_)};
  uint64_t previous_size = 0;
  for (auto entry = input.sizes_.begin(); entry != input.sizes_.end();) {
    const uint64_t size = entry->size;
    uint64_t count = 0;
    for (; entry != input.sizes_.end() && entry->size == size; ++entry)
      count += entry->object_count;
    AppendVarint((2 * (size - previous_size)) + (count == 1 ? 0 : 1), statistics.size_histogram);
    if (count != 1) AppendVarint(count, statistics.size_histogram);
    previous_size = size;
    if (statistics.size_histogram.size() > max_histogram_size) return std::nullopt;
  }
  return statistics;
}

}  // namespace tidepool
