#include "meta/epoch/source_watermarks.h"

#include <algorithm>
#include <format>
#include <map>
#include <utility>
#include <vector>

#include "meta/catalog/catalog_keys.h"
#include "meta/epoch/takeover.h"
#include "meta/records/source_records.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

// Returns true only if the source shows `epoch_id` to be that of a predecessor of `epoch`.
Task<bool> IsEarlierEpoch(SourceStore& source, std::string epoch_id, EpochRecord epoch) {
  if (epoch_id.empty() || epoch_id == epoch.id) co_return false;
  for (uint64_t number = epoch.number - 1; number > 0; --number) {
    const auto earlier = co_await ReadSourceRecord<EpochRecord>(source, GetEpochPath(number));
    if (earlier && earlier->id == epoch_id) co_return true;
  }
  co_return false;
}

}  // namespace

SourceWatermarks::SourceWatermarks(Runtime& runtime, const SourceConfig& config,
                                   EpochCatalog& catalog, DatasetCache& cache, SourceStore& source)
    : runtime_(runtime),
      config_(config),
      catalog_(catalog),
      cache_(cache),
      source_(source),
      identity_{catalog.epoch().cluster_id, config.CountEndpoints()},
      batcher_({}, [this](const auto&, const auto&) { return AdvanceUntilConfirmed(); }) {
  for (size_t index = kControlEndpointIndex + 1; index < config.CountEndpoints(); ++index)
    endpoint_session_tables_.try_emplace(
        index, source, [this, index] { return CheckEndpointWatermark(index); }, index);
}

Task<Status> SourceWatermarks::Start() {
  const Result<State> state = co_await ReadState();
  if (!state) co_return std::unexpected(state.error());
  if (state->sequence == 0) co_return co_await AdvanceWatermark();
  // Opens need no current source, so a failure only sets `last_check_`.
  std::ignore = co_await CheckState(*state);
  co_return {};
}

Task<Status> SourceWatermarks::CheckSource() {
  const Result<State> state = co_await ReadState();
  if (!state) co_return std::unexpected(state.error());
  co_return co_await CheckState(*state);
}

Task<Status> SourceWatermarks::CheckControlEndpoint() {
  return CheckEndpointWatermark(kControlEndpointIndex);
}

Task<Status> SourceWatermarks::CheckEndpointWatermark(size_t endpoint_index) {
  const Result<State> state = co_await ReadState();
  if (!state) co_return std::unexpected(state.error());
  co_return MakeMismatchRetryable(
      co_await CheckEndpointIdentity(source_, config_, state->identity, endpoint_index));
}

Task<Status> SourceWatermarks::CheckEndpoint(SourceIdentity identity, size_t endpoint_index) {
  Status status = co_await CheckEndpointIdentity(source_, config_, identity, endpoint_index);
  if (!status || endpoint_index == kControlEndpointIndex) co_return status;
  PinSessionTableStore& session_table = endpoint_session_tables_.at(endpoint_index);
  status = co_await session_table.Refresh();
  const std::string& owner_id = session_table.current().header.round_epoch_id;
  if (!status) co_return status;
  if (owner_id.empty() || owner_id == catalog_.epoch().id)
    co_return co_await CheckWatermarkLimit(endpoint_index);
  co_return MakeError(
      ErrorCode::kConflict,
      "a recovery of another catalog has taken over source endpoint {} ({}): remove "
      "it from the [source] table of the wrong cluster, and then use `tidepool "
      "recover` in the right one",
      endpoint_index, config_.endpoints[endpoint_index]);
}

Task<Status> SourceWatermarks::CheckWatermarkLimit(size_t endpoint_index) {
  const std::string limit =
      endpoint_session_tables_.at(endpoint_index).current().header.stamp_limit;
  const Result<bool> is_exceeded = co_await ExceedsWatermarkLimit(source_, endpoint_index, limit);
  if (is_exceeded != true) co_return DiscardValue(is_exceeded);
  co_return MakeError(
      ErrorCode::kConflict,
      "another cluster has written to source endpoint {} ({}) since the recovery: remove it from "
      "the [source] table of the wrong cluster, and then use `tidepool recover` in the right one",
      endpoint_index, config_.endpoints[endpoint_index]);
}

