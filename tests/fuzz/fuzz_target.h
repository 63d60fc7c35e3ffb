// The interface between libFuzzer and each *_fuzzer.cc.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "io/network.h"
#include "sim/simulator.h"

namespace tidepool {

// Defined by each target: valid inputs from which mutation starts.
std::vector<std::string> MakeSeedInputs();
// Defined by each target: parses `input`, which is 8-byte aligned, and asserts its invariants.
void RunInput(MutableByteView input);

// Writes `bytes` to `stream` and discards what it receives, until the other end closes it.
Task<Status> ExchangeBytes(Stream& stream, ByteView bytes);

// Asserts that no file of `machine` is outside `directory`, which ends with a slash.
void CheckFilesAreBelow(SimMachine& machine, std::string_view directory);

}  // namespace tidepool
