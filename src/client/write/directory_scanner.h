// The one definition of which files a directory contributes to a version.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "io/runtime.h"

namespace tidepool {

// A file as it was when its directory was scanned.
struct InputFile {
  std::string key;
  std::string path;
  FileInfo info;
};

struct DirectoryVisitor {
  // Receives each file of a directory, before any of them is visited.
  std::function<void(const InputFile&)> count_file;
  std::function<Task<Status>(InputFile)> visit_file;
};

// Returns the name of a file that is still being downloaded.
std::string FormatTemporaryFileName(uint64_t id);

// Refuses a path or key that ends in such a name. The Python package's downloads omit its suffix.
// A scan and every upload call this, because a killed download leaves a truncated file.
Status RefuseTemporaryFile(std::string_view path);

// Visits the regular files below `directory` in byte order of their keys, which are `key_prefix`
// plus the relative path. Symbolic links are followed. Nothing is omitted: a special file, a broken
// link or a cycle is kInvalidArgument, a change of a directory's names during the scan is
// kConflict, and a directory without any file is kNotFound.
Task<Status> ScanDirectory(Runtime& runtime, std::string directory, std::string key_prefix,
                           DirectoryVisitor visitor);

// Removes the empty and "." components of `key_prefix`, and refuses "..". A download could not
// create a file for a key with any of them. The text after the last slash is not a component.
Result<std::string> NormalizeKeyPrefix(std::string_view key_prefix);

}  // namespace tidepool
