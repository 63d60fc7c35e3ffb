#pragma once

#include <memory>

#include "io/network.h"
#include "io/record_buffer_pool.h"
#include "io/socket.h"

namespace tidepool {

struct SocketStreamOptions {
  bool is_server = false;
  std::shared_ptr<const TlsContext> tls;
  bool encrypt_payloads = true;
  std::shared_ptr<const FileDescriptor> shared_descriptor;
};

// Wraps a connected TCP or Unix socket, told apart by its address. Internal to src/io.
std::unique_ptr<Stream> MakeSocketStream(std::unique_ptr<Socket> socket,
                                         RecordBufferPool& record_buffers,
                                         SocketStreamOptions options);

// Implements Network::AttachStream() for a result of MakeSocketStream().
void AttachSocketStream(Stream& stream, Reactor& reactor, RecordBufferPool& record_buffers);

}  // namespace tidepool
