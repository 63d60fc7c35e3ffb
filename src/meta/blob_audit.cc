#include "meta/blob_audit.h"

#include <functional>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "format/manifest_walk.h"
#include "meta/source_records.h"

namespace tidepool {
namespace {

// Up to this many blobs of a directory are checked one by one, because the directory may hold many
// others and a listing asks every endpoint.
constexpr size_t kMaxStatCount = 2;
constexpr size_t kDirectoryConcurrency = 64;

}  // namespace

void BlobAudit::AddBlob(const std::string& name) {
  Directory& directory = directories_[name.substr(0, name.rfind('/') + 1)];
  const bool is_new = directory.name_hashes.insert(ComputeHash64(AsBytes(name))).second;
  if (is_new && directory.first_names.size() < kMaxStatCount) directory.first_names.push_back(name);
}

Task<Status> BlobAudit::AddManifest(PageLoader loader, ManifestRoot root) {
  return WalkManifestBlobs(std::move(loader), std::move(root),
                           std::bind_front(&BlobAudit::AddBlob, this));
}

uint64_t BlobAudit::CountBlobs(std::string_view attempt) const {
  uint64_t blob_count = 0;
  for (const auto& [prefix, directory] : directories_) {
    if (prefix.contains(attempt)) blob_count += directory.name_hashes.size();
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
                                       Directory& directory) {
  const size_t blob_count = directory.name_hashes.size();
  if (blob_count <= kMaxStatCount) {
    co_return co_await ForEachConcurrently(
        blob_count, blob_count, [&](size_t index) -> Task<Status> {
          co_return DiscardValue(co_await source.Stat({.key = directory.first_names[index]}));
        });
  }
  const auto remove_listed = [&](std::vector<SourceObject> page) -> Task<Status> {
    for (const SourceObject& blob : page) {
      directory.name_hashes.erase(ComputeHash64(AsBytes(blob.key)));
    }
    co_return {};
  };
  const Status status = co_await ForEachSourcePage(source, prefix, remove_listed);
  if (!status || directory.name_hashes.empty()) co_return status;
  co_return MakeError(ErrorCode::kNotFound, "{} of {} blobs below {:?} do not exist",
                      directory.name_hashes.size(), blob_count, prefix);
}

}  // namespace tidepool