// A release without endpoint pin session tables neither refuses a takeover nor stops after one.
Task<Result<std::string>> SourceWatermarks::ComputeWatermarkLimit(size_t endpoint_index) {
  const PinSessionTable& session_table = endpoint_session_tables_.at(endpoint_index).current();
  const std::string limit = session_table.header.stamp_limit;
  std::string epoch_id = ParseWatermark(limit).epoch_id;
  if (const uint64_t number = catalog_.epoch().number; number != 1 && session_table.number == 0) {
    const auto previous = co_await ReadSourceRecord<EpochRecord>(source_, GetEpochPath(number - 1));
    if (GetErrorCode(previous) == ErrorCode::kNotFound) co_return "";
    if (!previous) co_return std::unexpected(previous.error());
    epoch_id = previous->id;
  } else {
    // A later recovery keeps the limit, and raises one whose excess it has accepted.
    const Result<bool> is_exceeded = co_await ExceedsWatermarkLimit(source_, endpoint_index, limit);
    if (is_exceeded != true)
      co_return is_exceeded.transform([&](bool) { return std::string(limit); });
  }
  const Result<uint64_t> sequence =
      co_await FindLastWatermarkSequence(source_, endpoint_index, epoch_id);
  if (!sequence) co_return std::unexpected(sequence.error());
  // No cluster writes to a replaced disk, and a backup of it may be restored later.
  if (*sequence == 0) co_return "";
  const Result<uint64_t> control_sequence =
      co_await FindLastWatermarkSequence(source_, kControlEndpointIndex, epoch_id);
  if (!control_sequence) co_return std::unexpected(control_sequence.error());
  co_return std::format("{}/{}", epoch_id,
                        FormatSequenceNumber(std::max(*sequence, *control_sequence) + 2));
}

// The pin session table is read before the epoch is verified, so an ended epoch cannot replace a
// later owner.
Task<Status> SourceWatermarks::ClaimEndpoint(PinSessionTableStore& session_table,
                                             std::string stamp_limit) {
  const std::string owner_id = session_table.current().header.round_epoch_id;
  if (owner_id == catalog_.epoch().id) co_return {};
  if (Status status = co_await catalog_.VerifyEpoch(); !status) co_return status;
  co_return co_await session_table.Update([&](PinSessionTable& next) {
    if (next.header.round_epoch_id != owner_id) return false;
    next.header.round_epoch_id = catalog_.epoch().id;
    next.header.stamp_limit = stamp_limit;
    return true;
  });
}

Task<Status> SourceWatermarks::PollEndpointPinSessionTable(size_t endpoint_index,
                                                           const EtcdConfig& etcd) {
  PinSessionTableStore& session_table = endpoint_session_tables_.at(endpoint_index);
  Status status;
  if (session_table.current().number == 0) status = co_await CheckEndpointWatermark(endpoint_index);
  if (status) status = co_await session_table.Refresh();
  if (!status) co_return status;
  // The restore of a lost disk's backup brings back the pin session table of an earlier epoch.
  const std::string owner_id = session_table.current().header.round_epoch_id;
  const bool is_restored = co_await IsEarlierEpoch(source_, owner_id, catalog_.epoch());
  if ((owner_id.empty() || is_restored) &&
      session_table.current().header.round_epoch_id == owner_id) {
    described_indexes_.erase(endpoint_index);
    status = co_await ClaimEndpoint(session_table);
  }
  if (status) status = co_await RefuseTakeover(runtime_.random(), catalog_, session_table, etcd);
  // Only once, because the metadata nodes may spell the addresses differently.
  if (!status || described_indexes_.contains(endpoint_index)) co_return status;
  status = co_await session_table.Update([&](PinSessionTable& next) {
    wire::PinSessionTableT& header = next.header;
    if (header.round_epoch_id != catalog_.epoch().id ||
        (header.source_endpoints == config_.endpoints && header.round_endpoints == etcd.endpoints))
      return false;
    header.source_endpoints = config_.endpoints;
    header.round_endpoints = etcd.endpoints;
    return true;
  });
  if (status) described_indexes_.insert(endpoint_index);
  co_return status;
}

