#pragma once

#include <string>

#include "base/time.h"
#include "tidepool/version.h"

namespace tidepool {

// Draws the progress of long work on standard error if that is a terminal, and erases it on
// destruction. Until the first update it shows only the label. Not thread-safe.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label);
  ProgressBar(ProgressBar&&) = delete;
  ~ProgressBar();

  // Cheap enough to call for every object.
  void Update(const Progress& progress);

  // Returns a callback that calls Update() and must not outlive this object.
  ProgressCallback GetCallback() {
    return [this](const Progress& progress) { Update(progress); };
  }

 private:
  std::string label_;
  TimePoint start_time_ = TimePoint::clock::now();
  TimePoint next_draw_time_;
  bool is_visible_;
};

}  // namespace tidepool
