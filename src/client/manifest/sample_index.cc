#include "client/manifest/sample_index.h"

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

std::unexpected<Error> MakeContradictionError() {
  return MakeError(ErrorCode::kMalformedData,
                   "a manifest page contradicts the totals or statistics in its parent");
}

}  // namespace

uint64_t SampleLayout::CountSamples(uint64_t object_size) const {
  const bool has_window = object_size >= header_size + window_size;
  switch (kind) {
    case Kind::kWindows:
      return has_window ? ((object_size - header_size - window_size) / stride) + 1 : 0;
    case Kind::kAllObjects:
      return 1;
    case Kind::kShortObjects:
      return object_size > 0 && !has_window ? 1 : 0;
    case Kind::kInvalidObjects:
      return object_size < header_size || ((object_size - header_size) & (element_size - 1)) != 0
                 ? 1
                 : 0;
  }
  std::unreachable();
}

SampleLookup::SampleLookup(const SampleIndex& index, const ManifestPagePtr& root, SampleSpan span)
    : index_(index), root_(root), span_(span) {}

Result<bool> SampleLookup::Advance(const PageFinder& find_page, std::vector<SampleRange>& output) {
  while (span_.begin < span_.end) {
    if (child_ != nullptr) {
      ManifestPagePtr page = find_page(child_->reference);
      if (!page) return false;
      // Falling heights end the descent even in a malformed manifest.
      if (page->summary().height != child_->summary.height ||
          page->summary().totals != child_->summary.totals) {
        return MakeContradictionError();
      }
      child_ = nullptr;
      page_ = std::move(page);
    }
    if (!page_) StartDescent();
    const Status status = page_->children().empty() ? AppendLeafRanges(output) : SelectChild();
    if (!status) return std::unexpected(status.error());
  }
  return true;
}

Task<Status> SampleLookup::Finish(const PageLoader& loader, std::vector<SampleRange>& output) {
  ManifestPagePtr loaded;
  const PageFinder take_loaded = [&](const PageReference&) { return std::move(loaded); };
  while (true) {
    const Result<bool> is_finished = Advance(take_loaded, output);
    if (!is_finished || *is_finished) co_return is_finished.transform([](bool) {});
    Result<ManifestPagePtr> page = co_await loader(child_->reference);
    if (!page) co_return std::unexpected(page.error());
    if (Status status = (*page)->VerifySummary(*child_); !status) co_return status;
    loaded = *std::move(page);
  }
}

void SampleLookup::StartDescent() {
  const auto next =
      std::ranges::upper_bound(index_.runs, span_.begin, {}, &SampleRun::first_sample);
  const SampleRun& run = *std::prev(next);
  run_end_ = next == index_.runs.end() ? index_.sample_count : next->first_sample;
  is_run_uniform_ = run.samples_per_object > 0;
  page_ = root_;
  skipped_object_count_ = run.first_object;
  skipped_sample_count_ = span_.begin - run.first_sample;
  if (!is_run_uniform_) return;
  skipped_object_count_ += skipped_sample_count_ / run.samples_per_object;
  skipped_sample_count_ %= run.samples_per_object;
}

Status SampleLookup::SelectChild() {
  thread_local std::vector<SizeCount> histogram;
  for (const ChildPage& child : page_->children()) {
    if (child.summary.totals.object_count <= skipped_object_count_) {
      skipped_object_count_ -= child.summary.totals.object_count;
      continue;
    }
    if (!is_run_uniform_ && skipped_object_count_ == 0 && child.statistics) {
      if (!child.statistics->DecodeHistogram(histogram)) break;
      uint64_t sample_count = 0;
      for (const auto [size, count] : histogram)
        sample_count += count * index_.layout.CountSamples(size);
      if (sample_count <= skipped_sample_count_) {
        skipped_sample_count_ -= sample_count;
        continue;
      }
    }
    child_ = &child;
    return {};
  }
  return MakeContradictionError();
}

Status SampleLookup::AppendLeafRanges(std::vector<SampleRange>& output) {
  const ManifestPagePtr leaf = std::move(page_);
  const SampleLayout& layout = index_.layout;
  const uint64_t initial_begin = span_.begin;
  const uint64_t end = std::min(span_.end, run_end_);
  for (size_t index = leaf->FindObject(skipped_object_count_);
       index < leaf->extent_count() && span_.begin < end; ++index) {
    const Extent extent = leaf->GetExtent(index);
    if (extent.object_offset != 0) continue;
    const uint64_t object_sample_count = layout.CountSamples(extent.object_size);
    if (object_sample_count <= skipped_sample_count_) {
      if (is_run_uniform_) return MakeContradictionError();
      skipped_sample_count_ -= object_sample_count;
      continue;
    }
    const uint64_t first = std::exchange(skipped_sample_count_, 0);
    const uint64_t count = std::min(object_sample_count - first, end - span_.begin);
    SampleRange& range =
        output.emplace_back(std::string(leaf->GetKey(index)), 0, extent.object_size);
    if (layout.kind == SampleLayout::Kind::kWindows) {
      range.offset = layout.header_size + (first * layout.stride);
      range.length = ((count - 1) * layout.stride) + layout.window_size;
    }
    span_.begin += count;
  }
  if (span_.begin == initial_begin) return MakeContradictionError();
  return {};
}

}  // namespace tidepool
