// The metadata service's record of when jobs waited for Tidepool, and why.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "tidepool/catalog.h"

namespace tidepool {

// Values are part of the wire protocol.
enum class StallCause : uint8_t {
  kHostNode,    // The waiting host's own node was silent.
  kSilentPeer,  // `server` was paused, overloaded or cut off.
  kSlowPeer,    // `server` had the bytes and answered, but slowly.
  kRegional,    // The bytes came from regional flash.
  kSource,      // The bytes came from the source tier.
  kFlash,       // The bytes came from the host's flash.
  kTransfer,    // No hop was late: the reads were large or many, or the reader lacked CPU time.
  kMetadata,    // An open waited.
  kSave,        // A snapshot or durable save blocked its rank.
  kRestore,     // From a rank's join until all ranks had loaded a state.
};

inline constexpr auto kStallCauseNames =
    std::to_array<std::string_view>({"host_node", "silent_peer", "slow_peer", "regional", "source",
                                     "flash", "transfer", "metadata", "save", "restore"});

// A period in which some process of a job was always waiting. It is described by its longest wait.
struct StallInfo {
  Timestamp start_time;
  std::chrono::nanoseconds duration{};
  StallCause cause = StallCause::kTransfer;
  std::string host;
  std::string dataset;
  std::string server;  // The node that was waited for, or empty.
  std::string detail;  // The step of a save, or the state of a restore.
};

struct JobStalls {
  std::string job;
  std::array<std::chrono::nanoseconds, kStallCauseNames.size()> lost_time{};  // By StallCause.
  std::vector<StallInfo> worst_stalls;                                        // Longest first.
  std::vector<StallInfo> restarts;                                            // Newest first.

  [[nodiscard]] std::chrono::nanoseconds GetTotalLostTime() const;
};

struct StallQuery {
  std::string job;  // Empty for all jobs.
  std::chrono::nanoseconds min_age{};
  std::chrono::nanoseconds max_age = std::chrono::days(1);
  uint32_t row_limit = 10;  // For each job's `worst_stalls` and `restarts`.
};

struct StallReport {
  Timestamp history_start;      // Nothing is known before this time.
  std::vector<JobStalls> jobs;  // Most lost time first.
};

}  // namespace tidepool
