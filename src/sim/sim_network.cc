#include "sim/sim_network.h"

#include <list>

#include "base/checksum.h"
#include "sim/sim_stream.h"

namespace tidepool {
namespace {

constexpr Duration kLocalLatency = 5us;
constexpr double kPathRateSigma = 0.34;
constexpr uint16_t kFirstEphemeralPort = 32768;

using ListenerKey = std::pair<std::string, std::string>;

Result<ListenerKey> ResolveAddress(const Address& address, const SimLink& local) {
  if (address.starts_with(kUnixAddressPrefix)) return ListenerKey(local.name, address);
  return ParseHostPort(address).transform([&](const HostPort& parsed) {
    const bool is_local =
        parsed.host == "0.0.0.0" || parsed.host == "127.0.0.1" || parsed.host == "localhost";
    return ListenerKey(is_local ? local.name : parsed.host, std::to_string(parsed.port));
  });
}

}  // namespace

class SimListener final : public Listener {
 public:
  SimListener(SimNetwork& network, SimClock& clock, ListenerKey key, ListenOptions options)
      : network_(network),
        clock_(clock),
        key_(std::move(key)),
        is_unix_(key_.second.starts_with(kUnixAddressPrefix)),
        address_(is_unix_ ? key_.second : key_.first + ":" + key_.second),
        options_(std::move(options)) {
    network_.listeners_.emplace(key_, this);
  }
  ~SimListener() override { network_.listeners_.erase(key_); }

  Task<std::unique_ptr<Stream>> Accept() override {
    while (backlog_.empty()) co_await connected_.Wait();
    co_await clock_.WaitUntilResumed();
    auto stream = std::move(backlog_.front());
    backlog_.pop_front();
    co_return stream;
  }

  [[nodiscard]] const Address& address() const override { return address_; }

  // Queues the server's end of a new connection and returns the client's end.
  std::unique_ptr<Stream> AddConnection(SimLink& client, SimClock& client_clock) {
    SimLink& server = network_.links_.at(key_.first);
    auto requests = std::make_shared<SimPipe>(&client, &server);
    auto replies = std::make_shared<SimPipe>(&server, &client);
    PeerIdentity client_identity{.address = is_unix_ ? address_ : client.name + ":0"};
    PeerIdentity server_identity{.address = address_};
    if (is_unix_) {
      client_identity.process = server_identity.process = PeerIdentity::LocalProcess{};
      if (const auto& file = options_.shared_descriptor)
        server_identity.shared_descriptor = {file, &file->get()};
    }
    backlog_.push_back(
        std::make_unique<SimStream>(network_, clock_, requests, replies, client_identity));
    connected_.NotifyAll();
    return std::make_unique<SimStream>(network_, client_clock, replies, requests, server_identity);
  }

 private:
  SimNetwork& network_;
  SimClock& clock_;
  ListenerKey key_;
  bool is_unix_;
  Address address_;
  ListenOptions options_;
  std::list<std::unique_ptr<Stream>> backlog_;
  Signal connected_;
};

class SimProcessNetwork final : public Network {
 public:
  SimProcessNetwork(SimNetwork& network, SimLink& link, SimClock& clock)
      : network_(network), link_(link), clock_(clock) {}

  Task<Result<std::unique_ptr<Stream>>> Connect(Address address, Security /*security*/) override {
    const auto key = ResolveAddress(address, link_);
    if (!key) co_return std::unexpected(key.error());
    const auto server = network_.links_.find(key->first);
    SimLink& responder = server == network_.links_.end() ? link_ : server->second;
    co_await network_.WaitForPath(link_, responder);
    co_await network_.TransferPacket(link_, responder);
    co_await network_.TransferPacket(responder, link_);
    co_await clock_.WaitUntilResumed();
    const auto listener = network_.listeners_.find(*key);
    if (listener == network_.listeners_.end()) {
      co_return MakeError(ErrorCode::kUnavailable, "connection to {}: Connection refused", address);
    }
    co_return listener->second->AddConnection(link_, clock_);
  }

  Result<std::unique_ptr<Listener>> Listen(const Address& address, ListenOptions options) override {
    auto key = ResolveAddress(address, link_);
    if (!key) return std::unexpected(key.error());
    if (key->second == "0") {
      uint16_t port = kFirstEphemeralPort;
      while (network_.listeners_.contains({key->first, std::to_string(port)})) ++port;
      key->second = std::to_string(port);
    }
    if (key->first != link_.name || network_.listeners_.contains(*key)) {
      return MakeError(ErrorCode::kIoError, "cannot listen on {}: it is in use or not on {}",
                       address, link_.name);
    }
    return std::make_unique<SimListener>(network_, clock_, std::move(*key), std::move(options));
  }

