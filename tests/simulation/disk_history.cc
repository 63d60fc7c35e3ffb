#include "disk_history.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "meta/records/source_records.h"
#include "source/source_protocol.h"

namespace tidepool::simulation {
namespace {

// Returns null if the default bucket of `disk` has no object or directory `key`.
const SimInode* FindInode(const SimInode& disk, const std::string& key) {
  const std::string path = std::format("{}/{}", kSourceBucket, key);
  const SimInode* inode = &disk;
  for (const auto name : path | std::views::split('/')) {
    const auto entry = inode->entries.find(std::ranges::to<std::string>(name));
    if (entry == inode->entries.end()) return nullptr;
    inode = entry->second.get();
  }
  return inode;
}

template <typename Record>
Record ReadRecord(const SimInode& file) {
  std::string json(file.contents.size(), '\0');
  file.contents.Read(0, std::as_writable_bytes(std::span(json)));
  return DecodeSourceRecord<Record>(json).value();
}

// Returns the highest epoch of `disk`, whose number is 0 if there is none.
EpochRecord ReadHighestEpoch(const SimInode& disk) {
  EpochRecord epoch;
  while (const SimInode* file = FindInode(disk, GetEpochPath(epoch.number + 1)))
    epoch = ReadRecord<EpochRecord>(*file);
  return epoch;
}

// Returns the last stage of each version in the highest epoch of `disk`.
std::map<uint64_t, VersionRecord> ReadVersions(const SimInode& disk, const std::string& dataset) {
  std::map<uint64_t, VersionRecord> versions;
  const std::string path =
      GetDatasetRecordsPrefix(ReadHighestEpoch(disk), dataset) + std::string(VersionRecord::kKind);
  if (const SimInode* directory = FindInode(disk, path)) {
    for (const auto& file : directory->entries | std::views::values) {
      const auto version = ReadRecord<VersionRecord>(*file);
      versions[version.number] = version;
    }
  }
  return versions;
}

}  // namespace

void DiskHistory::RecordSwap(const SimInode& detached, const SimInode& attached) {
  Finish(detached);
  Swap swap{.epoch_number = ReadHighestEpoch(attached).number};
  const auto attached_versions = ReadVersions(attached, dataset_);
  for (const auto& [number, version] : ReadVersions(detached, dataset_)) {
    const auto kept = attached_versions.find(number);
    const bool is_missing = kept == attached_versions.end();
    if (is_missing) swap.missing_commits[number] = version.draft;
    if (version.state >= VersionState::kDeleted &&
        (is_missing || kept->second.state < VersionState::kDeleted))
      swap.missing_deletions.insert(number);
  }
  swaps_.push_back(std::move(swap));
}

void DiskHistory::Finish(const SimInode& attached) {
  if (swaps_.empty()) return;
  Swap& swap = swaps_.back();
  if (swap.epoch_number == 0) return;  // No recovery may accept an empty disk.
  const SimInode* file = FindInode(attached, GetEpochPath(swap.epoch_number + 1));
  if (file == nullptr) return;
  const uint64_t first_version = ReadRecord<EpochRecord>(*file).first_version;
  if (swaps_.size() % 2 == 0) {
    Swap& replacement = swaps_[swaps_.size() - 2];
    if (replacement.first_version == UINT64_MAX) return;  // The original is still current.
    replacement.end_version = first_version;
  }
  swap.first_version = first_version;
}

bool DiskHistory::LacksCommit(uint64_t version, uint64_t number) const {
  return std::ranges::any_of(swaps_, [&](const Swap& swap) {
    return swap.Affects(version) && swap.missing_commits.contains(number);
  });
}

bool DiskHistory::LacksDeletion(uint64_t version, uint64_t number, size_t swap_count) const {
  return std::ranges::any_of(swaps_ | std::views::drop(swap_count), [&](const Swap& swap) {
    return swap.Affects(version) && swap.missing_deletions.contains(number);
  });
}

std::map<uint64_t, std::string> DiskHistory::GetDiscardedCommits(SwapInterval interval) const {
  std::map<uint64_t, std::string> commits;
  for (size_t index = 0; index < interval.last_count; ++index) {
    const bool is_reverted = index % 2 == 0 && interval.first_count > index + 1;
    if (swaps_[index].first_version != UINT64_MAX && !is_reverted)
      commits.insert_range(swaps_[index].missing_commits);
  }
  return commits;
}

}  // namespace tidepool::simulation
