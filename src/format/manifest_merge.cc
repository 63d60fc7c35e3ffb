#include "format/manifest_merge.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <queue>
#include <ranges>
#include <utility>

#include "format/manifest_builder.h"
#include "format/manifest_cursor.h"
#include "format/path_prefetcher.h"
#include "format/range_merge.h"

namespace tidepool {
namespace {

// Pages of read-ahead for all inputs together, and for one.
constexpr size_t kTotalReadAhead = 512;
constexpr size_t kMaxInputReadAhead = 32;
// Each rewrite searches every loaded leaf, so it waits for this many newly read pages.
constexpr size_t kPagesPerRewrite = 512;
// Interleaved inputs complete a leaf each at the same time. Their ranges wait for a worker while
// the next leaves are read.
constexpr size_t kMaxPendingRangeCount = 96;
constexpr size_t kMaxRunningRangeCount = 8;
// Fewer slices are split faster than they are handed to a worker.
constexpr size_t kMinWorkerSplitSliceCount = 64;
// A commit that rewrites more extents writes compact leaves. See journal/design/manifest-merge.md.
constexpr size_t kMaxPlainExtentCount = 100'000;

// Calls `function` on a worker thread of `runtime`, or on this thread if `runtime` is null.
template <typename Function>
Task<std::invoke_result_t<Function>> RunComputation(Runtime* runtime, Function function) {
  if (runtime == nullptr) co_return function();
  co_return co_await runtime->RunBlocking(std::move(function));
}

// The extents that were read and not yet merged.
class LoadedExtents {
 public:
  void AddLeaf(size_t input, const ManifestPagePtr& leaf) {
    incomplete_.emplace(leaf->GetKey(0),
                        LeafSlice{.leaf = leaf, .input = input, .end = leaf->extent_count()});
  }

  // Declares that no unread page can conflict with the extents whose keys are less than `key`.
  void MarkCompleteBelow(std::string_view key) {
    while (!incomplete_.empty() && incomplete_.begin()->first < key) {
      auto node = incomplete_.extract(incomplete_.begin());
      LeafSlice& rest = node.mapped();
      complete_.push_back(rest.TakeBelow(key));
      if (rest.empty()) continue;
      node.key() = rest.GetFirstKey();
      incomplete_.insert(std::move(node));
    }
  }

  void MarkAllComplete() {
    complete_.append_range(std::exchange(incomplete_, {}) | std::views::values);
  }

  // Returns whether an input other than `input` has an incomplete extent up to `last_key`.
  [[nodiscard]] bool HasOtherInput(size_t input, std::string_view last_key) const {
    return std::any_of(incomplete_.begin(), incomplete_.upper_bound(last_key),
                       [&](const auto& entry) { return entry.second.input != input; });
  }

  LeafSlices TakeComplete() { return std::exchange(complete_, {}); }

 private:
  std::multimap<std::string_view, LeafSlice> incomplete_;  // By first key.
  LeafSlices complete_;
};

// Merges key ranges concurrently, and builds the manifest from them and shared leaves in order.
class MergeOutput {
 public:
  // Without a `runtime`, ranges are merged on the calling thread, into plain leaves.
  MergeOutput(Runtime* runtime, BlobUploader& uploader, MergeRules rules)
      : runtime_(runtime),
        uploader_(uploader),
        rules_(std::make_shared<const MergeRules>(std::move(rules))),
        segment_tables_(uploader),
        builder_(uploader) {}

  [[nodiscard]] const MergeRules& rules() const { return *rules_; }

  Task<Status> RewriteSlices(LeafSlices slices) {
    if (slices.empty()) co_return {};
    const auto format = std::make_shared<const LeafFormat>(co_await ChooseLeafFormat(slices));
    const bool is_small = slices.size() < kMinWorkerSplitSliceCount;
    auto split_slices = [slices = std::move(slices)] { return SplitIntoRanges(slices); };
    std::vector<LeafSlices> ranges =
        co_await RunComputation(is_small ? nullptr : runtime_, std::move(split_slices));
    for (LeafSlices& range : ranges) {
      if (Status status = co_await StoreRanges(kMaxPendingRangeCount - 1); !status)
        co_return status;
      PendingRange& pending = pending_.emplace_back();
      pending.task.Spawn(RewriteRange(std::move(range), format, pending));
    }
    co_return {};
  }

  Task<Status> ShareLeaf(ChildPage leaf) {
    if (pending_.empty()) pending_.emplace_back();
    pending_.back().following_leaves.push_back(std::move(leaf));
    return StoreRanges(kMaxPendingRangeCount);
  }

