#pragma once

#include <cstdint>
#include <memory>

#include "base/buffer.h"
#include "base/task.h"
#include "io/file_descriptor.h"
#include "io/reactor.h"

namespace tidepool {

// Runs direct reads through io_uring on the event loop's thread, which saves the two thread
// switches of a worker. See journal/design/io-model.md. Internal to src/io.
class UringReader {
 public:
  // The ring is created on first use. `reactor` must outlive the reader.
  static std::unique_ptr<UringReader> Create(Reactor& reactor);
  // Waits for the reads in flight.
  virtual ~UringReader() = default;

  // Returns whether all of `buffer` was read. It is false on an error, at the end of the file, with
  // a full ring and where io_uring is not permitted, as in most containers; the caller then uses a
  // blocking read. A cancelled read holds its arguments until the kernel has finished.
  virtual Task<bool> TryRead(std::shared_ptr<const FileDescriptor> file, uint64_t offset,
                             Buffer buffer) = 0;
};

}  // namespace tidepool
