// A single node and a reader of it, without a metadata service.
#pragma once

#include <cstdlib>
#include <filesystem>

#include "io/event_loop.h"
#include "node/node_config.h"
#include "read/read_engine.h"
#include "rpc/rpc_client.h"
#include "source/source_store.h"

namespace tidepool {

struct PeerConfigs {
  NodeConfig node;
  NodeConfig reader;
};

// With `uses_tls`, TIDEPOOL_CREDENTIALS must name a directory made by `tidepool init`.
inline Result<PeerConfigs> MakePeerConfigs(uint32_t thread_count, uint64_t memory_size,
                                           bool uses_tls) {
  const NodeConfig config = {
      .listen = "127.0.0.1:0",
      .thread_count = thread_count,
      .cache = {.memory_size = memory_size, .checkpoint_share = 0.75},
      .source = {.directory = std::filesystem::temp_directory_path() / "tidepool-empty-source"}};
  PeerConfigs configs{config, config};
  if (!uses_tls) return configs;
  const char* directory = secure_getenv("TIDEPOOL_CREDENTIALS");
  if (directory == nullptr) {
    return MakeError(ErrorCode::kNotFound, "TIDEPOOL_CREDENTIALS is not set");
  }
  const std::filesystem::path path = directory;
  configs.node.security = {path / "ca.crt", path / "node.crt", path / "node.key"};
  configs.reader.security = {path / "ca.crt", path / "admin.crt", path / "admin.key"};
  return configs;
}

// An engine without a cache, whose only peer is `owner`. The source is empty, so a miss fails.
struct PeerReader {
  PeerReader(const NodeConfig& config, const Member& owner)
      : rpc(*loop, LoadSecurity(config.security).value()),
        source(OpenSourceStore(*loop, config.source).value()) {
    engine.SetPlacement(
        std::make_shared<Placement>(std::make_shared<MemberList>(1, std::vector{owner})));
  }

  std::unique_ptr<EventLoop> loop = EventLoop::Create();
  RpcClient rpc;
  std::unique_ptr<SourceStore> source;
  ReadStats stats;
  ReadEngine engine{
      *loop, {.hedging = HedgingMode::kNone}, {.rpc = rpc, .source = *source, .stats = stats}};
};

}  // namespace tidepool
