#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tidepool/version.h"

// Presents the keys of a version as a tree of directories. A path has no leading or trailing slash,
// and the root is the empty path. A path equals its key or key prefix, except that a component has
// a substitute name if it is not a valid file name, or is an object with the name of a directory.

namespace tidepool {

struct FileAttributes {
  bool is_directory = false;
  uint64_t size = 0;
};

struct TreeEntry {
  std::string path;
  FileAttributes attributes;
};

struct ResolvedPath {
  std::string key;                   // Of a directory: its key prefix without the last slash.
  bool is_substituted_file = false;  // `key` can also be a directory, which has another path.
};

Result<ResolvedPath> ResolvePath(const Version& version, std::string_view path);
Result<FileAttributes> GetFileAttributes(const Version& version, std::string_view path);

// Lists one directory in constant memory. Not thread-safe.
class DirectoryCursor {
 public:
  // `key` is that of ResolvePath(version, path).
  DirectoryCursor(Version version, std::string_view path, const std::string& key);

  // Returns the entry at `index`, or null after the last one. It is valid until the next call.
  // An index before the current page restarts the listing.
  Result<const TreeEntry*> GetEntry(uint64_t index);

  // Returns the last component of `entry.path`, terminated by NUL.
  [[nodiscard]] const char* GetName(const TreeEntry& entry) const {
    return &entry.path[path_prefix_.size()];
  }

 private:
  Status LoadNextPage();
  [[nodiscard]] Result<TreeEntry> MakeEntry(std::string_view key, FileAttributes attributes,
                                            bool is_hidden) const;
  [[nodiscard]] Result<bool> IsHiddenByDirectory(const std::string& key,
                                                 const ListPage& page) const;

  Version version_;
  std::string path_prefix_;
  std::string key_prefix_;
  std::vector<TreeEntry> entries_;  // The current page.
  uint64_t first_index_ = 0;        // The index of entries_[0].
  std::optional<std::string> next_start_after_ = "";
};

}  // namespace tidepool