Task<Result<std::vector<std::string>>> SourceWatermarks::ListNewestWatermarks() {
  const Result<State> state = co_await ReadState();
  if (!state) co_return std::unexpected(state.error());
  std::vector keys{GetEndpointKey(kControlEndpointIndex, state->identity.stamp)};
  SourceListing listing{.prefix = GetEndpointKey(kControlEndpointIndex, catalog_.epoch().id + "/"),
                        .start_after = keys.front()};
  const Result<std::vector<SourceObject>> page = co_await source_.List(listing);
  if (!page) co_return std::unexpected(page.error());
  for (const SourceObject& object : *page) keys.push_back(object.key);
  co_return keys;
}

SourceIdentity SourceWatermarks::GetIdentityCovering(const std::string& watermark) const {
  SourceIdentity identity = identity_;
  if (ParseWatermark(watermark).epoch_id == catalog_.epoch().id &&
      !IsEarlierWatermark(watermark, identity.stamp))
    identity.stamp = watermark;
  return identity;
}

Task<Result<SourceWatermarks::State>> SourceWatermarks::ReadState() {
  const Result<CatalogEntry> entry = co_await catalog_.ReadEntry(kSourceIdentityKey);
  if (!entry) co_return std::unexpected(entry.error());
  State state{.identity = {catalog_.epoch().cluster_id, config_.CountEndpoints()},
              .revision = entry->revision};
  if (entry->value.empty()) co_return state;
  const Result<SourceIdentity> stored = ParseSourceIdentity(entry->value);
  if (!stored) co_return std::unexpected(stored.error());
  const WatermarkPosition position = ParseWatermark(stored->stamp);
  // A recovery has accepted the source of an earlier epoch.
  if (position.epoch_id != catalog_.epoch().id) co_return state;
  state.sequence = position.sequence;
  state.identity = *stored;
  identity_ = GetIdentityCovering(stored->stamp);
  source_.SetIdentity(identity_);  // Each deletion of a blob then requires the watermark.
  co_return state;
}

Task<Status> SourceWatermarks::CheckState(const State& state) {
  const size_t endpoint_count = config_.CountEndpoints();
  const auto check_endpoint = [&](size_t index) -> Task<Status> {
    const Status status = co_await CheckEndpoint(state.identity, index);
    if (index != kControlEndpointIndex || (!status && status.error().IsRetryable()))
      co_return status;
    // A watermark outlasts a recovery. A disk that is only old or foreign does not stop the opens.
    const auto current = co_await ReadCurrentEpoch(source_);
    if (!current) co_return status ? DiscardValue(current) : status;
    const EpochRecord found = current->value_or(EpochRecord{});
    const EpochRecord& own = catalog_.epoch();
    has_earlier_epoch_ = found.cluster_id == own.cluster_id && found.number < own.number;
    const bool is_successor = found.cluster_id == own.cluster_id && found.number >= own.number;
    if (found == own || (!status && !is_successor)) co_return status;
    std::ignore = co_await catalog_.VerifyEpoch();
    co_return MakeError(ErrorCode::kConflict, "the source has epoch {} of cluster {}", found.id,
                        found.cluster_id);
  };
  co_return RecordCheck(
      co_await ForEachConcurrently(endpoint_count, endpoint_count, check_endpoint));
}

Status SourceWatermarks::RecordCheck(const Status& status) {
  const bool is_answered = status || !status.error().IsRetryable();
  if (is_answered) last_check_ = status;
  if (is_answered && !status) ++mismatch_count_;
  availability_ = is_answered ? Status() : status;
  return MakeMismatchRetryable(status);
}

// The first watermark after the call may have been written earlier by another node. Its successor
// was not, so no node needs more than two attempts.
Task<Status> SourceWatermarks::AdvanceUntilConfirmed() {
  Result<State> state = co_await ReadState();
  if (!state) co_return std::unexpected(state.error());
  for (const uint64_t target_sequence = state->sequence + 2; state->sequence < target_sequence;) {
    const Status status = co_await WriteNextWatermark(*state);
    if (GetErrorCode(status) != ErrorCode::kAlreadyExists) co_return status;
    state = co_await ReadState();
    if (!state) co_return std::unexpected(state.error());
  }
  // The other node has proved nothing about the disks that this node writes to.
  co_return co_await CheckState(*state);
}

