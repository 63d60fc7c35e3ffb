#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/local_address.h"
#include "io/security.h"
#include "read/read_config.h"
#include "source/source_config.h"

namespace tidepool {

class ConfigTable;

// client.toml. Each field has the name of its key.
struct ClientConfig {
  std::vector<Address> metadata;
  std::string node_socket;  // The path of the host node's Unix socket; empty without a node.
  std::string node_name;    // That node's member name, if known.
  // How long a metadata operation is retried before it fails.
  Duration metadata_timeout = 30s;
  // Verified manifest pages and checksum tables, for all versions together. The key's default
  // depends on the memory that the process may use.
  uint64_t manifest_cache = uint64_t{64} << 20;
  // The bytes that one writer uploads at a time.
  uint64_t upload_buffer = uint64_t{128} << 20;
  // The most threads for each of two purposes: encrypting uploads, and hashing or reading their
  // input. The key's default is the number of cores, up to 32.
  size_t upload_threads = 1;
  // How far a sequential reader is read ahead; 0 disables read-ahead.
  uint64_t read_ahead = uint64_t{32} << 20;

  SecurityConfig security;
  SourceConfig source;  // Credentials and overrides. The location comes from the read plan.
  ReadEngineConfig read;

  bool bypasses_caches = false;  // From ClientOptions; it has no key.
  std::string job;               // From TIDEPOOL_JOB; it has no key.

  // Empty without a node.
  [[nodiscard]] Address GetNodeAddress() const {
    return node_socket.empty() ? Address() : GetShardSocketAddress(node_socket, 0);
  }
};

ClientConfig ParseClientConfig(ConfigTable& table);

}  // namespace tidepool
