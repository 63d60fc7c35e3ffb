#include "meta/records/records.h"

#include <nlohmann/json.hpp>

namespace tidepool {

// NOLINTBEGIN: the library defines the names of these functions, and its macros the others.
// An element is an address, or an array of the first address of a range and its count.
static void to_json(nlohmann::json& json, const AddressList& addresses) {
  json = nlohmann::json::array();
  for (const auto& [first, count] : addresses.ranges())
    json.push_back(count == 1 ? nlohmann::json(first) : nlohmann::json::array({first, count}));
}

static void from_json(const nlohmann::json& json, AddressList& addresses) {
  addresses = {};
  for (const nlohmann::json& element : json) {
    const Status status = addresses.AppendRange(
        element.is_string() ? AddressRange{element} : AddressRange{element.at(0), element.at(1)});
    if (!status) throw nlohmann::json::other_error::create(501, status.error().message, &element);
  }
}

NLOHMANN_JSON_SERIALIZE_ENUM(VersionState, {{VersionState::kCommitting, "committing"},
                                            {VersionState::kLive, "live"},
                                            {VersionState::kDeleting, "deleting"},
                                            {VersionState::kDeleted, "deleted"},
                                            {VersionState::kCollecting, "collecting"},
                                            {VersionState::kCollected, "collected"}})
NLOHMANN_JSON_SERIALIZE_ENUM(DraftState, {{DraftState::kOpen, "open"},
                                          {DraftState::kCommitted, "committed"},
                                          {DraftState::kAborted, "aborted"},
                                          {DraftState::kCollected, "collected"}})
NLOHMANN_JSON_SERIALIZE_ENUM(NamedPinState, {{NamedPinState::kCreating, "creating"},
                                             {NamedPinState::kActive, "active"},
                                             {NamedPinState::kReleasing, "releasing"},
                                             {NamedPinState::kReleased, "released"}})
NLOHMANN_JSON_SERIALIZE_ENUM(ClusterState, {{ClusterState::kRecovering, "recovering"},
                                            {ClusterState::kActivating, "activating"},
                                            {ClusterState::kReady, "ready"},
                                            {ClusterState::kOutdated, "outdated"}})
NLOHMANN_JSON_SERIALIZE_ENUM(NodeRole,
                             {{NodeRole::kHost, "host"}, {NodeRole::kRegional, "regional"}})

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    VersionRecord, number, state, attempt, draft, writers_digest, manifest_root_base64,
    object_count, total_bytes, is_checkpoint, published_at_ms, delete_request_id, late_pin_count,
    round_id, is_partial, creator, stamp, token, is_token_stamped, has_random_token,
    is_indexed_after_epoch_check, parent_version, overwrite_hash, is_whole, is_expired)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DraftRecord, attempt, state, name, token,
                                                base_version, is_checkpoint, created_at_ms,
                                                abort_reason, owner, expected_version,
                                                is_base_latest, has_random_token,
                                                refused_request_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AttemptRecord, draft, writer_hashes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NamedPinRecord, id, state, name, version, owner, created_at_ms,
                                   release_request_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RetentionRecord, sequence, retain_count, request_id, is_pending)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CommitReservation, attempt, duration_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DatasetHead, last_version, attempt_count,
                                                release_count, erase_count, history_hash, retention,
                                                creator, reservation, last_published_at_ms,
                                                unstamped_count, unswept_version, is_audited,
                                                requested_retention_sequence, previous_retain_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EpochRecord, cluster_id, number, id,
                                                unlogged_revision_count, attempt_suffix,
                                                first_version, has_accepted_loss)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AdoptionRecord, epoch_id, attempt_suffixes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterRecord, state, epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member, name, role, addresses, rack, capacity, is_available)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberHead, number, last_removal_number)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberRecord, member, list_number,
                                                description_number)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberChange, previous_revision, records)
// NOLINTEND

template <typename Record>
constexpr int kWrittenFormatVersion =
    std::is_same_v<Record, ClusterRecord> ? kClusterFormatVersion : kRecordFormatVersion;

template <typename Record>
std::string RecordCodec<Record>::Encode(const Record& record) {
  nlohmann::json json = record;
  json["format"] = kWrittenFormatVersion<Record>;
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

template <typename Record>
Result<Record> RecordCodec<Record>::Decode(std::string_view text) try {
  const nlohmann::json json = nlohmann::json::parse(text);
  const int format_version = json.at("format");
  if (format_version < kRecordFormatVersion || format_version > kWrittenFormatVersion<Record>) {
    return MakeError(ErrorCode::kMalformedData, "the record's format version is not {}",
                     kWrittenFormatVersion<Record>);
  }
  return json.get<Record>();
} catch (const nlohmann::json::exception& error) {
  return MakeError(ErrorCode::kMalformedData, "malformed record: {}", error.what());
}

template struct RecordCodec<VersionRecord>;
template struct RecordCodec<DraftRecord>;
template struct RecordCodec<AttemptRecord>;
template struct RecordCodec<NamedPinRecord>;
template struct RecordCodec<RetentionRecord>;
template struct RecordCodec<DatasetHead>;
template struct RecordCodec<EpochRecord>;
template struct RecordCodec<AdoptionRecord>;
template struct RecordCodec<ClusterRecord>;
template struct RecordCodec<MemberHead>;
template struct RecordCodec<MemberRecord>;
template struct RecordCodec<MemberChange>;

std::string FormatSequenceNumber(uint64_t number) { return std::format("{:012}", number); }

int64_t ToUnixMilliseconds(WallTime time) { return time.time_since_epoch() / 1ms; }

Status ValidateId(std::string_view kind, std::string_view id) {
  constexpr size_t kIdLength = 32;
  if (id.size() == kIdLength && id.find_first_not_of("0123456789abcdef") == std::string_view::npos)
    return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} {:?} must be {} hexadecimal digits", kind,
                   id.substr(0, 2 * kIdLength), kIdLength);
}

}  // namespace tidepool