  Task<Result<MergedManifest>> Finish() {
    if (Status status = co_await StoreRanges(0); !status) co_return std::unexpected(status.error());
    const ManifestRoot root = builder_.Finish();
    co_return (co_await uploader_.Flush())
        .and_then([&] { return ManifestPage::ParseRoot(root); })
        .transform([&](const ManifestPagePtr& page) {
          return MergedManifest{.root = root, .totals = page->summary().totals};
        });
  }

 private:
  struct PendingRange {
    Result<EncodedLeaves> result;
    std::vector<ChildPage> following_leaves;
    TaskGroup task;
  };

  // Also stores the segment tables that the format links to.
  Task<LeafFormat> ChooseLeafFormat(const LeafSlices& slices) {
    for (const LeafSlice& slice : slices) rewritten_extent_count_ += slice.size();
    if (runtime_ == nullptr || rewritten_extent_count_ <= kMaxPlainExtentCount) co_return {};
    auto find_segments = [slices] { return FindRepeatedSegments(slices); };
    const auto segments = co_await runtime_->RunBlocking(std::move(find_segments));
    co_return LeafFormat{.compression = LeafCompression::kZstandard,
                         .linked_segments = segment_tables_.StoreSegments(segments)};
  }

  Task<> RewriteRange(LeafSlices slices, std::shared_ptr<const LeafFormat> format,
                      PendingRange& range) {
    // The worker also frees the leaves.
    auto merge_range = [slices = std::move(slices), rules = rules_,
                        format = std::move(format)] mutable {
      return MergeRange(std::exchange(slices, {}), *rules, *format);
    };
    const Permit permit = co_await running_ranges_.Acquire();
    range.result = co_await RunComputation(runtime_, std::move(merge_range));
  }

  // Stores the finished ranges at the front, and waits until at most `max_count` are pending.
  Task<Status> StoreRanges(size_t max_count) {
    while (pending_.size() > max_count || (!pending_.empty() && pending_.front().task.empty())) {
      PendingRange& range = pending_.front();
      co_await range.task.Join();
      if (!range.result) co_return std::unexpected(range.result.error());
      if (Status status = co_await uploader_.WaitForCapacity(); !status) co_return status;
      builder_.AddEncodedLeaves(*std::move(range.result));
      for (ChildPage& leaf : range.following_leaves) builder_.AddStoredLeaf(std::move(leaf));
      pending_.pop_front();
    }
    co_return co_await uploader_.WaitForCapacity();
  }

  Runtime* runtime_;
  BlobUploader& uploader_;
  std::shared_ptr<const MergeRules> rules_;  // Workers may outlive a cancelled merge.
  size_t rewritten_extent_count_ = 0;
  SegmentTableWriter segment_tables_;
  ManifestBuilder builder_;
  Semaphore running_ranges_{kMaxRunningRangeCount};
  std::deque<PendingRange> pending_;
};

// Visits the pages of all inputs in the order of their first keys, and shares or reads each. It
// does no work per extent.
class ManifestMerger {
 public:
  ManifestMerger(PageLoader loader, MergeOutput& output)
      : prefetcher_(std::move(loader)), output_(output) {}

  // With `has_base`, the last of `inputs` is a version, and the others are changes to it.
  Task<Result<MergedManifest>> Merge(std::vector<ManifestRoot> inputs, bool has_base) {
    Status status = OpenCursors(std::exchange(inputs, {}), has_base);
    while (status && !heads_.empty()) {
      prefetcher_.AdvanceTo(heads_.top().first);
      const size_t input = PopHead();
      Task<Status> visit_page = CanShare(input) ? ShareLeaf(input) : ReadPage(input);
      status = co_await visit_page;
      PushHead(input);
    }
    loaded_.MarkAllComplete();
    if (status) status = co_await output_.RewriteSlices(loaded_.TakeComplete());
    if (!status) co_return std::unexpected(status.error());
    co_return co_await output_.Finish();
  }

 private:
  // The first key of an input's next unread page, and the input's index.
  using Head = std::pair<std::string_view, size_t>;

