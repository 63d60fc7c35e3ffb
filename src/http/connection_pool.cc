#include "http/connection_pool.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <utility>

#include "base/units.h"

namespace tidepool {
namespace {

// Shorter than the keep-alive timeouts of servers, so that a pooled connection is rarely closed.
constexpr Duration kPoolTimeout = 15s;
constexpr size_t kInitialHandshakeLimit = 8;
// Encrypting this much costs a server less than a TLS handshake.
constexpr uint64_t kMaxDrainSize = 256 * kKiB;
constexpr Duration kMinBodyDrainTimeout = 20ms;
// A response is awaited for this multiple of the mean latency. Its connection may be dead.
constexpr int kDrainLatencyFactor = 3;
constexpr int kLatencySampleCount = 8;

Task<Status> DiscardBody(HttpConnection& connection) {
  co_return DiscardValue(co_await connection.ReadWholeBody(kMaxDrainSize));
}

}  // namespace

ConnectionPool::ConnectionPool(Runtime& runtime, Connector connect)
    : runtime_(runtime), connect_(std::move(connect)), handshake_limit_(kInitialHandshakeLimit) {}

ConnectionPool::ConnectionPtr ConnectionPool::TakeIdleConnection() {
  if (idle_connections_.empty()) return nullptr;
  ConnectionPtr connection = std::move(idle_connections_.back());
  idle_connections_.pop_back();
  return connection;
}

Task<Result<ConnectionPool::ConnectionPtr>> ConnectionPool::WaitForConnection() {
  Request request;
  requests_.push_back(request);
  ++request_count_;
  const boost::scope::defer_guard on_exit([&] {
    if (!request.finished.is_set()) --request_count_;
  });
  StartHandshakes();
  co_await request.finished.Wait();
  co_return std::move(request.connection);
}

void ConnectionPool::Release(ConnectionPtr connection) {
  if (!requests_.empty()) {
    CompleteOldestRequest(std::move(connection));
  } else if (runtime_.network().GetConnectionLoad() <= kMaxIdleConnectionLoad) {
    idle_connections_.push_back(std::move(connection));
    if (expiry_task_.empty()) expiry_task_.Spawn(CloseExpiredConnections());
  }
}

void ConnectionPool::Drain(ConnectionPtr connection, uint64_t body_size) {
  if (connection->GetRemainingBodySize().value_or(body_size) > kMaxDrainSize) return;
  ++drain_count_;
  tasks_.Spawn(RunDrain(std::move(connection)));
}

void ConnectionPool::RecordLatency(Duration latency) {
  mean_latency_ += mean_latency_ == 0s ? latency : (latency - mean_latency_) / kLatencySampleCount;
}

void ConnectionPool::CloseConnectionsIdleSince(TimePoint time) {
  std::erase_if(idle_connections_,
                [&](const auto& connection) { return connection->last_activity_time() <= time; });
}

// A draining connection takes the place of a handshake, so cancellations add no requests at the
// server.
void ConnectionPool::StartHandshakes() {
  if (handshake_count_ == 0) handshake_limit_ = kInitialHandshakeLimit;
  while (handshake_count_ < handshake_limit_ && handshake_count_ + drain_count_ < request_count_) {
    ++handshake_count_;
    tasks_.Spawn(RunHandshake());
  }
}

Task<> ConnectionPool::RunHandshake() {
  const TimePoint start_time = runtime_.clock().Now();
  Result<ConnectionPtr> connection = co_await connect_();
  --handshake_count_;
  if (connection) {
    handshake_duration_ = runtime_.clock().Now() - start_time;
    ++handshake_limit_;
    Release(std::move(*connection));
    StartHandshakes();
    co_return;
  }
  handshake_limit_ = kInitialHandshakeLimit;
  // The callers back off, except for those that another handshake can serve.
  do {
    if (!requests_.empty()) CompleteOldestRequest(std::unexpected(connection.error()));
  } while (request_count_ > handshake_count_);
}

Task<> ConnectionPool::RunDrain(ConnectionPtr connection) {
  Clock& clock = runtime_.clock();
  Status status;
  if (!connection->IsHeadComplete()) {
    // Waiting costs the server nothing. A timeout is a sample too, so that the mean follows a
    // growing queue even if every request is cancelled.
    const TimePoint send_time = connection->last_activity_time();
    const Duration timeout = kDrainLatencyFactor * std::max(mean_latency_, handshake_duration_);
    status = co_await WithDeadline(clock, send_time + timeout, connection->ResumeHead());
    RecordLatency(clock.Now() - send_time);
  }
  if (status) {
    status = co_await WithTimeout(clock, std::max(handshake_duration_, kMinBodyDrainTimeout),
                                  DiscardBody(*connection));
  }
  --drain_count_;
  if (status && connection->IsReusable()) Release(std::move(connection));
  StartHandshakes();
}

void ConnectionPool::CompleteOldestRequest(Result<ConnectionPtr> connection) {
  Request& request = requests_.front();
  requests_.pop_front();
  --request_count_;
  request.connection = std::move(connection);
  request.finished.Set();
}

Task<> ConnectionPool::CloseExpiredConnections() {
  Clock& clock = runtime_.clock();
  while (!idle_connections_.empty()) {
    co_await clock.SleepUntil(idle_connections_.front()->last_activity_time() + kPoolTimeout);
    CloseConnectionsIdleSince(clock.Now() - kPoolTimeout);
  }
}

}  // namespace tidepool
