// Numbers the samples in a selection of objects, and maps those numbers to byte ranges. An index
// holds no keys: a lookup descends the manifest by the object counts of its pages.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/manifest_page.h"

namespace tidepool {

// Which samples an object has, as a function of its size.
struct SampleLayout {
  enum class Kind : uint8_t {
    kWindows,
    // Each object of these kinds is one sample.
    kAllObjects,
    kShortObjects,    // Not empty, and too short for a window.
    kInvalidObjects,  // Not a header followed by whole elements.
  };

  Kind kind = Kind::kAllObjects;
  // In bytes. The last three are positive, and `element_size` is a power of two.
  uint64_t header_size = 0;
  uint64_t window_size = 1;
  uint64_t stride = 1;
  uint64_t element_size = 1;

  [[nodiscard]] uint64_t CountSamples(uint64_t object_size) const;
};

// The samples of consecutive objects. A run ends where the next one starts.
struct SampleRun {
  uint64_t first_sample = 0;
  uint64_t first_object = 0;  // Counts all objects of the version.
  // If 0, the objects differ. They are then in one leaf, or below children of one page that all
  // have statistics.
  uint64_t samples_per_object = 0;
};

struct SampleIndex {
  SampleLayout layout;
  uint64_t sample_count = 0;
  std::vector<SampleRun> runs;
};

// The consecutive samples [begin, end).
struct SampleSpan {
  uint64_t begin = 0;
  uint64_t end = 0;
};

struct SampleRange {
  std::string key;
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const SampleRange&) const = default;
};

// Returns the page if that needs no I/O, and otherwise null.
using PageFinder = std::function<ManifestPagePtr(const PageReference&)>;

// Finds one range for each object that has samples of a span. It can start on any thread, and
// finish on the event loop if it lacks a page. `index` and `root` must outlive it.
class SampleLookup {
 public:
  // `span` must be within the index.
  SampleLookup(const SampleIndex& index, const ManifestPagePtr& root, SampleSpan span);

  // Appends ranges to `output` until it lacks a page. Returns whether the span is finished.
  Result<bool> Advance(const PageFinder& find_page, std::vector<SampleRange>& output);
  // Appends the remaining ranges.
  Task<Status> Finish(const PageLoader& loader, std::vector<SampleRange>& output);

 private:
  void StartDescent();
  Status SelectChild();
  Status AppendLeafRanges(std::vector<SampleRange>& output);

  const SampleIndex& index_;
  const ManifestPagePtr& root_;
  SampleSpan span_;                   // The remaining samples.
  ManifestPagePtr page_;              // Null between descents.
  const ChildPage* child_ = nullptr;  // The child of `page_` to descend into.
  uint64_t run_end_ = 0;
  bool is_run_uniform_ = false;
  // The first sample of `span_` follows so many objects of `page_`, and then so many samples.
  uint64_t skipped_object_count_ = 0;
  uint64_t skipped_sample_count_ = 0;
};

}  // namespace tidepool
