#pragma once

#include <sys/stat.h>

#include "io/disk.h"

namespace tidepool {

inline WallTime ConvertTime(const timespec& time) {
  return WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

inline FileInfo ConvertStat(const struct stat& status) {
  FileType type = FileType::kOther;
  if (S_ISREG(status.st_mode)) type = FileType::kRegular;
  if (S_ISDIR(status.st_mode)) type = FileType::kDirectory;
  return {.type = type,
          .size = static_cast<uint64_t>(status.st_size),
          .inode = status.st_ino,
          .modification_time = ConvertTime(status.st_mtim),
          .change_time = ConvertTime(status.st_ctim)};
}

}  // namespace tidepool
