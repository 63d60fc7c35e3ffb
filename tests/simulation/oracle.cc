#include "oracle.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"

namespace tidepool::simulation {
namespace {

// A cold read fetches a manifest page, a checksum table and data in turn. Each may spend 1 s
// without progress in the caches before it goes to the source.
constexpr Duration kMaxReadDuration = 4s;
// Timeouts and backoff that began during a source fault can outlast it by this much.
constexpr Duration kRecoveryTime = 12s;

}  // namespace

std::string ObjectContent::Generate(size_t offset, size_t length) const {
  length = std::min(length, size - offset);
  std::vector<uint64_t> words((length / 8) + 2);
  for (size_t index = 0; index < words.size(); ++index)
    words[index] = MixBits(seed + (offset / 8) + index);
  return std::string(AsString(std::as_bytes(std::span(words)).subspan(offset % 8, length)));
}

Attempt& Oracle::AddAttempt(const std::string& dataset) {
  const std::string marker = std::format("{}{}", Attempt::kMarkerPrefix, attempts_.size());
  return attempts_.emplace_back(dataset, marker);
}

const Attempt* Oracle::ObserveVersion(const std::string& dataset, uint64_t version,
                                      std::string_view marker) {
  const auto attempt = std::ranges::find(attempts_, marker, &Attempt::marker);
  const auto known = versions_[dataset].find(version);
  if (attempt == attempts_.end() || attempt->dataset != dataset || !attempt->is_commit_requested ||
      (known == versions_[dataset].end() ? attempt->version != 0
                                         : known->second.attempt != &*attempt)) {
    ReportViolation(std::format("{}@{} unexpectedly holds '{}'", dataset, version, marker));
    return nullptr;
  }
  attempt->version = version;
  versions_[dataset].try_emplace(version, &*attempt, clock_.Now());
  return &*attempt;
}

void Oracle::CheckOpen(const std::string& dataset, uint64_t requested, uint64_t opened,
                       TimePoint start) {
  if (requested != 0 && opened != 0 && opened != requested) {
    ReportViolation(std::format("{}@{} opened as version {}", dataset, requested, opened));
  }
  for (const auto& [version, history] : versions_[dataset]) {
    if (version == opened && history.deleted_time < start) {
      ReportViolation(std::format("{}@{} opened after its deletion", dataset, version));
    }
    const bool is_selected = requested == 0 || requested == version;
    if (is_selected && version > opened && history.observed_time < start &&
        !history.is_delete_requested) {
      ReportViolation(std::format("{}@{} is lost: an open returned {}", dataset, version, opened));
    }
  }
}

void Oracle::CheckBlobsExist(const std::set<std::string>& blobs, std::string_view description) {
  if (!std::ranges::includes(list_blobs_(), blobs)) {
    ReportViolation(
        std::format("{} is pinned, but the source lacks one of its blobs", description));
  }
}

void Oracle::BeginRead(ActiveRead& read) {
  read.start = clock_.Now();
  active_reads_.push_back(read);
}

Task<> Oracle::WaitForPendingReads() {
  const TimePoint repair_time = clock_.Now();
  co_await clock_.Sleep(kRecoveryTime + kMaxReadDuration);
  for (const ActiveRead& read : active_reads_) {
    if (read.start <= repair_time + kRecoveryTime)
      ReportViolation(read.description + " did not end");
  }
}

void Oracle::EndRead(const ActiveRead& read) {
  if (read.start < delays_end_ + kRecoveryTime) return;
  ++event_counts_["read_with_time_bound"];
  if (const Duration duration = clock_.Now() - read.start; duration > kMaxReadDuration) {
    ReportViolation(std::format("{} took {:.2f} s", read.description, ToSeconds(duration)));
  }
}

void Oracle::ReportViolation(std::string_view message) {
  RecordEvent("violation", message);
  violations_.push_back(std::format("at {:.3f} s: {}", GetElapsedSeconds(), message));
}

void Oracle::RecordEvent(const std::string& kind, std::string_view detail) {
  ++event_counts_[kind];
  LogInfo(kind, {{"virtual_time_s", GetElapsedSeconds()}, {"detail", detail}});
}

}  // namespace tidepool::simulation
