#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tidepool/version.h"

// Presents the keys of a version as a tree of directories. A path is a key or a key prefix without
// a leading or trailing slash, and the root is the empty path. If a key is also the directory of
// other keys, the directory hides the object.

namespace tidepool {

struct FileAttributes {
  bool is_directory = false;
  uint64_t size = 0;
};

struct TreeEntry {
  std::string path;
  FileAttributes attributes;
};

Result<FileAttributes> GetFileAttributes(const Version& version, std::string_view path);

// Lists one directory in constant memory. Entries whose names are not valid file names are omitted
// with a warning. Not thread-safe.
class DirectoryCursor {
 public:
  DirectoryCursor(Version version, std::string_view path);

  // Returns the entry at `index`, or null after the last one. It is valid until the next call.
  // An index before the current page restarts the listing.
  Result<const TreeEntry*> GetEntry(uint64_t index);

  // Returns the last component of `entry.path`, terminated by NUL.
  [[nodiscard]] const char* GetName(const TreeEntry& entry) const {
    return &entry.path[prefix_.size()];
  }

 private:
  Status LoadNextPage();
  [[nodiscard]] Result<bool> IsHiddenByDirectory(const std::string& key,
                                                 const ListPage& page) const;

  Version version_;
  std::string prefix_;
  std::vector<TreeEntry> entries_;  // The current page.
  uint64_t first_index_ = 0;        // The index of entries_[0].
  std::optional<std::string> next_start_after_ = "";
};

}  // namespace tidepool
