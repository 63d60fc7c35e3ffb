#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/disk.h"
#include "source/source_store.h"

namespace tidepool {

// The subdirectory of a DirectoryStore's root that holds uploads in progress. It is never listed.
inline constexpr std::string_view kUploadDirectoryName = ".tidepool-uploads";

// Returns an entity tag that changes when the file is modified or replaced.
std::string GetFileVersion(const FileInfo& info);
SourceObject DescribeFile(std::string key, const FileInfo& info);

// A path in the directory of blobs. Publishers write there, so no symbolic link in it is trusted.
struct BlobPath {
  std::string blob_directory;
  std::string relative_path;
};
// Returns nothing if `key` is outside that directory. The empty `root`, of imports, has none.
std::optional<BlobPath> FindBlobPath(std::string_view root, std::string_view key);

// Implements SourceBackend::List for the regular files below `root`. It follows symbolic links,
// except in the directory of blobs, where it also omits what is nested too deeply to be a blob.
// The caller has validated the directory part of `listing.prefix`.
Task<Result<std::vector<SourceObject>>> ListFiles(Disk& disk, std::string root,
                                                  SourceListing& listing);

}  // namespace tidepool
