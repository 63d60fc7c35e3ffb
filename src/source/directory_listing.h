#pragma once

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

// Implements SourceBackend::List for the regular files below `root`, following symbolic links.
// The caller has validated the directory part of `listing.prefix`.
Task<Result<std::vector<SourceObject>>> ListFiles(Disk& disk, std::string root,
                                                  SourceListing& listing);

}  // namespace tidepool
