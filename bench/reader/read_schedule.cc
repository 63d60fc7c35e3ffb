#include "reader/read_schedule.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "reader/sampling.h"

namespace tidepool::bench {
namespace {

enum class SeedPurpose : uint8_t { kStreamChoice, kPermutation, kZipfDraw };

}  // namespace

ReadSchedule::ReadSchedule(const JobSpec& job, uint64_t rank, uint64_t first_step) : job_(job) {
  for (const StreamSpec& stream : job.streams) {
    StreamLayout layout{.first_ranges = {0}};
    const std::vector<uint64_t>& sizes = job.datasets[stream.dataset_index].object_sizes;
    for (uint64_t object = 0; object < sizes.size(); ++object) {
      const uint64_t size = std::max<uint64_t>(sizes[object], 1);  // An empty object has one range.
      if (size <= stream.offset_bytes) continue;
      const uint64_t last_byte = size - stream.offset_bytes - 1;
      const uint64_t range_count =
          stream.range_bytes == 0 ? 1 : (last_byte / stream.range_bytes) + 1;
      layout.objects.push_back(object);
      layout.first_ranges.push_back(layout.first_ranges.back() + range_count);
    }
    layouts_.push_back(std::move(layout));
  }

  std::vector<Incarnation> incarnations = job.earlier_incarnations;
  incarnations.push_back({.host_count = job.host_count, .first_step = first_step});
  Incarnation current{.host_count = incarnations.front().host_count};
  for (const Incarnation& next : incarnations) {
    if (next.host_count == current.host_count) continue;
    std::vector<HostCursor> hosts;
    hosts.reserve(current.host_count);
    for (uint64_t old_rank = 0; old_rank < current.host_count; ++old_rank) {
      hosts.push_back(ReplayHost(old_rank, current, next.first_step));
    }
    for (const HostCursor& host : hosts) {
      for (auto [layout, stream] : std::views::zip(layouts_, host.streams)) {
        layout.first_item += stream.item_count;
      }
    }
    current = next;
  }
  cursor_ = ReplayHost(rank, current, first_step);
}

std::vector<ScheduledRead> ReadSchedule::GenerateNextStep() { return GenerateStep(cursor_); }

ReadSchedule::HostCursor ReadSchedule::ReplayHost(uint64_t rank, Incarnation incarnation,
                                                  uint64_t end_step) const {
  HostCursor host{.rank = rank,
                  .host_count = incarnation.host_count,
                  .step = incarnation.first_step,
                  .streams = std::vector<StreamCursor>(job_.streams.size())};
  while (host.step < end_step) GenerateStep(host);
  return host;
}

std::vector<ScheduledRead> ReadSchedule::GenerateStep(HostCursor& host) const {
  std::vector<ScheduledRead> reads(job_.reads_per_step);
  for (uint64_t index = 0; index < reads.size(); ++index) {
    reads[index].stream_index = DrawStream(host, index);
    reads[index].range = AdvanceStream(host, reads[index].stream_index);
  }
  ++host.step;
  return reads;
}

size_t ReadSchedule::DrawStream(const HostCursor& host, uint64_t read_index) const {
  auto weights =
      std::ranges::to<std::vector>(std::views::transform(job_.streams, &StreamSpec::weight));
  for (const MixtureChange& change : job_.mixture_changes) {
    if (change.at_step <= host.step && !change.weights.empty()) weights = change.weights;
  }
  std::partial_sum(weights.begin(), weights.end(), weights.begin());
  const double fraction = ConvertToFraction(
      DeriveSeed(job_.seed, SeedPurpose::kStreamChoice, host.step, host.rank, read_index));
  return std::ranges::upper_bound(weights, fraction * weights.back()) - weights.begin();
}

ObjectRange ReadSchedule::AdvanceStream(HostCursor& host, size_t stream_index) const {
  const StreamSpec& stream = job_.streams[stream_index];
  const StreamLayout& layout = layouts_[stream_index];
  StreamCursor& cursor = host.streams[stream_index];
  const uint64_t item = layout.first_item + (cursor.item_count * host.host_count) + host.rank;
  const uint64_t range_count = layout.first_ranges.back();
  const auto permute = [&](uint64_t epoch, uint64_t index, uint64_t count) {
    const uint64_t seed = DeriveSeed(job_.seed, SeedPurpose::kPermutation, stream_index, epoch);
    return PermuteIndex(seed, index, count);
  };

  if (stream.order == ReadOrder::kRangeShuffle) {
    ++cursor.item_count;
    return LocateRange(stream_index, permute(item / range_count, item % range_count, range_count));
  }
  if (stream.order == ReadOrder::kZipf) {
    ++cursor.item_count;
    const uint64_t redraw_count =
        std::ranges::count_if(job_.mixture_changes, [&](const auto& change) {
          return change.redraw_zipf_ranks && change.at_step <= host.step;
        });
    const uint64_t seed = DeriveSeed(job_.seed, SeedPurpose::kZipfDraw, stream_index, item);
    const uint64_t zipf_rank = DrawZipfRank(seed, range_count, stream.zipf_exponent);
    return LocateRange(stream_index, permute(redraw_count, zipf_rank, range_count));
  }

  const uint64_t object_count = layout.objects.size();
  uint64_t position = item % object_count;
  if (stream.order == ReadOrder::kShardShuffle) {
    position = permute(item / object_count, position, object_count);
  }
  const uint64_t range_index = layout.first_ranges[position] + cursor.range_index++;
  if (range_index + 1 == layout.first_ranges[position + 1]) {
    cursor = {.item_count = cursor.item_count + 1};
  }
  return LocateRange(stream_index, range_index);
}

ObjectRange ReadSchedule::LocateRange(size_t stream_index, uint64_t range_index) const {
  const StreamSpec& stream = job_.streams[stream_index];
  const StreamLayout& layout = layouts_[stream_index];
  const auto first_range = std::ranges::upper_bound(layout.first_ranges, range_index) - 1;
  const uint64_t object = layout.objects[first_range - layout.first_ranges.begin()];
  const uint64_t offset = stream.offset_bytes + ((range_index - *first_range) * stream.range_bytes);
  const uint64_t remaining = job_.datasets[stream.dataset_index].object_sizes[object] - offset;
  return {.object_index = object,
          .offset = offset,
          .length = stream.range_bytes == 0 ? remaining : std::min(remaining, stream.range_bytes)};
}

}  // namespace tidepool::bench
