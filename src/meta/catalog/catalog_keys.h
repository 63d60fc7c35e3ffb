// The layout of the catalog.
#pragma once

#include <cstdint>
#include <format>
#include <string>
#include <string_view>

namespace tidepool {

inline constexpr const char* kClusterKey = "tidepool/cluster";
inline constexpr const char* kFencesPrefix = "tidepool/fences/";
inline constexpr const char* kNodeFenceKey = "tidepool/fences/node";
inline constexpr const char* kDirectFenceKey = "tidepool/fences/direct";
inline constexpr const char* kAbsentKey = "tidepool/absent";  // Never written.
inline constexpr const char* kSourceIdentityKey = "tidepool/source-identity";
inline constexpr const char* kMetadataAddressesKey = "tidepool/metadata-addresses";
inline constexpr const char* kAdoptionKey = "tidepool/adoption";
inline constexpr const char* kRecoveryHeartbeatKey = "tidepool/recovery-heartbeat";
inline constexpr const char* kMemberHeadKey = "tidepool/member-head";

// Each function returns the prefix of its keys if the last argument is omitted.
inline std::string GetMemberKey(std::string_view name = {}) {
  return std::format("tidepool/members/{}", name);
}

// Holds the MemberChange that produced the list `number`.
inline std::string GetMemberChangeKey(uint64_t number) {
  return std::format("tidepool/member-changes/{:020}", number);
}

inline std::string GetRefusalKey(std::string_view refusal_id = {}) {
  return std::format("tidepool/refusals/{}", refusal_id);
}

// Marks a pin group that an operator has released, so that its session cannot register it again.
inline std::string GetReleasedGroupKey(std::string_view group_id = {}) {
  return std::format("tidepool/released-pins/{}", group_id);
}

// Rewritten by each release of a direct pin whose group id has the hash `group_hash`. The creation
// of such a pin is conditional on it, so a duplicate that a paused etcd member holds then fails.
inline std::string GetReleaseFenceKey(uint64_t group_hash) {
  return std::format("tidepool/release-fences/{:03x}", group_hash % 4096);
}

// See SessionDeactivator::SaveAwaitedSessions. A recovery keeps these keys.
inline std::string GetAwaitedSessionKey(std::string_view session_id = {}) {
  return std::format("tidepool/awaited-sessions/{}", session_id);
}

inline std::string GetDatasetHeadKey(std::string_view dataset = {}) {
  return std::format("tidepool/heads/{}", dataset);
}

// Holds a wire::SnapshotJobRecord.
inline std::string GetSnapshotJobKey(std::string_view dataset = {}) {
  return std::format("tidepool/snapshot-jobs/{}", dataset);
}

inline constexpr const char* kAllRecordsPrefix = "tidepool/records/";
inline constexpr const char* kAllPinGroupsPrefix = "tidepool/pins/";
inline constexpr const char* kAllWritersPrefix = "tidepool/writers/";

// `path` is "KIND/ID".
inline std::string GetRecordKey(std::string_view dataset, std::string_view path = {}) {
  return std::format("{}{}/{}", kAllRecordsPrefix, dataset, path);
}

inline std::string GetPinGroupKey(std::string_view dataset, std::string_view group_id = {}) {
  return std::format("{}{}/{}", kAllPinGroupsPrefix, dataset, group_id);
}

inline std::string GetWriterKey(std::string_view attempt, std::string_view writer = {}) {
  return std::format("{}{}/{}", kAllWritersPrefix, attempt, writer);
}

// Holds the name of the writer that finished last, so that a commit can be conditional on it.
inline std::string GetLastWriterKey(std::string_view attempt) { return GetWriterKey(attempt); }

}  // namespace tidepool
