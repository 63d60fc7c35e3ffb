// What the load generators of the control plane share.
#pragma once

#include <cstdlib>
#include <print>

#include "control/host_agent.h"
#include "control/pin_session.h"
#include "control/process_table_testing.h"

namespace tidepool {

template <typename T>
T GetValueOrExit(Result<T> result) {
  if (!result) {
    std::println(stderr, "{}", result.error().message);
    std::_Exit(1);
  }
  return std::move(result).value();
}

inline std::string GetHostName(size_t index) { return std::format("load-{:05}", index); }

// The addresses are on the loopback network. With the default `host_prefix` they have 29 bytes,
// like a short DNS name.
inline Member MakeMember(size_t index, size_t thread_count,
                         std::string_view host_prefix = "::ffff:") {
  constexpr size_t kHostsPerRack = 32;
  constexpr uint16_t kFirstPort = 7500;
  Member member{.name = GetHostName(index),
                .rack = std::format("rack-{:04}", index / kHostsPerRack),
                .capacity = 8'000'000'000'000};
  const std::string host = std::format("{}127.{}.{}.{}", host_prefix, 100 + (index / 16384),
                                       100 + (index / 128 % 128), 100 + (index % 128));
  for (size_t thread = 0; thread < thread_count; ++thread)
    member.addresses.Append(FormatHostPort(host, kFirstPort + thread));
  return member;
}

// The machine's real process table under a boot id of its own, as a separate machine would have.
class HostProcessTable final : public SimulatedProcessTable {
 public:
  explicit HostProcessTable(std::string boot_id) : boot_id_(std::move(boot_id)) {}

  [[nodiscard]] ProcessIdentity GetOwnIdentity() const override {
    return ReplaceBootId(own_identity_, boot_id_);
  }
  [[nodiscard]] std::optional<ProcessIdentity> FindProcess(int32_t pid) const override {
    return system_.FindProcess(pid).transform(std::bind_back(ReplaceBootId, boot_id_));
  }
  [[nodiscard]] bool HasExited(const ProcessIdentity& process) const override {
    return system_.HasExited(ReplaceBootId(process, own_identity_.boot_id));
  }

 private:
  static ProcessIdentity ReplaceBootId(ProcessIdentity process, const std::string& boot_id) {
    process.boot_id = boot_id;
    return process;
  }

  const ProcessTable& system_ = GetSystemProcessTable();
  ProcessIdentity own_identity_ = system_.GetOwnIdentity();
  std::string boot_id_;
};

// Sends a node's heartbeats and pin reports, and holds no member list: one machine has no memory
// for 16,384 lists of 16,384 members.
class HeartbeatHost {
 public:
  HeartbeatHost(Runtime& runtime, std::shared_ptr<RpcClient> rpc, std::vector<Address> metadata,
                Member member, bool is_compact = true)
      : runtime_(runtime),
        rpc_(std::move(rpc)),
        metadata_(std::move(metadata)),
        member_(std::move(member)),
        is_compact_(is_compact) {}

  // Returns after the first reply of each metadata node.
  Task<> Start() {
    for (const Address& address : metadata_) tasks_.Spawn(SendHeartbeats(address));
    while (connected_count_ < metadata_.size()) co_await runtime_.clock().Sleep(500ms);
    tasks_.Spawn(SynchronizePins());
  }

  Task<> Stop() {
    tasks_.CancelAll();
    co_return;
  }

  [[nodiscard]] const Member& member() const { return member_; }
  [[nodiscard]] ProcessIdentity GetProcess() const { return processes_.GetOwnIdentity(); }
  MetaChannel& service() { return service_; }
  PinSession& pins() { return pins_; }

 private:
  Task<> SendHeartbeats(Address address) {
    wire::HeartbeatT heartbeat{.member = SerializeToString(EncodeMember(member_, is_compact_)),
                               .boot_id = member_.name,
                               .session_id = pins_.id()};
    for (bool is_connected = false;;) {
      const TimePoint start = runtime_.clock().Now();
      const auto reply = DecodeReply<wire::HeartbeatReplyT>(co_await rpc_->CallUnary(
          address, kHeartbeat.GetId(), {Serialize(heartbeat)}, 2 * kMaxHeartbeatInterval));
      if (reply) {
        if (!std::exchange(is_connected, true)) ++connected_count_;
        heartbeat.member_list_number = reply->member_list_number;
        if (is_compact_) heartbeat.interval_ms = reply->interval_ms;
        interval_ = std::max<Duration>(heartbeat.interval_ms * 1ms, kHeartbeatInterval);
        service_.set_heartbeat_interval(interval_);
      }
      co_await runtime_.clock().SleepUntil(start + (reply ? 100ms : 2s));
    }
  }

  Task<> SynchronizePins() {
    while (true) {
      std::ignore = co_await pins_.Synchronize();
      co_await runtime_.clock().Sleep(ComputePinSynchronizationInterval(interval_));
    }
  }

  Runtime& runtime_;
  std::shared_ptr<RpcClient> rpc_;
  std::vector<Address> metadata_;
  Member member_;
  bool is_compact_;
  MetaChannel service_{runtime_, *rpc_, metadata_, 10s};
  HostProcessTable processes_{member_.name};
  PinMarkers markers_{runtime_, processes_};
  PinSession pins_{
      runtime_, service_, {.host = member_.name, .boot_ids = {member_.name}, .markers = &markers_}};
  size_t connected_count_ = 0;
  Duration interval_ = kHeartbeatInterval;
  TaskGroup tasks_;
};

}  // namespace tidepool