// Fails with kAlreadyExists if another node has advanced the watermark since `state`.
Task<Status> SourceWatermarks::WriteNextWatermark(const State& state) {
  if (state.sequence == 0) {
    if (Status status = co_await AdoptSource(state.identity); !status) co_return status;
  }
  const uint64_t sequence = state.sequence + 1;
  SourceIdentity next = state.identity;
  // The random part keeps a watermark that was written to an old disk from ever being named.
  next.stamp = std::format("{}/{}-{:016x}", catalog_.epoch().id, FormatSequenceNumber(sequence),
                           runtime_.random()());
  const size_t endpoint_count = config_.CountEndpoints();
  bool has_failed_write = false;
  // The disk of a recovered copy has the watermark too.
  bool may_have_successor = true;
  const auto check_disk = [&](size_t index, size_t check_index) -> Task<Status> {
    if (check_index == 0)
      co_return co_await CheckEndpointIdentity(source_, config_, state.identity, index);
    const auto successor =
        co_await source_.Stat({.key = GetEpochPath(catalog_.epoch().number + 1)});
    may_have_successor = GetErrorCode(successor) != ErrorCode::kNotFound;
    co_return {};
  };
  const auto watermark_endpoint = [&](size_t index) -> Task<Status> {
    Status status = co_await source_.Put(GetEndpointKey(index, next.stamp), {},
                                         {.scheduling = {.priority = Priority::kDemand}});
    has_failed_write |= !status;
    // In this order, the checks fail if another disk was attached at any one time since the write.
    const size_t count = index == kControlEndpointIndex ? 2 : 1;
    if (status)
      status = co_await ForEachConcurrently(count, count, std::bind_front(check_disk, index));
    if (status) status = co_await CheckEndpoint(next, index);
    co_return status;
  };
  Status status = co_await ForEachConcurrently(endpoint_count, endpoint_count, watermark_endpoint);
  if (!has_failed_write) status = RecordCheck(status);
  if (!status) co_return status;
  if (may_have_successor) status = co_await CheckState(state);
  if (!status) co_return status;
  const Result<CatalogReply> reply =
      co_await catalog_.Execute({.conditions = {{kSourceIdentityKey, state.revision}},
                                 .puts = {{kSourceIdentityKey, SerializeSourceIdentity(next)}}});
  if (!reply) co_return std::unexpected(reply.error());
  if (!reply->succeeded) co_return MakeError(ErrorCode::kAlreadyExists, "the stamp has advanced");
  identity_ = GetIdentityCovering(next.stamp);
  source_.SetIdentity(identity_);
  if (sequence % kWatermarksPerInterval == 0 && cleanup_task_.empty()) {
    cleanup_task_.Spawn([this, next]() -> Task<> {
      // The next cleanup deletes what a failed one leaves.
      for (size_t index = 0; index < next.endpoint_count; ++index)
        std::ignore = co_await ReplaceOldWatermarks(index, next);
    });
  }
  co_return {};
}

// The source is new, or was written by a release without identities, or a recovery accepted it.
Task<Status> SourceWatermarks::AdoptSource(const SourceIdentity& identity) {
  const Status identified = co_await CheckSourceIdentity(source_, config_, identity);
  if (!identified) {
    if (Status status = co_await CheckLatestVersions(); !status) co_return status;
  }
  const auto adopt_endpoint = [&](size_t index) -> Task<Status> {
    Status status;
    if (!identified) status = co_await CreateEndpointIdentity(source_, index, identity);
    if (index == kControlEndpointIndex) co_return status;
    if (status) status = co_await CheckEndpointWatermark(index);
    if (status) status = co_await endpoint_session_tables_.at(index).Refresh();
    if (!status) co_return status;
    const Result<std::string> stamp_limit = co_await ComputeWatermarkLimit(index);
    if (!stamp_limit) co_return DiscardValue(stamp_limit);
    co_return co_await ClaimEndpoint(endpoint_session_tables_.at(index), *stamp_limit);
  };
  const size_t endpoint_count = config_.CountEndpoints();
  co_return co_await ForEachConcurrently(endpoint_count, endpoint_count, adopt_endpoint);
}

