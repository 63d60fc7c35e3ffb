#include "client/api/version_samples.h"

#include <ranges>
#include <utility>

#include "client/api/client_impl.h"

namespace tidepool {
namespace {

constexpr size_t kLookupConcurrency = 256;
// The scan of a smaller version is too short to repay the start of worker threads.
constexpr uint64_t kMinParallelScanObjectCount = 100'000;

// A lookup that has lacked a page. Its other ranges belong before the output at `output_index`.
struct DeferredLookup {
  SampleLookup lookup;
  size_t output_index = 0;
  std::vector<SampleRange> ranges;
};

// Runs the task of `make_task(reader)` until it ends or the version is closed.
Result<IndexedSelection> RunIndexing(const Version& version, auto make_task) {
  ReadOptions options;
  IndexedSelection selection;
  const auto run_task = [&](VersionReader& reader) -> Task<Status> {
    co_return (co_await make_task(reader)).transform([&](IndexedSelection result) {
      selection = std::move(result);
    });
  };
  return GetOpenReader(version, options)
      .and_then([&](const OpenReader& open) {
        return open.thread.Run(
            [&] { return open.reader->RunUntilClosed(run_task(*open.reader), options); });
      })
      .transform([&] { return std::move(selection); });
}

std::vector<SampleRange> MergeRanges(std::vector<SampleRange> found,
                                     std::span<DeferredLookup> lookups) {
  std::vector<SampleRange> ranges;
  size_t index = 0;
  for (DeferredLookup& deferred : lookups) {
    for (; index < deferred.output_index; ++index) ranges.push_back(std::move(found[index]));
    ranges.append_range(std::views::as_rvalue(deferred.ranges));
  }
  ranges.append_range(found | std::views::drop(index) | std::views::as_rvalue);
  return ranges;
}

}  // namespace

Result<IndexedSelection> IndexVersionPrefix(const Version& version, std::string prefix,
                                            std::vector<SampleLayout> layouts) {
  return RunIndexing(version, [&](VersionReader& reader) {
    const bool is_large = reader.info().object_count >= kMinParallelScanObjectCount;
    Runtime* runtime = is_large ? &reader.runtime() : nullptr;
    return IndexPrefix(std::bind_front(&ManifestReader::LoadPageOnce, &reader.manifest(), runtime),
                       reader.root(), std::move(prefix), std::move(layouts));
  });
}

Result<IndexedSelection> IndexVersionKeys(const Version& version, std::vector<std::string> keys,
                                          std::vector<SampleLayout> layouts) {
  return RunIndexing(version, [&](VersionReader& reader) {
    return IndexKeys(reader.GetPageLoader(), reader.root(), std::move(keys), std::move(layouts));
  });
}

Result<std::vector<SampleRange>> LocateSamples(const Version& version, const SampleIndex& index,
                                               std::span<const SampleSpan> spans,
                                               ReadOptions options) {
  const Result<OpenReader> open = GetOpenReader(version, options);
  if (!open) return std::unexpected(open.error());
  VersionReader& reader = *open->reader;
  const PageFinder find_page = std::bind_front(&ManifestReader::FindPage, &reader.manifest());
  std::vector<SampleRange> ranges;
  ranges.reserve(spans.size());
  std::vector<DeferredLookup> deferred;
  for (const SampleSpan span : spans) {
    if (span.begin >= span.end || span.end > index.sample_count) {
      return MakeError(ErrorCode::kOutOfRange, "samples [{}, {}) are not among the {} samples",
                       span.begin, span.end, index.sample_count);
    }
    SampleLookup lookup(index, reader.root(), span);
    const Result<bool> is_finished = lookup.Advance(find_page, ranges);
    if (!is_finished) return std::unexpected(is_finished.error());
    if (!*is_finished) deferred.emplace_back(std::move(lookup), ranges.size());
  }
  if (deferred.empty()) return ranges;

  const PageLoader loader = reader.GetPageLoader();
  const auto finish_lookup = [&](size_t lookup_index) {
    return deferred[lookup_index].lookup.Finish(loader, deferred[lookup_index].ranges);
  };
  return open->thread
      .Run([&] {
        return reader.RunUntilClosed(
            ForEachConcurrently(deferred.size(), kLookupConcurrency, finish_lookup), options);
      })
      .transform([&] { return MergeRanges(std::move(ranges), deferred); });
}

}  // namespace tidepool
