#include "meta/records/blob_audit.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "format/manifest_walk.h"
#include "meta/records/source_records.h"

namespace tidepool {
namespace {

// Up to this many blobs of a directory for each endpoint are checked one by one, because the
// directory may hold many others and a listing asks every endpoint.
constexpr size_t kMaxStatsPerEndpoint = 2;
constexpr size_t kDirectoryConcurrency = 64;

}  // namespace

BlobAudit::BlobAudit(size_t endpoint_count)
    : max_stat_count_(kMaxStatsPerEndpoint * endpoint_count) {}

void BlobAudit::AddBlob(const std::string& name, uint64_t min_size) {
  Directory& directory = directories_[name.substr(0, name.rfind('/') + 1)];
  const auto [entry, is_new] = directory.min_sizes.try_emplace(ComputeHash64(AsBytes(name)));
  entry->second = std::max(entry->second, min_size);
  if (is_new && directory.first_names.size() < max_stat_count_)
    directory.first_names.push_back(name);
}

Task<Status> BlobAudit::AddManifest(PageLoader loader, ManifestRoot root) {
  return WalkManifestBlobs(std::move(loader), std::move(root),
                           std::bind_front(&BlobAudit::AddBlob, this));
}

uint64_t BlobAudit::CountBlobs(std::string_view attempt) const {
  uint64_t blob_count = 0;
  for (const auto& [prefix, directory] : directories_) {
    if (prefix.contains(attempt)) blob_count += directory.min_sizes.size();
  }
  return blob_count;
}

Task<Status> BlobAudit::CheckBlobsExist(SourceStore& source) {
  std::vector<Task<Status>> checks;
  checks.reserve(directories_.size());
  for (auto& [prefix, directory] : directories_) {
    checks.push_back(CheckDirectory(source, prefix, directory));
  }
  co_return co_await ForEachConcurrently(checks.size(), kDirectoryConcurrency,
                                         [&](size_t index) { return std::move(checks[index]); });
}

Task<Status> BlobAudit::CheckDirectory(SourceStore& source, std::string prefix,
                                       Directory& directory) const {
  const size_t blob_count = directory.min_sizes.size();
  const auto remove_blob = [&](const std::string& name, uint64_t size) -> Status {
    const auto entry = directory.min_sizes.find(ComputeHash64(AsBytes(name)));
    if (entry == directory.min_sizes.end()) return {};
    if (size < entry->second) {
      return MakeError(ErrorCode::kNotFound,
                       "blob {:?} is truncated: it has {} of at least {} bytes", name, size,
                       entry->second);
    }
    directory.min_sizes.erase(entry);
    return {};
  };
  if (blob_count <= max_stat_count_) {
    co_return co_await ForEachConcurrently(
        blob_count, blob_count, [&](size_t index) -> Task<Status> {
          const std::string& name = directory.first_names[index];
          co_return (co_await source.Stat({.key = name})).and_then([&](const SourceObject& blob) {
            return remove_blob(name, blob.size);
          });
        });
  }
  const auto remove_listed = [&](std::vector<SourceObject> page) -> Task<Status> {
    for (const SourceObject& blob : page) {
      if (Status status = remove_blob(blob.key, blob.size); !status) co_return status;
    }
    co_return {};
  };
  const Status status = co_await ForEachSourcePage(source, prefix, remove_listed);
  if (!status || directory.min_sizes.empty()) co_return status;
  co_return MakeError(ErrorCode::kNotFound, "{} of {} blobs below {:?} do not exist",
                      directory.min_sizes.size(), blob_count, prefix);
}

}  // namespace tidepool
