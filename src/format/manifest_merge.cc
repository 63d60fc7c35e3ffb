#include "format/manifest_merge.h"

#include <algorithm>
#include <functional>
#include <queue>
#include <ranges>
#include <utility>

#include "format/manifest_builder.h"
#include "format/manifest_cursor.h"

namespace tidepool {
namespace {

// Pages of read-ahead for all inputs together, and for one.
constexpr size_t kTotalReadAhead = 512;
constexpr size_t kMaxInputReadAhead = 32;
constexpr size_t kStepsPerYield = 1024;

// A k-way merge in which the input with the lowest index provides each key.
class ManifestMerger {
 public:
  struct Options {
    // The first `exclusive_count` inputs must not share a key.
    size_t exclusive_count = 0;
    bool keep_removals = false;
    Clock* clock = nullptr;  // If set, the merge yields periodically.
  };

  ManifestMerger(PageLoader loader, BlobUploader& uploader, std::vector<WriterFragment> inputs,
                 Options options)
      : loader_(std::move(loader)),
        uploader_(uploader),
        inputs_(std::move(inputs)),
        options_(options),
        builder_(uploader) {}

  Task<Result<MergedManifest>> Merge() {
    Status status = OpenCursors();
    if (status) status = co_await MergeCursors();
    if (!status) co_return std::unexpected(status.error());
    const ManifestRoot root = builder_.Finish();
    status = co_await uploader_.Flush();
    if (!status) co_return std::unexpected(status.error());
    co_return ManifestPage::ParseRoot(root).transform([&](const ManifestPagePtr& page) {
      return MergedManifest{.root = root, .totals = page->summary().totals};
    });
  }

 private:
  // The next key of an input, and the input's index.
  using Head = std::pair<std::string_view, size_t>;

  Status OpenCursors() {
    const size_t read_ahead =
        std::clamp<size_t>(kTotalReadAhead / (inputs_.size() + 1), 1, kMaxInputReadAhead);
    for (WriterFragment& input : inputs_) {
      Result<ManifestPagePtr> root = ManifestPage::ParseRoot(std::exchange(input.root, {}));
      if (!root) return std::unexpected(root.error());
      cursors_.emplace_back(loader_, *std::move(root), read_ahead);
      PushHead(cursors_.size() - 1);
    }
    PrefetchFirstPages();
    return {};
  }

  // Without this, thousands of overlapping inputs would cost one round trip each, in sequence.
  void PrefetchFirstPages() {
    const auto all_heads = heads_;
    while (!heads_.empty()) {
      const size_t input = PopHead();
      const ChildPage* page = cursors_[input].PeekPage();
      if (page != nullptr && !CanShare(input, page->summary)) cursors_[input].PrefetchPage();
    }
    heads_ = all_heads;
  }

  Task<Status> MergeCursors() {
    Status status;
    for (size_t step = 1; status && !heads_.empty(); ++step) {
      if (options_.clock != nullptr && step % kStepsPerYield == 0)
        co_await options_.clock->Sleep(0s);
      const size_t input = PopHead();
      ManifestCursor& cursor = cursors_[input];
      if (const ChildPage* page = cursor.PeekPage(); page == nullptr) {
        status = MergeExtent(input, cursor.GetKey(), cursor.GetExtent());
        cursor.SkipExtent();
      } else if (CanShare(input, page->summary)) {
        builder_.AddLeaf(*page);
        cursor.SkipPage();
      } else {
        status = co_await cursor.EnterPage();
      }
      PushHead(input);
      if (status && !uploader_.HasCapacity()) status = co_await uploader_.WaitForCapacity();
    }
    co_return status;
  }

  Status MergeExtent(size_t input, std::string_view key, const Extent& extent) {
    if (!IsShadowed(input, key)) {
      last_key_ = key;
      last_input_ = input;
      is_last_removal_ = extent.is_removal;
      if (!extent.is_removal || options_.keep_removals) builder_.AddExtent(key, extent);
    } else if (input < options_.exclusive_count && !(extent.is_removal && is_last_removal_)) {
      return MakeError(ErrorCode::kAlreadyExists, "writers {:?} and {:?} both wrote key {:?}",
                       inputs_[last_input_].writer, inputs_[input].writer, key);
    }
    return {};
  }

  [[nodiscard]] bool IsShadowed(size_t input, std::string_view key) const {
    return input != last_input_ && key == last_key_;
  }

  // `heads_` must hold only the other inputs.
  [[nodiscard]] bool CanShare(size_t input, const PageSummary& page) const {
    return page.height == 0 && (options_.keep_removals || page.totals.removal_count == 0) &&
           !IsShadowed(input, page.first_key) &&
           (heads_.empty() || page.last_key < heads_.top().first);
  }

  void PushHead(size_t input) {
    if (!cursors_[input].IsAtEnd()) heads_.emplace(cursors_[input].GetKey(), input);
  }

  size_t PopHead() {
    const size_t input = heads_.top().second;
    heads_.pop();
    return input;
  }

  PageLoader loader_;
  BlobUploader& uploader_;
  std::vector<WriterFragment> inputs_;
  Options options_;
  ManifestBuilder builder_;
  std::vector<ManifestCursor> cursors_;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads_;
  std::string last_key_;
  size_t last_input_ = 0;
  bool is_last_removal_ = false;
};

}  // namespace

Task<Result<MergedManifest>> MergeFragments(Clock& clock, PageLoader loader, BlobUploader& uploader,
                                            std::vector<WriterFragment> fragments,
                                            std::optional<ManifestRoot> base) {
  const size_t fragment_count = fragments.size();
  if (base) fragments.push_back({.root = *std::move(base)});
  ManifestMerger merger(std::move(loader), uploader, std::move(fragments),
                        {.exclusive_count = fragment_count, .clock = &clock});
  co_return co_await merger.Merge();
}

Task<Result<MergedManifest>> MergeRuns(PageLoader loader, BlobUploader& uploader,
                                       std::vector<ManifestRoot> runs) {
  std::vector<WriterFragment> inputs;
  for (ManifestRoot& run : runs | std::views::reverse) inputs.push_back({.root = std::move(run)});
  ManifestMerger merger(std::move(loader), uploader, std::move(inputs), {.keep_removals = true});
  co_return co_await merger.Merge();
}

}  // namespace tidepool
