#include "cli/progress_bar.h"

#include <unistd.h>

#include <algorithm>
#include <format>
#include <iostream>

#include "base/units.h"

namespace tidepool {
namespace {

constexpr Duration kDrawInterval = 200ms;
constexpr size_t kBarWidth = 16;

constexpr std::string_view kEraseLine = "\r\x1b[K";
// A line that wrapped in a narrow terminal could not be erased.
constexpr std::string_view kDisableWrapping = "\x1b[?7l";
constexpr std::string_view kEnableWrapping = "\x1b[?7h";

}  // namespace

ProgressBar::ProgressBar(std::string label)
    : label_(std::move(label)), is_visible_(isatty(STDERR_FILENO) != 0) {
  if (is_visible_) std::cerr << kEraseLine << label_ << "...";
}

ProgressBar::~ProgressBar() {
  if (is_visible_) std::cerr << kEraseLine;
}

void ProgressBar::Update(const Progress& progress) {
  const TimePoint now = TimePoint::clock::now();
  if (!is_visible_ || now < next_draw_time_) return;
  next_draw_time_ = now + kDrawInterval;

  const uint64_t total_bytes = std::max(progress.total_byte_count, progress.byte_count);
  const double fraction = total_bytes == 0 ? 0 : 1.0 * progress.byte_count / total_bytes;
  const double rate = progress.byte_count / ToSeconds(now - start_time_);
  std::string line =
      std::format("{} [{:{}}] {:3.0f}% of {}, {}", label_,
                  std::string(static_cast<size_t>(fraction * kBarWidth), '='), kBarWidth,
                  100 * fraction, FormatSize(total_bytes), FormatRate(rate));
  if (fraction >= 0.001) {
    line += ", ETA " + FormatDuration(FromSeconds((total_bytes - progress.byte_count) / rate));
  }
  std::cerr << std::format("{}{}{}, {}/{} objects{}", kEraseLine, kDisableWrapping, line,
                           progress.object_count, progress.total_object_count, kEnableWrapping);
}

}  // namespace tidepool
