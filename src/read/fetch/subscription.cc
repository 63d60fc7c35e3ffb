#include "read/fetch/subscription.h"

#include <algorithm>
#include <utility>

#include "read/fetch/upstream_fetch.h"

namespace tidepool {

Subscription::Subscription(const FetchDependencies& dependencies, TransferPtr transfer,
                           BlockMask blocks, int level, Urgency urgency, SectorRange sectors)
    : dependencies_(dependencies),
      transfer_(std::move(transfer)),
      blocks_(blocks),
      sectors_(sectors),
      initial_blocks_(transfer_->GetAvailableBlocks(sectors)),
      level_(level),
      urgency_(urgency) {}

Result<BlockMask> Subscription::StartMissingFetches() {
  const BlockMask missing = GetMissingBlocks();
  for (const auto& fetch : fetches_) {
    if (!fetch->status() && (fetch->blocks() & missing) != 0) {
      return std::unexpected(fetch->status().error());
    }
  }
  std::erase_if(fetches_, [&](const auto& fetch) { return !CanJoin(*fetch, level_); });

  BlockMask uncovered = missing;
  for (const auto& fetch : fetches_) uncovered &= ~fetch->blocks();
  if (uncovered != 0) {
    uncovered = JoinFetches(uncovered);
    const BlockMask flash_blocks = transfer_->GetFlashBlocks();
    StartFetch(uncovered & flash_blocks);
    StartFetch(uncovered & ~flash_blocks);
  }
  return missing;
}

Task<Status> Subscription::WaitForBlocks() {
  while (true) {
    const Result<BlockMask> missing = StartMissingFetches();
    if (!missing) co_return std::unexpected(missing.error());
    if (*missing == 0) co_return Status{};
    co_await transfer_->changed().Wait();
  }
}

void Subscription::RaiseToDemand(TimePoint deadline) {
  urgency_.RaiseToDemand(deadline);
  demanded_.Advance(deadline);
  for (const auto& fetch : fetches_) fetch->RaiseToDemand(deadline);
}

BlockMask Subscription::GetMissingBlocks() const {
  return blocks_ & ~transfer_->GetAvailableBlocks(sectors_);
}

bool Subscription::IsCovered(int level) const {
  BlockMask uncovered = GetMissingBlocks() & ~transfer_->GetFlashBlocks();
  for (const auto& fetch : transfer_->GetFetches()) {
    if (CanJoin(*fetch, level)) uncovered &= ~fetch->blocks();
  }
  return uncovered == 0;
}

BlockRun Subscription::PopRun(BlockMask& blocks, uint32_t max_block_count) const {
  BlockRun run = transfer_->GetRun(blocks, max_block_count, sectors_);
  // Partial blocks exist only as a fetch's buffer, so they are never cache hits.
  if ((ToBlockMask(run.blocks) & ~initial_blocks_) == 0 && !run.sectors.HasPartialBlock())
    run.tier = Tier::kMemory;
  blocks &= ~ToBlockMask(run.blocks);
  return run;
}

Tier Subscription::GetSlowestTier() const {
  Tier slowest_tier = Tier::kMemory;
  for (BlockMask blocks = blocks_; blocks != 0;)
    slowest_tier = std::max(slowest_tier, PopRun(blocks).tier);
  return slowest_tier;
}

TimePoint Subscription::GetProgressTime() const {
  TimePoint progress_time = dependencies_.clock.Now();
  for (const auto& fetch : fetches_) {
    if (!fetch->is_finished()) progress_time = std::min(progress_time, fetch->GetProgressTime());
  }
  return progress_time;
}

bool Subscription::CanJoin(const UpstreamFetch& fetch, int level) const {
  return !fetch.is_finished() && fetch.GetLevel() < level && fetch.sectors().Contains(sectors_);
}

BlockMask Subscription::JoinFetches(BlockMask blocks) {
  for (auto& fetch : transfer_->GetFetches()) {
    if (!CanJoin(*fetch, level_) || (fetch->blocks() & blocks) == 0) continue;
    if (urgency_.priority == Priority::kDemand) {
      fetch->RaiseToDemand(urgency_.GetDeadline(dependencies_.clock.Now()));
    }
    blocks &= ~fetch->blocks();
    fetches_.push_back(std::move(fetch));
    dependencies_.stats.coalesced_requests.Add();
  }
  return blocks;
}

void Subscription::StartFetch(BlockMask blocks) {
  while (blocks != 0) {
    fetches_.push_back(std::make_shared<UpstreamFetch>(
        dependencies_, transfer_, PopFirstRun(blocks), sectors_, level_, urgency_));
    transfer_->AddFetch(fetches_.back());
  }
}

}  // namespace tidepool
