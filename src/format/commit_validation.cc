#include "format/commit_validation.h"

#include <deque>
#include <map>
#include <utility>

#include "format/leaf_encoder.h"
#include "format/manifest_cursor.h"
#include "format/path_prefetcher.h"

namespace tidepool {
namespace {

constexpr size_t kReadAhead = 16;
constexpr size_t kMaxCachedPageCount = 256;

// Returns the totals of the objects that match `pattern`, and moves `cursor` past them.
Task<Result<ManifestTotals>> SumMatches(ManifestCursor& cursor, std::string_view pattern) {
  const bool is_key = pattern.ends_with(kKeyTerminator);
  if (is_key) pattern.remove_suffix(1);
  const auto is_match = [&](std::string_view key) {
    return is_key ? key == pattern : key.starts_with(pattern);
  };
  ManifestTotals totals;
  Status status = co_await cursor.SkipKeysBelow(pattern);
  while (status && !cursor.IsAtEnd() && is_match(cursor.GetKey())) {
    if (cursor.leaf()) {
      totals.AddExtent(cursor.GetKey(), cursor.GetExtent());
      cursor.SkipExtent();
    } else if (const PageSummary& page = cursor.PeekPage()->summary; is_match(page.last_key)) {
      totals += page.totals;
      cursor.SkipPage();
    } else {
      status = co_await cursor.EnterPage();
    }
  }
  co_return status.transform([&] { return totals; });
}

class CommitValidator {
 public:
  CommitValidator(PageLoader loader, const CommitInputs& inputs)
      : prefetcher_(std::move(loader)), inputs_(inputs) {}

  Task<Status> Validate() {
    Status status = ParseRoot(inputs_.expected, expected_);
    if (status) status = ParseRoot(inputs_.newest, newest_);
    if (status) status = ParseRoot(inputs_.parent.value_or(""), parent_);
    if (status) status = ParseRoot(inputs_.merged, merged_);
    for (const std::string& pattern : inputs_.unchanged_patterns) {
      if (!status || inputs_.expected == inputs_.newest) break;
      ManifestCursor expected(loader_, expected_, 0);
      ManifestCursor newest(loader_, newest_, 0);
      status = co_await CheckUnchanged(expected, co_await SumMatches(newest, pattern), pattern);
    }
    if (status && inputs_.parent) status = co_await CheckFragments();
    co_return status;
  }

 private:
  static Status ParseRoot(const ManifestRoot& root, ManifestPagePtr& page) {
    return ManifestPage::ParseRoot(root.empty() ? LeafEncoder::EncodeEmptyRoot() : root)
        .transform([&](ManifestPagePtr parsed) { page = std::move(parsed); });
  }

  static Task<Status> CheckUnchanged(ManifestCursor& cursor, Result<ManifestTotals> newest,
                                     std::string_view pattern) {
    if (!newest) co_return std::unexpected(newest.error());
    const Result<ManifestTotals> expected = co_await SumMatches(cursor, pattern);
    if (!expected || *expected == *newest) co_return DiscardValue(expected);
    const std::string subject =
        pattern.ends_with(kKeyTerminator)
            ? std::format("key {:?}", pattern.substr(0, pattern.size() - 1))
            : (pattern.empty() ? "the dataset" : std::format("prefix {:?}", pattern));
    co_return MakeError(ErrorCode::kConflict,
                        "{} has changed since the draft began; repeat the operation", subject);
  }

  // Visits the keys of all fragments in ascending order, so that it reads each page once.
  Task<Status> CheckFragments() {
    const bool checks_expected = inputs_.is_rebased && inputs_.expected != inputs_.newest;
    if (checks_expected) prefetcher_.AddManifest(expected_);
    prefetcher_.AddManifest(parent_);
    prefetcher_.AddManifest(merged_, /*includes_directories=*/true);
    std::deque<ManifestCursor> cursors;
    std::multimap<std::string, ManifestCursor*> heads;
    for (const WriterFragment& fragment : inputs_.fragments) {
      ManifestPagePtr root;
      if (Status status = ParseRoot(fragment.root, root); !status) co_return status;
      prefetcher_.AddFragmentPage(root);
      ManifestCursor& cursor = cursors.emplace_back(prefetcher_.fragment_loader(), root,
                                                    1 + (kReadAhead / inputs_.fragments.size()));
      if (cursor.PeekPage() != nullptr) cursor.PrefetchPage();
      if (!cursor.IsAtEnd()) heads.emplace(cursor.GetKey(), &cursor);
    }
    ManifestCursor expected(loader_, expected_, kReadAhead);
    ManifestCursor parent(loader_, parent_, kReadAhead);
    ManifestCursor merged(loader_, merged_, kReadAhead);
    for (std::string pattern; !heads.empty();) {
      auto head = heads.extract(heads.begin());
      const std::string key = std::move(head.key());
      prefetcher_.AdvanceTo(key);
      const bool is_repeated = pattern == key + kKeyTerminator;  // Two writers may remove one key.
      pattern = key + kKeyTerminator;
      const Result<ManifestTotals> change = co_await SumMatches(*head.mapped(), pattern);
      if (!change) co_return std::unexpected(change.error());
      if (!head.mapped()->IsAtEnd()) {
        head.key() = head.mapped()->GetKey();
        heads.insert(std::move(head));
      }
      if (is_repeated) continue;
      const Result<ManifestTotals> replaced = co_await SumMatches(parent, pattern);
      if (!replaced) co_return std::unexpected(replaced.error());
      if (replaced->object_count > 0 && !inputs_.allows_overwrite)
        co_return MakeError(ErrorCode::kAlreadyExists, "key {:?} already exists", key);
      ReportReplacement(key, *replaced, *change);
      Status status;
      if (checks_expected) status = co_await CheckUnchanged(expected, replaced, pattern);
      if (status && change->object_count > replaced->object_count)
        status = co_await CheckPathIsFree(merged, key);
      if (!status) co_return status;
    }
    co_return {};
  }

