// A page's totals are sums over its objects, so the totals of any key range follow from one path
// down the tree for each end. The search bisects the ranges whose totals differ.
#include "client/manifest/manifest_diff.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include "client/manifest/object_listing.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// A range with at most this many objects in each manifest is listed instead of bisected.
constexpr uint64_t kMaxListedObjectCount = 256;
constexpr size_t kMinPageChangeCount = 4096;

// The totals of the objects up to and including `key`, in the old and the new manifest.
struct Boundary {
  std::string key;
  std::array<ManifestTotals, 2> totals;
};

class ManifestDiffer {
 public:
  ManifestDiffer(PageLoader loader, std::array<ManifestPagePtr, 2> roots, std::string prefix)
      : loader_(std::move(loader)), roots_(std::move(roots)), prefix_(std::move(prefix)) {}

  Task<Result<DiffPage>> FindChanges(std::string start_after) {
    Result<Boundary> lower = co_await MeasureBoundary(std::move(start_after));
    if (!lower) co_return std::unexpected(lower.error());
    const std::string last_key = std::max(lower->key, prefix_ + std::string(kMaxKeyLength, '\xff'));
    Result<Boundary> last = co_await MeasureBoundary(last_key);
    if (!last) co_return std::unexpected(last.error());

    DiffPage page;
    std::vector<Boundary> uppers = {*std::move(last)};  // In descending order.
    while (!uppers.empty() && page.changes.size() < kMinPageChangeCount) {
      Result<std::optional<Boundary>> middle = co_await CompareRange(*lower, uppers.back(), page);
      if (!middle) co_return std::unexpected(middle.error());
      if (*middle) {
        uppers.push_back(**std::move(middle));
      } else {
        lower = std::move(uppers.back());
        uppers.pop_back();
      }
    }
    if (!uppers.empty()) page.next_start_after = lower->key;
    co_return page;
  }

 private:
  // Adds the changes in (lower, upper] to `page`, or returns a boundary that splits the range.
  Task<Result<std::optional<Boundary>>> CompareRange(const Boundary& lower, const Boundary& upper,
                                                     DiffPage& page) {
    std::array<uint64_t, 2> counts{};
    std::array<uint64_t, 2> hashes{};
    for (const size_t side : {0, 1}) {
      counts[side] = upper.totals[side].object_count - lower.totals[side].object_count;
      hashes[side] = upper.totals[side].content_hash - lower.totals[side].content_hash;
    }
    if (counts[0] == counts[1] && hashes[0] == hashes[1]) co_return std::nullopt;
    const size_t larger = counts[1] > counts[0] ? 1 : 0;
    if (counts[larger] <= kMaxListedObjectCount) {
      const Status status = co_await ListChanges(lower.key, counts, page);
      co_return status.transform([] { return std::optional<Boundary>(); });
    }
    Result<std::string> key =
        co_await FindKey(roots_[larger], lower.totals[larger].object_count + (counts[larger] / 2));
    if (!key) co_return std::unexpected(key.error());
    co_return co_await MeasureBoundary(*std::move(key));
  }

  // Compares the next `counts` objects after `start_after`.
  Task<Status> ListChanges(const std::string& start_after, std::array<uint64_t, 2> counts,
                           DiffPage& page) {
    std::map<std::string, ObjectChange> changes;
    for (const size_t side : {0, 1}) {
      if (counts[side] == 0) continue;
      const ListOptions options{
          .prefix = prefix_, .start_after = start_after, .limit = counts[side]};
      const Result<ListPage> listed = co_await ListObjects(loader_, roots_[side], options);
      if (!listed) co_return std::unexpected(listed.error());
      for (const ObjectInfo& object : listed->objects) {
        ObjectChange& change = changes[object.key];
        (side == 0 ? change.old_object : change.new_object) = object;
      }
    }
    for (auto& [key, change] : changes) {
      change.key = key;
      if (change.old_object != change.new_object) page.changes.push_back(std::move(change));
    }
    co_return {};
  }

  // Keys that sort before `prefix_` count as being up to any `key`.
  Task<Result<Boundary>> MeasureBoundary(std::string key) {
    Boundary boundary{.key = std::move(key)};
    const std::string end = std::max(prefix_, boundary.key + '\0');
    for (const size_t side : {0, 1}) {
      const Result<ManifestTotals> totals = co_await SumTotalsBelow(roots_[side], end);
      if (!totals) co_return std::unexpected(totals.error());
      boundary.totals[side] = *totals;
    }
    co_return boundary;
  }

  Task<Result<ManifestTotals>> SumTotalsBelow(ManifestPagePtr page, const std::string& end) {
    ManifestTotals totals;
    while (!page->children().empty()) {
      std::span<const ChildPage> rest = page->children();
      for (; !rest.empty() && rest.front().summary.last_key < end; rest = rest.subspan(1))
        totals += rest.front().summary.totals;
      if (rest.empty() || rest.front().summary.first_key >= end) co_return totals;
      if (const Status status = co_await EnterChild(page, rest.front()); !status)
        co_return std::unexpected(status.error());
    }
    const size_t extent_count = page->FindLowerBound(end);
    for (size_t index = 0; index < extent_count; ++index)
      totals.AddExtent(page->GetKey(index), page->GetExtent(index));
    co_return totals;
  }

  // Returns the key of the object that has `object_index` objects before it.
  Task<Result<std::string>> FindKey(ManifestPagePtr page, uint64_t object_index) {
    while (!page->children().empty()) {
      std::span<const ChildPage> rest = page->children();
      for (; rest.size() > 1 && rest.front().summary.totals.object_count <= object_index;
           rest = rest.subspan(1)) {
        object_index -= rest.front().summary.totals.object_count;
      }
      if (const Status status = co_await EnterChild(page, rest.front()); !status)
        co_return std::unexpected(status.error());
    }
    for (size_t index = 0; index < page->extent_count(); ++index) {
      if (page->GetExtent(index).object_offset == 0 && object_index-- == 0)
        co_return std::string(page->GetKey(index));
    }
    co_return MakeError(ErrorCode::kMalformedData, "a manifest has fewer objects than its totals");
  }

  // Replaces `page` with its `child`.
  Task<Status> EnterChild(ManifestPagePtr& page, const ChildPage& child) {
    Result<ManifestPagePtr> loaded = co_await loader_(child.reference);
    if (!loaded) co_return std::unexpected(loaded.error());
    co_return (*loaded)->VerifySummary(child).transform([&] { page = *std::move(loaded); });
  }

  PageLoader loader_;
  std::array<ManifestPagePtr, 2> roots_;
  std::string prefix_;
};

}  // namespace

Task<Result<DiffPage>> DiffManifests(PageLoader loader, ManifestPagePtr old_root,
                                     ManifestPagePtr new_root, DiffOptions options) {
  ManifestDiffer differ(std::move(loader), {std::move(old_root), std::move(new_root)},
                        std::move(options.prefix));
  co_return co_await differ.FindChanges(std::move(options.start_after));
}

}  // namespace tidepool
