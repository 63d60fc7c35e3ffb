#pragma once

#include <list>
#include <memory>

#include "sim/sim_network.h"

namespace tidepool {

// One direction of a simulated connection. Internal to src/sim.
struct SimPipe {
  struct Segment {
    TimePoint arrival_time;
    Buffer bytes;
  };

  SimLink* from = nullptr;
  SimLink* to = nullptr;
  SimPath* path = nullptr;  // In `to`, once a segment has crossed it.
  std::weak_ptr<SimPipe> reverse;
  std::list<Segment> in_flight;
  std::list<Buffer> unread;
  size_t window_bytes = 0;  // In flight or unread.
  bool is_closed = false;   // The sender's close has arrived.
  Signal readable;
  Signal writable;
};

class SimStream final : public Stream {
 public:
  SimStream(SimNetwork& network, SimClock& clock, std::shared_ptr<SimPipe> input,
            std::shared_ptr<SimPipe> output, PeerIdentity peer);
  ~SimStream() override;

  Task<Result<size_t>> ReadSome(MutableByteView buffer) override;
  Task<Status> WriteParts(std::span<const ByteView> parts) override;
  Task<Status> Handshake() override { co_return Status{}; }
  [[nodiscard]] const PeerIdentity& peer() const override { return peer_; }
  [[nodiscard]] bool IsClosed() const override { return input_->is_closed; }

 private:
  Task<Status> WriteSegment(Buffer segment);

  SimNetwork& network_;
  SimClock& clock_;
  std::shared_ptr<SimPipe> input_;
  std::shared_ptr<SimPipe> output_;
  PeerIdentity peer_;
};

}  // namespace tidepool
