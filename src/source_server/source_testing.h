#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "sim/simulator.h"
#include "source/source_store.h"
#include "source_server/source_server.h"

namespace tidepool {

// Returns the name of the error code of `result`, or "ok".
template <typename T>
std::string_view GetOutcome(const Result<T>& result) {
  return result ? "ok" : GetErrorCodeName(result.error().code);
}

// A simulated storage machine and a SourceStore that reaches it.
class SourceFixture : public ::testing::Test {
 protected:
  // With a `server_count` of 0, the store accesses a directory on the storage machine.
  void StartSource(int server_count, const SourceLimits& limits = {}) {
    config_ = {.directory = server_count == 0 ? "/shared/source" : "",
               .import_roots = {"/imports"}};
    for (int index = 0; index < server_count; ++index) {
      StartServer(index, limits);
      config_.endpoints.push_back(servers_.back()->address());
    }
    store_ = OpenSourceStore(storage_.AddProcess(), config_).value();
  }

  void StartServer(int index, const SourceLimits& limits = {}) {
    const SourceServerConfig config{.listen = std::format("storage:{}", 9000 + index),
                                    .directory = std::format("/shared/source-{}", index),
                                    .limits = limits};
    servers_.push_back(simulator_.Run(SourceServer::Start(storage_.AddProcess(), config)).value());
  }

  std::string GenerateContent(size_t size) {
    std::string content(size, 0);
    std::ranges::generate(content, std::ref(simulator_.random()));
    return content;
  }

  Status PutObject(const std::string& key, const std::string& content, bool if_absent = false) {
    return simulator_.Run(store_->Put(key, {Buffer::FromString(content)}, {if_absent}));
  }

  Result<std::string> GetObject(const std::string& key) {
    return simulator_.Run(store_->Get(key)).transform([](const Buffer& content) {
      return std::string(AsString(content.span()));
    });
  }

  Result<std::string> ReadRange(const BlobLocation& blob, uint64_t offset, size_t length) {
    const Buffer buffer = Buffer::Allocate(length);
    return simulator_.Run(store_->Read(blob, offset, buffer, {})).transform([&] {
      return std::string(AsString(buffer.span()));
    });
  }

  // Calls `action` after `delay` of simulated time.
  void ScheduleAction(Duration delay, std::function<void()> action) {
    tasks_.Spawn([this, delay, action = std::move(action)]() -> Task<> {
      co_await simulator_.clock().Sleep(delay);
      action();
    });
  }

  Simulator simulator_;
  SimMachine& storage_ = simulator_.AddMachine("storage");
  std::vector<std::unique_ptr<SourceServer>> servers_;
  SourceConfig config_;
  std::shared_ptr<SourceStore> store_;
  TaskGroup tasks_;
};

}  // namespace tidepool
