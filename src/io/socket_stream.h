#pragma once

#include <memory>

#include "io/network.h"
#include "io/socket.h"

namespace tidepool {

struct SocketStreamOptions {
  bool is_server = false;
  std::shared_ptr<const TlsContext> tls;
  std::shared_ptr<const FileDescriptor> shared_descriptor;
};

// Wraps a connected TCP or Unix socket, told apart by its address. Internal to src/io.
std::unique_ptr<Stream> MakeSocketStream(Socket socket, SocketStreamOptions options);

}  // namespace tidepool