  void ReportReplacement(const std::string& key, const ManifestTotals& replaced,
                         const ManifestTotals& change) const {
    if (inputs_.on_replacement && replaced.object_count > 0 && change != replaced)
      inputs_.on_replacement(key, change.object_count == 0);
  }

  // `key` must exceed that of the previous call.
  Task<Status> CheckPathIsFree(ManifestCursor& merged, const std::string& key) {
    Status status = co_await merged.SkipKeysBelow(key + kKeyTerminator);
    if (status && !merged.IsAtEnd() && merged.GetKey().starts_with(key))
      status = co_await CheckAbsent(key + '/', key);
    for (size_t slash = key.find('/'); status && slash != std::string::npos;
         slash = key.find('/', slash + 1)) {
      if (!checked_key_.starts_with(std::string_view(key).substr(0, slash + 1)))
        status = co_await CheckAbsent(key.substr(0, slash) + kKeyTerminator, key);
    }
    checked_key_ = key;
    co_return status;
  }

  Task<Status> CheckAbsent(std::string pattern, const std::string& key) {
    ManifestCursor cursor(loader_, merged_, 0);
    const Result<ManifestTotals> totals = co_await SumMatches(cursor, pattern);
    if (!totals || totals->object_count == 0) co_return DiscardValue(totals);
    pattern.pop_back();
    co_return MakeError(
        ErrorCode::kConflict,
        "key {:?} would use the name {:?} as a file and as a directory; remove the other "
        "objects first",
        key, pattern);
  }

  Task<Result<ManifestPagePtr>> LoadCachedPage(PageReference reference) {
    if (const auto found = pages_.find(reference.digest); found != pages_.end())
      co_return found->second;
    Result<ManifestPagePtr> page = co_await prefetcher_.manifest_loader()(reference);
    if (pages_.size() >= kMaxCachedPageCount) pages_.clear();
    if (page) pages_.emplace(reference.digest, *page);
    co_return page;
  }

  PathPrefetcher prefetcher_;
  PageLoader loader_ = std::bind_front(&CommitValidator::LoadCachedPage, this);
  const CommitInputs& inputs_;
  std::map<Sha256Digest, ManifestPagePtr> pages_;
  ManifestPagePtr expected_, newest_, parent_, merged_;
  std::string checked_key_;  // None of its directories is a file.
};

}  // namespace

Task<Status> ValidateCommit(PageLoader loader, CommitInputs inputs) {
  CommitValidator validator(std::move(loader), inputs);
  co_return co_await validator.Validate();
}

Task<Result<bool>> HasChangesOfCommit(PageLoader loader, ManifestRoot root, CommitInputs inputs) {
  const Result<ManifestPagePtr> page = ManifestPage::ParseRoot(root);
  if (!page) co_return std::unexpected(page.error());
  if (!inputs.parent) {
    co_return ManifestPage::ParseRoot(inputs.merged).transform([&](const ManifestPagePtr& merged) {
      return merged->summary().totals == (*page)->summary().totals;
    });
  }
  for (const WriterFragment& fragment : inputs.fragments) {
    const Result<ManifestPagePtr> fragment_page = ManifestPage::ParseRoot(fragment.root);
    if (!fragment_page) co_return std::unexpected(fragment_page.error());
    ManifestCursor changes(loader, *fragment_page, kReadAhead);
    ManifestCursor objects(loader, *page, kReadAhead);
    while (!changes.IsAtEnd()) {
      const std::string pattern = std::string(changes.GetKey()) + kKeyTerminator;
      const Result<ManifestTotals> change = co_await SumMatches(changes, pattern);
      if (!change) co_return std::unexpected(change.error());
      const Result<ManifestTotals> object = co_await SumMatches(objects, pattern);
      if (!object) co_return std::unexpected(object.error());
      if (*object != (change->object_count == 0 ? ManifestTotals() : *change)) co_return false;
    }
  }
  co_return true;
}

}  // namespace tidepool
