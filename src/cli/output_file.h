#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/result.h"
#include "io/file_descriptor.h"

namespace tidepool {

// A file that appears under its name only once it is complete. Destroying it before Commit()
// leaves no file behind. Not thread-safe.
class OutputFile {
 public:
  // Creates the missing directories of `relative_path` below the existing `directory`. The path may
  // be untrusted: one with an empty, "." or ".." component is refused, and no symbolic link below
  // `directory` is followed.
  static Result<OutputFile> Create(const std::filesystem::path& directory,
                                   std::string_view relative_path, mode_t mode = 0666);

  // Like Create. If a regular file has that path, the new one is open to no further user.
  static Result<OutputFile> CreateReplacement(const std::filesystem::path& directory,
                                              std::string_view relative_path);

  OutputFile(OutputFile&&) = default;
  ~OutputFile();

  Status Append(ByteView bytes);

  // Makes the content durable, and then atomically replaces any existing file.
  Status Commit();

 private:
  OutputFile(std::filesystem::path path, FileDescriptor parent);

  std::filesystem::path path_;
  std::string temporary_name_;
  FileDescriptor parent_;
  FileDescriptor file_;  // Open while the temporary file exists.
};

// Atomically replaces the file at `path`, and creates its missing directories.
Status WriteTextFile(const std::filesystem::path& path, std::string_view text, mode_t mode = 0666);

}  // namespace tidepool
