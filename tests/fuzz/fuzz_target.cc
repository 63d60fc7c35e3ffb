#include "fuzz_target.h"

#include <cassert>
#include <filesystem>
#include <fstream>

#include "base/checksum.h"
#include "base/log.h"
#include "base/task_group.h"

namespace tidepool {

Task<Status> ExchangeBytes(Stream& stream, ByteView bytes) {
  TaskGroup writer;
  writer.Spawn([&]() -> Task<> { std::ignore = co_await stream.Write(bytes); });
  const Buffer discarded = Buffer::Allocate(4096);
  Status status;
  while (status) status = co_await stream.ReadExactly(discarded.span());
  co_return status;
}

// Writes the seed inputs to the corpus directory, which is the last argument.
extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  SetDefaultLogLevel(LogLevel::kOff);
  const std::filesystem::path corpus = (*arguments)[*argument_count - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  for (const std::string& seed : MakeSeedInputs()) {
    std::ofstream(corpus / std::format("seed-{:x}", ComputeHash64(AsBytes(seed)))) << seed;
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput(Buffer::Copy(std::as_bytes(std::span(data, size))).span());
  return 0;
}

void CheckFilesAreBelow(SimMachine& machine, std::string_view directory) {
  for (const auto& [path, inode] : machine.file_system().ListFiles()) {
    assert(path.starts_with(directory) && !path.contains("/../") && !path.contains('\0'));
  }
}

}  // namespace tidepool