 private:
  SimNetwork& network_;
  SimLink& link_;
  SimClock& clock_;
};

void SimNetwork::Block(const std::string& from, const std::string& to) {
  blocks_.emplace(from, to);
}

void SimNetwork::Unblock(const std::string& from, const std::string& to) {
  blocks_.extract({from, to});
  unblocked_.NotifyAll();
}

SimLink& SimNetwork::AddLink(const std::string& name) {
  return links_.emplace(name, SimLink{.name = name}).first->second;
}

std::unique_ptr<Network> SimNetwork::Attach(SimLink& link, SimClock& clock) {
  return std::make_unique<SimProcessNetwork>(*this, link, clock);
}

bool SimNetwork::IsBlocked(const SimLink& from, const SimLink& to) const {
  return !blocks_.empty() && &from != &to &&
         (blocks_.contains({from.name, to.name}) || blocks_.contains({from.name, "*"}) ||
          blocks_.contains({"*", to.name}));
}

Duration SimNetwork::DrawLatency(const SimLink& from, const SimLink& to) {
  if (&from == &to) return kLocalLatency;
  return options_.latency + from.extra_latency +
         Duration(random_() % (options_.jitter.count() + 1));
}

Task<> SimNetwork::WaitForPath(SimLink& from, SimLink& to) {
  if (&from == &to) co_return;
  const TimePoint now = clock_.Now();
  const auto [path, is_new] = from.paths.try_emplace(to.name, now, /*is_initiator=*/true);
  TimePoint& ready_time = path->second.ready_time;
  if (is_new) {
    for (TimePoint* end_time : {&from.path_setup_end_time, &to.path_setup_end_time}) {
      *end_time = std::max(*end_time, now) + options_.path_setup_cost;
      ready_time = std::max(ready_time, *end_time);
    }
    if (options_.path_setup_delay > 0s) {
      ready_time += FromSeconds(ToSeconds(options_.path_setup_delay) *
                                std::lognormal_distribution()(random_));
    }
    const auto reverse_path = to.paths.try_emplace(from.name, ready_time).first;
    if (options_.path_rate > 0) {
      for (SimPath* end : {&path->second, &reverse_path->second}) {
        end->receive_limit.set_rate(options_.path_rate *
                                    std::lognormal_distribution(0.0, kPathRateSigma)(random_));
      }
    }
  }
  if (ready_time > now) co_await clock_.SleepUntil(ready_time);
}

Task<> SimNetwork::TransferPacket(const SimLink& from, const SimLink& to) {
  co_await clock_.Sleep(DrawLatency(from, to));
  co_await WaitForRetransmission(from, to);
}

Task<> SimNetwork::WaitForRetransmission(const SimLink& from, const SimLink& to) {
  for (Duration timeout = options_.retransmission_timeout; IsBlocked(from, to); timeout *= 2) {
    if (timeout > 0ns) {
      co_await clock_.Sleep(timeout);
    } else {
      co_await unblocked_.Wait();
    }
  }
}

void SimNetwork::SendSegment(const std::shared_ptr<SimPipe>& pipe, Buffer bytes) {
  SimLink& from = *pipe->from;
  if (&from != pipe->to && !bytes.empty()) {
    from.sent_bytes += bytes.size();
    if (std::bernoulli_distribution(from.corruption_probability)(random_)) {
      bytes.data()[random_() % bytes.size()] ^= std::byte{1};
    }
  }
  if (pipe->in_flight.empty()) deliveries_.Spawn(DeliverSegments(pipe));
  pipe->window_bytes += bytes.size();
  pipe->in_flight.push_back({clock_.Now() + DrawLatency(from, *pipe->to), std::move(bytes)});
}

Task<> SimNetwork::DeliverSegments(std::shared_ptr<SimPipe> pipe) {
  SimLink& to = *pipe->to;
  for (; !pipe->in_flight.empty(); pipe->in_flight.pop_front()) {
    auto& [arrival_time, bytes] = pipe->in_flight.front();
    if (arrival_time > clock_.Now()) co_await clock_.SleepUntil(arrival_time);
    if (IsBlocked(*pipe->from, to)) co_await WaitForRetransmission(*pipe->from, to);
    if (pipe->from != &to) {
      if (pipe->path == nullptr) pipe->path = &to.paths.at(pipe->from->name);
      const auto size = static_cast<double>(bytes.size());
      const TimePoint end = std::max(to.downlink.Reserve(size, clock_.Now()),
                                     pipe->path->receive_limit.Reserve(size, clock_.Now()));
      if (end > clock_.Now()) co_await clock_.SleepUntil(end);
      to.received_bytes += bytes.size();
      pipe->path->received_bytes += bytes.size();
    }
    trace_hash_ = MixBits(trace_hash_ + clock_.Now().time_since_epoch().count()) + bytes.size();
    if (bytes.empty()) {
      pipe->is_closed = true;
      if (const auto reverse = pipe->reverse.lock()) reverse->writable.NotifyAll();
    } else {
      pipe->unread.push_back(std::move(bytes));
    }
    pipe->readable.NotifyAll();
  }
}

}  // namespace tidepool
