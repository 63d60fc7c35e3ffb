#include "reader/raw_tcp.h"

#include <algorithm>
#include <thread>

#include "base/result.h"
#include "reader/content.h"

namespace tidepool::bench {

void RunByteServer(const std::string& address) {
  const BlockingSocket listener = BlockingSocket::Listen(address);
  std::vector<std::byte> data(1 << 20);
  GenerateContent(0, 0, data);
  while (true) {
    std::thread([&data, connection = listener.Accept()] {
      while (const auto size = connection.ReceiveInteger()) {
        for (int64_t remaining = *size; remaining > 0; remaining -= std::ssize(data)) {
          connection.SendBytes(std::span(data).first(std::min(remaining, std::ssize(data))));
        }
      }
    }).detach();
  }
}

Status ByteClient::FetchBytes(std::span<std::byte> buffer) {
  std::unique_lock lock(mutex_);
  const std::string& address = addresses_[request_count_++ % addresses_.size()];
  auto idle = idle_connections_.extract(address);
  lock.unlock();

  BlockingSocket connection = idle ? std::move(idle.mapped()) : BlockingSocket::Connect(address);
  connection.SendInteger(std::ssize(buffer));
  if (!connection.ReceiveBytes(buffer)) {
    return MakeError(ErrorCode::kIoError, "byte server {} closed the connection", address);
  }
  lock.lock();
  idle_connections_.emplace(address, std::move(connection));
  return {};
}

}  // namespace tidepool::bench
