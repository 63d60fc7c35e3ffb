#include "meta/membership/membership.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/log.h"
#include "control/member_cache.h"

namespace tidepool {
namespace {

constexpr size_t kMaxSourceErrorSize = 512;
// Every member fetches every new list, so larger clusters batch their changes for longer.
constexpr Duration kMinUpdateInterval = 200ms;
constexpr Duration kMaxUpdateInterval = 1s;
constexpr Duration kUpdateIntervalPerMember = 250us;
constexpr Duration kRefreshInterval = 900ms;
// Heartbeats, polls and pings recur with the interval however slow this node is, so they could take
// all of its time. The interval of a large cluster therefore covers this many waits in its queue.
constexpr int kQueueDelaysPerInterval = 16;
constexpr int kMaxContradictionCount = 8;
constexpr size_t kMaxCachedUpdateCount = 64;
constexpr size_t kMaxAddressCount = 256;

bool IsListed(const Member& member) { return !member.addresses.empty(); }

Status ValidateMember(const Member& member) {
  if (!IsListed(member) || member.addresses.size() > kMaxAddressCount) {
    return MakeError(ErrorCode::kInvalidArgument, "a node has 1 to {} addresses, not {}",
                     kMaxAddressCount, member.addresses.size());
  }
  Status status = ValidateLabel("node name", member.name);
  if (status && !member.rack.empty()) status = ValidateLabel("rack", member.rack);
  for (const AddressRange& range : member.addresses.ranges()) {
    if (status) status = ValidateLabel("address", range.first);
  }
  return status;
}

}  // namespace

MemberHead MakeInitialMemberHead(uint64_t epoch_number) {
  constexpr uint64_t kListsPerEpoch = 1'000'000'000;
  const uint64_t number = (epoch_number - 1) * kListsPerEpoch;
  return {.number = number, .last_removal_number = number};
}

Task<Status> Membership::Refresh() {
  const Result<CatalogEntry> entry = co_await context_.catalog.ReadEntry(kMemberHeadKey);
  if (entry) last_refresh_time_ = context_.runtime.clock().Now();
  if (!entry || entry->revision == head_revision_) co_return DiscardValue(entry);
  co_return co_await ReadChanges();
}

Task<Status> Membership::ReadChanges() {
  const Revision initial_revision = head_revision_;
  const Result<MemberChanges> changes =
      co_await ReadMemberChanges(context_.catalog, head_, head_revision_);
  if (!changes) co_return std::unexpected(changes.error());
  last_refresh_time_ = context_.runtime.clock().Now();
  // A concurrent call has applied this list or a newer one.
  if (head_revision_ != initial_revision && changes->revision <= head_revision_) co_return {};
  ApplyChanges(*changes);
  if (changes->is_whole_list) min_base_number_ = changes->head.last_removal_number;
  head_ = changes->head;
  updates_.clear();
  head_revision_ = changes->revision;
  co_return {};
}

void Membership::ApplyChanges(const MemberChanges& changes) {
  for (const auto& [name, record] : changes.records) {
    Node& node = nodes_[name];
    if (record.list_number == node.listed.list_number) continue;
    if (!IsListed(record.member)) {
      node = {.listed = record};
      continue;
    }
    if (record.member.is_available || !IsListed(node.listed.member)) {
      if (IsListed(node.listed.member) && !IsRecent(node.evidence_time)) {
        node.contradiction_count = std::min(node.contradiction_count + 1, kMaxContradictionCount);
      }
      node.evidence_time = observed_time_;
    }
    if (node.unlisted_report == record.member) node.unlisted_report.reset();
    node.listed = record;
  }
  if (!changes.is_whole_list) return;
  for (auto& [name, node] : nodes_) {
    if (IsListed(node.listed.member) && !changes.records.contains(name))
      node = {.listed = {{.name = name}, changes.head.number}};
  }
}

Task<> Membership::MaintainList() {
  Clock& clock = context_.runtime.clock();
  UpdateHeartbeatInterval({});
  TaskGroup queue_probe;
  for (uint64_t round_id = context_.round_id();;) {
    const TimePoint start = clock.Now();
    // Other metadata nodes get the same heartbeats, so a conflict usually reveals their writes.
    bool has_more = true;
    if (start - last_refresh_time_ >= kRefreshInterval) has_more = (co_await Refresh()).has_value();
    while (has_more) has_more = (co_await WriteChanges()).value_or(false);
    if (std::exchange(announced_number_, head_.number) != head_.number) list_changed_.NotifyAll();
    // Collection waits for each node's report in a new pin round.
    if (std::exchange(round_id, context_.round_id()) != context_.round_id() ||
        context_.catalog.ended().is_set()) {
      round_ended_.NotifyAll();
    }
    std::erase_if(heartbeat_times_by_boot_id_,
                  [&](const auto& entry) { return !IsRecent(entry.second); });
    const Duration interval = std::clamp<Duration>(kUpdateIntervalPerMember * nodes_.size(),
                                                   kMinUpdateInterval, kMaxUpdateInterval);
    if (heartbeat_interval_ > kHeartbeatInterval && queue_probe.empty())
      queue_probe.Spawn(MeasureQueueDelay());
    co_await clock.Sleep(interval);
    const Duration elapsed_time = std::min(clock.Now() - start, 2 * interval);
    observed_time_ += elapsed_time;
    UpdateHeartbeatInterval(elapsed_time);
  }
}

// A worker's result waits behind the ready sockets, like a request.
Task<> Membership::MeasureQueueDelay() {
  Clock& clock = context_.runtime.clock();
  const TimePoint start = clock.Now();
  co_await context_.runtime.RunOnWorker([] {});
  queue_delay_ = clock.Now() - start;
}

// It decreases slowly, so that the absence timeout covers the replies that are still delayed.
void Membership::UpdateHeartbeatInterval(Duration elapsed_time) {
  const size_t member_count = std::ranges::count_if(
      nodes_ | std::views::values,
      [](const Node& node) { return IsListed(node.listed.member) || node.unlisted_report; });
  Duration interval = ComputeHeartbeatInterval(member_count);
  if (interval > kHeartbeatInterval)
    interval = std::clamp(kQueueDelaysPerInterval * queue_delay_, interval, kMaxHeartbeatInterval);
  heartbeat_interval_ = std::max(interval, heartbeat_interval_ - (elapsed_time / 4));
}

Duration Membership::GetAbsenceTimeout() const {
  return context_.config.absence_timeout + (2 * (heartbeat_interval_ - kHeartbeatInterval));
}

std::optional<Member> Membership::GetChange(const Node& node) const {
  if (node.unlisted_report) return node.unlisted_report;
  const Member& member = node.listed.member;
  if (!IsListed(member)) return std::nullopt;
  // Measured to the latest heartbeat of any node: a metadata node that receives none is more
  // likely to be partitioned itself, and changes nothing.
  const Duration silence = last_heartbeat_time_ - node.evidence_time;
  const Duration absence_timeout = GetAbsenceTimeout() * (1 << node.contradiction_count);
  if (silence <= absence_timeout) return std::nullopt;
  if (member.is_available) {
    Member absent = member;
    absent.is_available = false;
    return absent;
  }
  if (silence > absence_timeout + context_.config.member_timeout)
    return Member{.name = member.name};
  return std::nullopt;
}

Task<Result<bool>> Membership::WriteChanges() {
  MemberTransactionBuilder builder(head_, head_revision_);
  for (const Node& node : nodes_ | std::views::values) {
    if (std::optional<Member> member = GetChange(node))
      builder.AddChange(node.listed, std::move(*member));
    if (builder.IsFull()) break;
  }
  if (builder.change_count() == 0) co_return false;
  const Result<CatalogReply> reply = co_await context_.catalog.Execute(builder.Finish());
  if (!reply) co_return std::unexpected(reply.error());
  if (reply->succeeded) {
    LogInfo("member list changed",
            {{"number", builder.list_number()}, {"change_count", builder.change_count()}});
  }
  const bool has_more = !reply->succeeded || builder.IsFull();
  co_return (co_await ReadChanges()).transform([&] { return has_more; });
}

Result<bool> Membership::RecordHeartbeat(const Member& member, wire::HeartbeatT heartbeat) {
  if (heartbeat.activity.size() > kMaxActivitySize) {
    return MakeError(ErrorCode::kInvalidArgument, "a heartbeat's activity exceeds {} bytes",
                     kMaxActivitySize);
  }
  const auto known = nodes_.find(member.name);
  const bool is_unchanged =
      known != nodes_.end() && IsListed(member) && member == known->second.listed.member;
  if (Status valid = is_unchanged ? Status() : ValidateMember(member); !valid)
    return std::unexpected(valid.error());
  if (!HasRecentHeartbeat()) {
    // A partition of this metadata node has ended, and the other nodes need time to reconnect.
    for (Node& node : nodes_ | std::views::values) node.evidence_time = observed_time_;
  }
  Node& node = is_unchanged ? known->second : nodes_[member.name];
  heartbeat_times_by_boot_id_[heartbeat.boot_id] = last_heartbeat_time_ = observed_time_;
  if (!node.claims.RecordHeartbeat(
          {heartbeat.start_time_ms, member.addresses.front(), !member.is_available}, observed_time_,
          observed_time_ - GetAbsenceTimeout())) {
    return false;
  }
  node.unlisted_report = is_unchanged ? std::nullopt : std::optional(member);
  node.heartbeat = std::move(heartbeat);
  node.heartbeat_time = node.evidence_time = observed_time_;
  node.contradiction_count = 0;
  return true;
}

Task<uint64_t> Membership::DelayHeartbeatReply(const std::string& name, uint64_t number,
                                               Duration max_interval) {
  Clock& clock = context_.runtime.clock();
  const Duration interval = std::clamp(max_interval, kHeartbeatInterval, heartbeat_interval_);
  if (interval == kHeartbeatInterval) {
    if (number == announced_number_)
      co_await WaitUntil(clock, clock.Now() + interval, list_changed_);
    co_return announced_number_;
  }
  // Jitter spreads the members that have connected at the same time.
  std::uniform_int_distribution<Duration::rep> jitter(0, interval.count() / 8);
  const TimePoint deadline = clock.Now() + interval - Duration(jitter(context_.runtime.random()));
  const Node& node = nodes_.at(name);
  if (!node.unlisted_report && node.listed.list_number <= number)
    co_await WaitUntil(clock, deadline, round_ended_);
  // Early replies to all members that are still unlisted would slow the writes that list them.
  while ((node.unlisted_report || node.listed.list_number > announced_number_) &&
         clock.Now() < deadline)
    co_await WaitUntil(clock, deadline, list_changed_);
  co_return announced_number_;
}

Buffer Membership::GetSerializedUpdate(const wire::MemberRequestT& request) {
  const bool has_base =
      request.cluster_id == context_.epoch().cluster_id && request.number >= min_base_number_;
  const uint64_t base_number = has_base ? std::min(request.number, head_.number) : 0;
  if (updates_.size() > kMaxCachedUpdateCount) updates_.clear();
  Buffer& update = updates_[{base_number, request.is_compact}];
  if (update.empty()) update = SerializeUpdate(base_number, request.is_compact);
  return update;
}

Buffer Membership::SerializeUpdate(uint64_t base_number, bool is_compact) const {
  MemberUpdateBuilder builder(context_.epoch().cluster_id, head_.number, base_number, is_compact);
  for (const Node& node : nodes_ | std::views::values) {
    const MemberRecord& record = node.listed;
    builder.AddMember(record.member, {record.list_number, record.GetDescriptionNumber()});
  }
  return builder.Finish();
}

std::vector<wire::NodeStatusT> Membership::GetNodeStatuses(bool is_compact) const {
  std::vector<wire::NodeStatusT> statuses;
  for (const Node& node : nodes_ | std::views::values) {
    if (IsListed(node.listed.member)) statuses.push_back(GetNodeStatus(node, is_compact));
  }
  return statuses;
}

wire::NodeStatusT Membership::GetNodeStatus(const Node& node, bool is_compact) const {
  wire::MemberT member = EncodeMember(node.listed.member, is_compact);
  member.is_available = member.is_available && IsRecent(node.evidence_time);
  std::string problem = node.claims.DescribeConflict();
  if (member.is_available && node.heartbeat.is_certificate_expired)
    problem = "its certificate has expired, so new connections fail";
  if (problem.empty() && member.is_available && !node.heartbeat.source_error.empty())
    problem =
        "cannot use the source: " + node.heartbeat.source_error.substr(0, kMaxSourceErrorSize);
  return {.member = SerializeToString(member),
          .heartbeat_age_ms = node.heartbeat_time.transform(
              [&](Duration time) { return (observed_time_ - time) / 1ms; }),
          .metrics_address = node.heartbeat.metrics_address,
          .activity = node.heartbeat.activity,
          .problem = std::move(problem)};
}

wire::ClusterDescriptionT Membership::DescribeNode(const std::string& name) const {
  wire::ClusterDescriptionT description;
  for (const Node& node : nodes_ | std::views::values) {
    if (!IsListed(node.listed.member)) continue;
    ++description.node_count;
    description.address_count += node.listed.member.addresses.size();
    if (node.listed.member.name == name)
      description.nodes = {GetNodeStatus(node, /*is_compact=*/false)};
  }
  return description;
}

bool Membership::IsStale(const wire::PinGroupT& group) const {
  if (IsRecent(Duration::zero())) return false;  // This node has just started.
  const std::string& boot_id = group.holders.front().boot_id;
  if (group.is_direct) return !heartbeat_times_by_boot_id_.contains(boot_id);
  const auto node = nodes_.find(group.host);
  return node == nodes_.end() || node->second.heartbeat.boot_id != boot_id ||
         !IsRecent(node->second.heartbeat_time.value_or(Duration::zero()));
}

bool Membership::HasLostSession(const std::string& name, const std::string& session_id) const {
  const auto entry = nodes_.find(name);
  if (entry == nodes_.end()) return true;
  const Node& node = entry->second;
  return !IsListed(node.listed.member) || !node.listed.member.is_available ||
         (node.heartbeat_time && node.heartbeat.session_id != session_id);
}

size_t Membership::CountMembers(bool is_available) const {
  return std::ranges::count_if(nodes_ | std::views::values, [&](const Node& node) {
    return IsListed(node.listed.member) && node.listed.member.is_available == is_available;
  });
}

bool Membership::MayBePartitioned() const {
  return !HasRecentHeartbeat() && CountMembers(/*is_available=*/true) > 0;
}

bool Membership::HasRecentHeartbeat() const {
  return observed_time_ - last_heartbeat_time_ <= heartbeat_interval_ + kHeartbeatInterval;
}

bool Membership::IsRecent(Duration time) const {
  return observed_time_ - time <= GetAbsenceTimeout();
}

}  // namespace tidepool
