#include "read/routing/redirector.h"

#include <algorithm>
#include <utility>

#include "read/routing/router.h"

namespace tidepool {
namespace {

// A relay expires this long after its request, when it may have evicted the chunk, and a record
// this long after its last request.
constexpr Duration kRecordLifetime = 2s;
// An owner that waits for its copy from a tree may lag this far behind the root.
constexpr Duration kMaxTreeLag = 30s;
// In each such interval, the owner serves its fan-out of small replies again.
constexpr Duration kRenewalInterval = 250ms;
constexpr uint32_t kMinFanOut = 2;
constexpr size_t kMaxRecordCount = 4096;
constexpr size_t kRelaySampleSize = 256;
// A relay with one child uploads no more than it downloads, so chains are preferred: a further
// child costs as much as this many levels of depth.
constexpr uint64_t kChildCost = 8;
// A parent in another rack costs less than a second child, which would halve the parent's rate.
constexpr uint64_t kCrossRackCost = 6;
// Up to this depth a requester keeps its previous parent, so that its chunks arrive in order on one
// connection.
constexpr int kMaxPreferredDepth = 12;

// Small replies cost little to send, so their trees are wide and shallow.
uint32_t GetFanOut(uint64_t byte_count) {
  return static_cast<uint32_t>(std::clamp<uint64_t>(kChunkSize / 2 / byte_count, kMinFanOut, 16));
}

}  // namespace

void AppendRelay(wire::FetchReplyT& reply, const std::string& name, uint8_t depth) {
  reply.relays.push_back(std::make_unique<wire::RelayT>(wire::RelayT{{}, name, depth}));
}

std::optional<wire::FetchReplyT> Redirector::RouteRequest(const FetchRequest& request,
                                                          size_t host_count, TimePoint now,
                                                          OwnerState state) {
  const wire::FetchRequestT& fields = request.fields;
  if (!fields.accepts_redirect) return std::nullopt;
  ChunkRecord& record = GetRecord(request.chunk->key, now);
  const uint64_t byte_count = CountMaskBytes(fields.blocks);
  record.has_tree_root |= fields.is_tree_root;

  const bool is_first_request = (record.requested_blocks & fields.blocks) == 0;
  record.requested_blocks |= fields.blocks;
  if (state == OwnerState::kHasBlocks) record.bypassed_blocks &= ~fields.blocks;

  const uint32_t fan_out = GetFanOut(byte_count);
  const uint32_t max_served_count = fields.mode == wire::FetchMode::Locate ? 1 : fan_out;
  if (now >= record.renewal_time) {
    record.renewal_time = now + kRenewalInterval;
    std::erase_if(record.relays, [&](const Requester& relay) { return relay.expiry_time < now; });
    if (max_served_count > kMinFanOut) record.served_count = 0;
  }
  const bool is_for_owner = (record.bypassed_blocks & fields.blocks) == 0 &&
                            (record.served_count < max_served_count || fields.is_tree_root);
  Requester* parent = is_for_owner ? nullptr : SelectRelay(record, fields, nullptr);
  const int depth = parent == nullptr ? 0 : parent->depth + 1;
  std::optional<wire::FetchReplyT> reply;
  if (parent == nullptr && state == OwnerState::kPrefersBypass && is_first_request) {
    reply = MakeReply(wire::ReplyKind::Bypass);
    record.bypassed_blocks |= fields.blocks;
    record.bypassing_host = fields.relay_name;
  } else if (parent == nullptr) {
    ++record.served_count;
  } else {
    reply.emplace().kind = wire::ReplyKind::Redirect;
    AppendRelay(*reply, parent->name, parent->depth);
    if (const Requester* backup = SelectRelay(record, fields, parent)) {
      AppendRelay(*reply, backup->name, backup->depth);
    }
    parent->cost += kChildCost * byte_count;
    // A requester that cannot relay adds no capacity, so it must not use up its parent.
    if (!fields.relay_name.empty() && ++parent->child_count >= fan_out) {
      std::swap(*parent, record.relays.back());
      record.relays.pop_back();
    }
  }
  if (!fields.relay_name.empty() && depth <= kMaxRedirectDepth &&
      record.relays.size() < host_count) {
    record.relays.push_back({.name = fields.relay_name,
                             .blocks = fields.blocks,
                             .rack_id = fields.rack_id,
                             .cost = (fields.upload_backlog / 2) + (depth * byte_count),
                             .depth = depth,
                             .expiry_time = now + kRecordLifetime});
  }
  return reply;
}

const std::string* Redirector::FindBypassingHost(const ChunkKey& key, BlockMask blocks,
                                                 TimePoint now) const {
  const auto entry = records_.find(key);
  if (entry == records_.end() || entry->second.HasExpired(now) ||
      (blocks & ~entry->second.bypassed_blocks) != 0) {
    return nullptr;
  }
  return &entry->second.bypassing_host;
}

bool Redirector::ChunkRecord::HasExpired(TimePoint now) const {
  return now - last_request_time >
         (has_tree_root && bypassed_blocks != 0 ? kMaxTreeLag : kRecordLifetime);
}

Redirector::ChunkRecord& Redirector::GetRecord(const ChunkKey& key, TimePoint now) {
  while (!insertion_order_.empty() && (insertion_order_.size() >= kMaxRecordCount ||
                                       records_.at(insertion_order_.front()).HasExpired(now))) {
    records_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
  const auto [entry, is_new] = records_.try_emplace(key);
  if (is_new) insertion_order_.push_back(key);
  if (entry->second.HasExpired(now)) entry->second = {};
  entry->second.last_request_time = now;
  return entry->second;
}

// A backup is no deeper than `primary`, so it is never a descendant of the requester.
Redirector::Requester* Redirector::SelectRelay(ChunkRecord& record,
                                               const wire::FetchRequestT& request,
                                               const Requester* primary) {
  const size_t relay_count = record.relays.size();
  const auto get_cost = [&](const Requester& relay) {
    const uint64_t rack_cost = relay.rack_id == request.rack_id ? 0 : kCrossRackCost;
    return relay.cost + (rack_cost * CountMaskBytes(request.blocks));
  };
  Requester* best = nullptr;
  for (size_t draw = 0; draw < std::min(relay_count, kRelaySampleSize); ++draw) {
    Requester& relay =
        record.relays[relay_count > kRelaySampleSize ? random_() % relay_count : draw];
    if ((request.blocks & ~relay.blocks) != 0 || relay.name == request.relay_name) continue;
    if (primary != nullptr && (&relay == primary || relay.depth > primary->depth)) continue;
    if (relay.child_count == 0 && relay.depth < kMaxPreferredDepth &&
        relay.name == request.preferred_relay) {
      return &relay;
    }
    if (best == nullptr || get_cost(relay) < get_cost(*best)) best = &relay;
  }
  return best;
}

}  // namespace tidepool
