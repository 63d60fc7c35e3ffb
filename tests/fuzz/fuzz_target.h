// The interface between libFuzzer and each *_fuzzer.cc.
#pragma once

#include <string>
#include <vector>

#include "base/buffer.h"
#include "io/network.h"

namespace tidepool {

// Defined by each target: valid inputs from which mutation starts.
std::vector<std::string> MakeSeedInputs();
// Defined by each target: parses `input`, which is 8-byte aligned, and asserts its invariants.
void RunInput(MutableByteView input);

// Writes `bytes` to `stream` and discards what it receives, until the other end closes it.
Task<Status> ExchangeBytes(Stream& stream, ByteView bytes);

}  // namespace tidepool
