// Detects a change of an input file while it is being published or imported.
#pragma once

#include <functional>

#include "client/directory_scanner.h"

namespace tidepool {

// Receives the consecutive pieces of a file.
using ContentConsumer = std::function<Task<Status>(ByteView)>;
// Passes the whole content of a file to its argument.
using ContentReader = std::function<Task<Status>(ContentConsumer)>;

std::unexpected<Error> MakeChangedFileError(const InputFile& file);

// Returns whether a write could leave the timestamps of `file` unchanged, so that only a second
// read detects it. It blocks.
bool NeedsSecondRead(const InputFile& file);

// Calls `read(consume)`, and fails with kConflict unless `file` is unchanged since its scan.
Task<Status> ReadUnchangedContent(Runtime& runtime, InputFile file, ContentReader read,
                                  ContentConsumer consume);

}  // namespace tidepool
