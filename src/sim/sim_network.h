#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "base/random.h"
#include "base/token_bucket.h"
#include "io/network.h"
#include "sim/sim_clock.h"

namespace tidepool {

class SimListener;
struct SimPipe;

struct SimNetworkOptions {
  Duration latency = 100us;  // One way, between machines.
  Duration jitter = 20us;    // A uniform addition to the latency.
  // Busy connections share a link equally, one segment at a time.
  size_t segment_size = 32 << 10;
  // A sender blocks while this many bytes are in flight or unread.
  size_t window_size = 256 << 10;
  // The first connection between two machines sets up their path, as address resolution or a
  // tunnel does. That occupies each machine for `path_setup_cost`, one path at a time, and then
  // takes a lognormal time whose median is `path_setup_delay` and whose p99 is ten times that.
  Duration path_setup_cost{};
  Duration path_setup_delay{};
  // The median limit on each direction of a path, as packet loss sets it; 0 is unlimited. The
  // limits are lognormal, and 2% are below half of the median.
  double path_rate = 0;
  // A blocked packet is sent again after this time, which doubles with each loss. Connections then
  // recover one by one after a partition. With 0, all recover as soon as it ends.
  Duration retransmission_timeout{};
};

// One machine's end of its path to another machine.
struct SimPath {
  TimePoint ready_time;
  bool is_initiator = false;  // This machine opened the first connection.
  uint64_t received_bytes = 0;
  TokenBucket receive_limit{0, 0ns};
};

// A machine's connection to the network. Tests may change its fields at any time.
struct SimLink {
  std::string name;
  TokenBucket uplink{0, 0ns};
  TokenBucket downlink{0, 0ns};
  Duration extra_latency{};           // Added to what the machine sends.
  double corruption_probability = 0;  // Of one flipped bit in each segment that it sends.
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  std::map<std::string, SimPath> paths;  // By the other machine's name.
  TimePoint path_setup_end_time;
};

// Reliable streams between machines, which are addressed as "NAME:PORT". Traffic inside a machine
// bypasses its link. There is no TLS, so every peer has all roles.
class SimNetwork {
 public:
  SimNetwork(Clock& clock, uint64_t seed, SimNetworkOptions options)
      : clock_(clock), random_(seed), options_(options) {}

  // Holds back traffic from machine `from` to machine `to` until the matching Unblock(), as TCP
  // does when packets are dropped. "*" matches every machine. Blocks nest.
  void Block(const std::string& from, const std::string& to);
  void Unblock(const std::string& from, const std::string& to);

  SimLink& AddLink(const std::string& name);
  // Returns the Network of the process with `clock` on the machine with `link`.
  std::unique_ptr<Network> Attach(SimLink& link, SimClock& clock);

  // A hash of the time and size of every delivery, which equal runs share.
  [[nodiscard]] uint64_t trace_hash() const { return trace_hash_; }

 private:
  friend class SimListener;
  friend class SimProcessNetwork;
  friend class SimStream;

  [[nodiscard]] bool IsBlocked(const SimLink& from, const SimLink& to) const;
  Duration DrawLatency(const SimLink& from, const SimLink& to);
  // Waits until the path between `from` and `to` is set up.
  Task<> WaitForPath(SimLink& from, SimLink& to);
  // Waits for one packet to travel from `from` to `to`.
  Task<> TransferPacket(const SimLink& from, const SimLink& to);
  // Waits until a packet from `from` to `to` is no longer blocked.
  Task<> WaitForRetransmission(const SimLink& from, const SimLink& to);
  // Sends one segment. Empty `bytes` close the pipe.
  void SendSegment(const std::shared_ptr<SimPipe>& pipe, Buffer bytes);
  Task<> DeliverSegments(std::shared_ptr<SimPipe> pipe);

  Clock& clock_;
  Random random_;
  SimNetworkOptions options_;
  std::map<std::string, SimLink> links_;
  // Keyed by machine name, and port or "unix:PATH".
  std::map<std::pair<std::string, std::string>, SimListener*> listeners_;
  std::multiset<std::pair<std::string, std::string>> blocks_;
  Signal unblocked_;
  uint64_t trace_hash_ = 0;
  TaskGroup deliveries_;
};

}  // namespace tidepool
