// Detects a change of an input file while it is being published or imported.
#pragma once

#include "client/write/directory_scanner.h"
#include "client/write/write_monitor.h"

namespace tidepool {

// Reads the whole content of a file, and returns its object checksum.
using ContentRead = Task<Result<uint64_t>>;

std::unexpected<Error> MakeChangedFileError(const InputFile& file);

// Returns whether a write could leave the timestamps of `file` unchanged, so that only a second
// read detects it. It blocks.
bool NeedsSecondRead(const InputFile& file);

// Returns the result of `read`, and fails with kConflict unless `file` is unchanged since its scan.
// `second_read` runs only if the file needs it, and `monitor` cannot exclude a writer.
ContentRead ReadUnchangedContent(Runtime& runtime, std::shared_ptr<WriteMonitor> monitor,
                                 InputFile file, ContentRead read, ContentRead second_read);

}  // namespace tidepool
