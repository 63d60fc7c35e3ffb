#pragma once

#include <functional>
#include <string>
#include <variant>

#include "base/serialization.h"
#include "control/batcher.h"
#include "io/disk.h"

namespace tidepool {

// A checksummed file that carries one value across a restart of the process. It is replaced
// atomically, and survives a power loss only if `is_durable` is set.
class StateFile {
 public:
  // `serialize` returns the current value. With an empty `directory`, nothing is stored.
  StateFile(Disk& disk, std::string directory, std::string_view name,
            std::function<Buffer()> serialize, bool is_durable = false);

  // Returns a default value if the file is missing or corrupt.
  template <typename Object>
  Task<Object> Load() {
    const Buffer content = (co_await ReadContent()).value_or(Buffer());
    co_return Deserialize<Object>(content.span()).value_or(Object{});
  }

  // Concurrent calls share one write. An unchanged value is not written.
  Task<Status> Save() { return writes_.Submit({}, {}); }
  // Runs Save() in the background.
  void StartSave() {
    tasks_.Spawn([this]() -> Task<> { std::ignore = co_await Save(); });
  }

 private:
  Task<Result<Buffer>> ReadContent();
  Task<Status> WriteContent(Buffer bytes);
  Task<Status> WriteIfChanged();

  Disk& disk_;
  std::string directory_;
  std::string path_;
  std::string saved_trailer_;  // The checksum of the last successful write.
  std::function<Buffer()> serialize_;
  bool is_durable_;
  Batcher<std::monostate, void> writes_;
  TaskGroup tasks_;
};

}  // namespace tidepool
