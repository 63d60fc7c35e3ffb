#include "reader/barrier.h"

#include <sys/epoll.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <stdexcept>

// A client sends its channel as its first integer, and then one integer for each barrier.

namespace tidepool::bench {
namespace {

class BarrierServer {
 public:
  BarrierServer(const std::string& address, uint64_t host_count)
      : host_count_(host_count),
        listener_(BlockingSocket::Listen(address)),
        epoll_(CheckSystemCall(epoll_create1(0), "epoll_create1")) {
    WatchSocket(listener_);
  }

  void ServeClients() {
    const Channel& steps = channels_[static_cast<int64_t>(BarrierChannel::kSteps)];
    while (steps.departed_count < host_count_) {
      epoll_event event{};
      if (epoll_wait(epoll_.get(), &event, 1, -1) != 1) continue;
      if (event.data.fd == listener_.GetDescriptor()) {
        AcceptClient();
      } else {
        ReceiveMessage(event.data.fd);
      }
    }
  }

 private:
  struct Channel {
    std::map<int, int64_t> arrivals;  // Values by socket descriptor.
    uint64_t departed_count = 0;
  };
  struct Connection {
    BlockingSocket socket;
    Channel* channel = nullptr;
  };

  void WatchSocket(const BlockingSocket& socket) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = socket.GetDescriptor()}};
    CheckSystemCall(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.GetDescriptor(), &event),
                    "epoll_ctl");
  }

  void AcceptClient() {
    Connection connection{.socket = listener_.Accept()};
    WatchSocket(connection.socket);
    const int descriptor = connection.socket.GetDescriptor();
    connections_.emplace(descriptor, std::move(connection));
  }

  void ReceiveMessage(int descriptor) {
    Connection& connection = connections_.at(descriptor);
    Channel* const channel = connection.channel;
    const std::optional<int64_t> value = connection.socket.ReceiveInteger();
    if (!value) {
      connections_.erase(descriptor);
      if (channel == nullptr) return;
      channel->arrivals.erase(descriptor);
      ++channel->departed_count;
    } else if (channel == nullptr) {
      connection.channel = &channels_[*value];
      return;
    } else {
      channel->arrivals[descriptor] = *value;
    }
    ReleaseIfComplete(*channel);
  }

  void ReleaseIfComplete(Channel& channel) {
    if (channel.arrivals.empty() ||
        channel.arrivals.size() + channel.departed_count < host_count_) {
      return;
    }
    const int64_t maximum = std::ranges::max(std::views::values(channel.arrivals));
    for (const int descriptor : std::views::keys(channel.arrivals)) {
      connections_.at(descriptor).socket.SendInteger(maximum);
    }
    channel.arrivals.clear();
  }

  const uint64_t host_count_;
  BlockingSocket listener_;
  FileDescriptor epoll_;
  std::map<int64_t, Channel> channels_;
  std::map<int, Connection> connections_;
};

}  // namespace

void RunBarrierServer(const std::string& address, uint64_t host_count) {
  BarrierServer(address, host_count).ServeClients();
}

Barrier::Barrier(const std::string& address, BarrierChannel channel)
    : connection_(BlockingSocket::Connect(address)) {
  connection_.SendInteger(static_cast<int64_t>(channel));
}

int64_t Barrier::ReduceMaximum(int64_t value) const {
  connection_.SendInteger(value);
  const std::optional<int64_t> maximum = connection_.ReceiveInteger();
  if (!maximum) throw std::runtime_error("the barrier server closed the connection");
  return *maximum;
}

}  // namespace tidepool::bench