  Status OpenCursors(const std::vector<ManifestRoot>& inputs, bool has_base) {
    const size_t read_ahead =
        std::clamp<size_t>(kTotalReadAhead / (inputs.size() + 1), 1, kMaxInputReadAhead);
    std::vector<ManifestPagePtr> fragment_roots;
    for (const ManifestRoot& input : inputs) {
      Result<ManifestPagePtr> root = ManifestPage::ParseRoot(input);
      if (!root) return std::unexpected(root.error());
      if (has_base && &input == &inputs.back()) {
        prefetcher_.AddManifest(*root);
        cursors_.emplace_back(prefetcher_.manifest_loader(), *root, read_ahead);
      } else {
        fragment_roots.push_back(*root);
        cursors_.emplace_back(prefetcher_.fragment_loader(), *root, read_ahead);
      }
      PushHead(cursors_.size() - 1);
    }
    for (const ManifestPagePtr& root : fragment_roots) prefetcher_.AddFragmentPage(root);
    PrefetchFirstPages();
    return {};
  }

  // Without this, thousands of overlapping inputs would cost one round trip each, in sequence.
  void PrefetchFirstPages() {
    const auto all_heads = heads_;
    while (!heads_.empty()) {
      ManifestCursor& cursor = cursors_[PopHead()];
      if (!IsSharingCandidate(cursor.PeekPage()->summary)) cursor.PrefetchPage();
    }
    heads_ = all_heads;
  }

  // Ignores the loaded extents. `heads_` must hold only the other inputs.
  [[nodiscard]] bool IsSharingCandidate(const PageSummary& page) const {
    return page.height == 0 && (output_.rules().keep_removals || page.totals.removal_count == 0) &&
           (heads_.empty() || page.last_key < heads_.top().first);
  }

  bool CanShare(size_t input) {
    const PageSummary& page = cursors_[input].PeekPage()->summary;
    if (!IsSharingCandidate(page)) return false;
    loaded_.MarkCompleteBelow(page.first_key);
    return !loaded_.HasOtherInput(input, page.last_key);
  }

  Task<Status> ShareLeaf(size_t input) {
    const ChildPage& leaf = *cursors_[input].PeekPage();
    // This includes the first key, whose earlier extents may be in this input's loaded leaves.
    Status status = co_await RewriteBelow(leaf.summary.first_key + '\0');
    if (status) status = co_await output_.ShareLeaf(leaf);
    cursors_[input].SkipPage();
    co_return status;
  }

  Task<Status> ReadPage(size_t input) {
    if (++read_count_ % kPagesPerRewrite == 0) {
      if (Status status = co_await RewriteBelow(cursors_[input].GetKey()); !status)
        co_return status;
    }
    co_return co_await cursors_[input].EnterPage();
  }

  Task<Status> RewriteBelow(std::string_view key) {
    loaded_.MarkCompleteBelow(key);
    return output_.RewriteSlices(loaded_.TakeComplete());
  }

  // Also moves a leaf that the input's cursor has entered to `loaded_`.
  void PushHead(size_t input) {
    ManifestCursor& cursor = cursors_[input];
    if (cursor.leaf()) loaded_.AddLeaf(input, cursor.leaf());
    cursor.SkipLeaf();
    if (!cursor.IsAtEnd()) heads_.emplace(cursor.GetKey(), input);
  }

  size_t PopHead() {
    const size_t input = heads_.top().second;
    heads_.pop();
    return input;
  }

  PathPrefetcher prefetcher_;
  MergeOutput& output_;
  std::vector<ManifestCursor> cursors_;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads_;
  LoadedExtents loaded_;
  size_t read_count_ = 0;
};

}  // namespace

Task<Result<MergedManifest>> MergeFragments(Runtime& runtime, PageLoader loader,
                                            BlobUploader& uploader,
                                            std::vector<WriterFragment> fragments,
                                            std::optional<ManifestRoot> base) {
  MergeRules rules;
  std::vector<ManifestRoot> inputs;
  for (WriterFragment& fragment : fragments) {
    rules.exclusive_writers.push_back(std::move(fragment.writer));
    inputs.push_back(std::move(fragment.root));
  }
  if (base) inputs.push_back(*base);
  MergeOutput output(&runtime, uploader, std::move(rules));
  ManifestMerger merger(std::move(loader), output);
  co_return co_await merger.Merge(std::move(inputs), base.has_value());
}

Task<Result<MergedManifest>> MergeRuns(PageLoader loader, BlobUploader& uploader,
                                       std::vector<ManifestRoot> runs) {
  std::ranges::reverse(runs);
  MergeOutput output(nullptr, uploader, {.keep_removals = true});
  ManifestMerger merger(std::move(loader), output);
  co_return co_await merger.Merge(std::move(runs), /*has_base=*/false);
}

}  // namespace tidepool