// Without a watermark, only the commit records show that a disk is old.
Task<Status> SourceWatermarks::CheckLatestVersions() {
  const auto states = co_await cache_.ReadAllStates();
  if (!states) co_return std::unexpected(states.error());
  const auto check_dataset = [&](size_t index) -> Task<Status> {
    const DatasetState& state = *(*states)[index];
    const auto* latest = state.FindLastRecord<VersionRecord>(
        [](const VersionRecord& version) { return version.state == VersionState::kLive; });
    if (latest == nullptr) co_return {};
    const auto record =
        co_await source_.Stat({.key = GetRecordPath(state.name, *latest).Format(catalog_.epoch())});
    if (GetErrorCode(record) != ErrorCode::kNotFound) co_return DiscardValue(record);
    co_return MakeError(ErrorCode::kConflict,
                        "the source lacks the commit record of {}@{}, so one of its disks is empty "
                        "or old: attach the current disk, or accept the loss",
                        state.name, latest->number);
  };
  co_return co_await ForEachConcurrently(states->size(), kSourceRecordConcurrency, check_dataset);
}

// The watermarks that start an interval are permanent, and `successor` has one of them. Those of
// the last interval stay, so that the usual check is one request.
Task<Status> SourceWatermarks::ReplaceOldWatermarks(size_t endpoint_index,
                                                    SourceIdentity successor) {
  const std::string prefix = GetEndpointKey(endpoint_index, "");
  const auto keys = co_await ListSourceKeys(source_, prefix + catalog_.epoch().id + "/");
  if (!keys) co_return std::unexpected(keys.error());
  const uint64_t end_sequence = ParseWatermark(successor.stamp).sequence - kWatermarksPerInterval;
  std::map<std::string, std::vector<std::string>> keys_by_successor_key;
  for (const std::string& key : *keys) {
    const WatermarkPosition position = ParseWatermark(std::string_view(key).substr(prefix.size()));
    if (position.sequence < end_sequence && position.sequence % kWatermarksPerInterval != 0)
      keys_by_successor_key[prefix + GetSuccessorName(position)].push_back(key);
  }
  for (const auto& [successor_key, watermark_keys] : keys_by_successor_key) {
    Status status = co_await source_.Put(successor_key,
                                         std::vector(1, Buffer::FromString(successor.stamp)), {});
    // As in WriteNextWatermark, the order shows that the record is on the current disk.
    if (status) status = DiscardValue(co_await source_.Stat({.key = prefix + successor.stamp}));
    if (status) status = DiscardValue(co_await source_.Stat({.key = successor_key}));
    for (const std::string& key : watermark_keys) {
      if (status) status = DiscardValue(co_await source_.Delete(key));
    }
    if (!status) co_return status;
  }
  co_return {};
}

Task<Result<std::string>> ReadCatalogWatermark(Catalog& catalog) {
  co_return (co_await catalog.ReadEntry(kSourceIdentityKey))
      .transform([](const CatalogEntry& entry) {
        return ParseSourceIdentity(entry.value).value_or(SourceIdentity{}).stamp;
      });
}

Task<Result<bool>> ExceedsWatermarkLimit(SourceStore& source, size_t endpoint_index,
                                         std::string limit) {
  if (limit.empty()) co_return false;
  SourceListing listing{
      .prefix = GetEndpointKey(endpoint_index, ParseWatermark(limit).epoch_id + "/"),
      .start_after = GetEndpointKey(endpoint_index, limit)};
  co_return (co_await source.List(listing)).transform([](const std::vector<SourceObject>& page) {
    return !page.empty();
  });
}

Task<Result<uint64_t>> FindLastWatermarkSequence(SourceStore& source, size_t endpoint_index,
                                                 std::string epoch_id) {
  const std::string prefix = GetEndpointKey(endpoint_index, "");
  const auto keys = co_await ListSourceKeys(source, prefix + epoch_id + "/");
  if (!keys) co_return std::unexpected(keys.error());
  co_return keys->empty() ? 0 : ParseWatermark(keys->back().substr(prefix.size())).sequence;
}

Task<Status> CheckSourceIsComplete(SourceStore& source, const SourceConfig& config) {
  for (size_t index = 0; index < config.CountEndpoints(); ++index) {
    const auto identity = co_await ReadEndpointIdentity(source, index);
    if (!identity) co_return std::unexpected(identity.error());
    if (*identity) co_return co_await CheckSourceIdentity(source, config, **identity);
  }
  // Reordered endpoints have the identities under each other's indexes.
  const auto keys = co_await ListSourceKeys(source, std::string(kEndpointsPrefix));
  if (!keys || keys->empty()) co_return DiscardValue(keys);
  co_return MakeError(ErrorCode::kConflict, "the endpoints of the [source] table are reordered");
}

}  // namespace tidepool
