#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "format/manifest_page.h"
#include "source/source_store.h"

namespace tidepool {

// Checks that the source holds a set of blobs, none of them truncated. It keeps about 20 bytes a
// blob, and needs one listing page per 1,000 blobs of a directory. Not thread-safe.
class BlobAudit {
 public:
  explicit BlobAudit(size_t endpoint_count);

  void AddBlob(const std::string& name, uint64_t min_size);
  // Adds every blob that the manifest at `root` references.
  Task<Status> AddManifest(PageLoader loader, ManifestRoot root);

  // Counts the added blobs of `attempt`. Call it before CheckBlobsExist.
  [[nodiscard]] uint64_t CountBlobs(std::string_view attempt) const;
  // Fails with kNotFound if a blob is missing or truncated. Call it once.
  Task<Status> CheckBlobsExist(SourceStore& source);

 private:
  struct Directory {
    boost::unordered_flat_map<uint64_t, uint64_t> min_sizes;  // By the hash of the name.
    std::vector<std::string> first_names;
  };

  Task<Status> CheckDirectory(SourceStore& source, std::string prefix, Directory& directory) const;

  size_t max_stat_count_;
  std::map<std::string, Directory, std::less<>> directories_;  // By key prefix.
};

}  // namespace tidepool
