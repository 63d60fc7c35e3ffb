#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "io/disk.h"
#include "io/file_descriptor.h"

namespace tidepool {

// Proves that no process had a file open for writing during an interval, which also excludes a
// writable mapping. The kernel refuses a read lease while there is such a process, and inotify
// reports one that has closed the file. A lease is released at once, so writers are not delayed.
// Thread-safe. Its methods block.
class WriteMonitor : public std::enable_shared_from_this<WriteMonitor> {
 public:
  class Watch {
   public:
    Watch(std::shared_ptr<WriteMonitor> monitor, FileDescriptor file, int watch_id);
    Watch(Watch&&) = delete;
    ~Watch();

    // Returns false only if the file has had no writer since StartWatch.
    [[nodiscard]] bool MayHaveChanged() const;

   private:
    std::shared_ptr<WriteMonitor> monitor_;
    FileDescriptor file_;
    int watch_id_;
  };

  // Returns null if no proof is possible: the file differs from `info`, has a writer, belongs to
  // another user, or lies on a file system that other hosts or layers can write.
  std::unique_ptr<Watch> StartWatch(const std::string& path, const FileInfo& info);

 private:
  struct WatchedFile {
    size_t watch_count = 0;  // Hard links share one inotify watch.
    bool has_event = false;
  };

  // Requires `mutex_`. Returns false if the events cannot be read.
  bool ReadEvents();

  std::mutex mutex_;
  FileDescriptor inotify_;  // Created on first use.
  std::map<int, WatchedFile> files_;
};

}  // namespace tidepool
