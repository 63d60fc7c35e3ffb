#include "read/fetch/subscription.h"

#include <algorithm>

#include "read/fetch/source_reader.h"
#include "read/fetch/upstream_fetch.h"
#include "read/routing/routing.h"

namespace tidepool {

Subscription::Subscription(const FetchDependencies& dependencies, const ChunkPtr& chunk,
                           BlockMask blocks, int level, SchedulingParameters scheduling,
                           SectorRange sectors)
    : dependencies_(dependencies),
      transfer_(dependencies.transfers.OpenTransfer(chunk, blocks)),
      blocks_(blocks),
      sectors_(sectors),
      initial_blocks_(transfer_->GetAvailableBlocks(sectors)),
      level_(level),
      scheduling_(scheduling) {
  scheduling_.batch_id = dependencies.routing.router().GetBatchId(*chunk);
}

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
  for (UpstreamFetch* fetch : transfer_->fetches()) {
    if ((fetch->blocks() & uncovered) == 0 || !CanJoin(*fetch, level_)) continue;
    if (scheduling_.priority == Priority::kDemand) {
      fetch->RaiseToDemand(scheduling_.GetDeadline(dependencies_.clock.Now()));
    }
    uncovered &= ~fetch->blocks();
    fetches_.push_back(fetch->shared_from_this());
    dependencies_.stats.coalesced_requests.Add();
  }
  const BlockMask flash_blocks = uncovered == 0 ? 0 : transfer_->GetFlashBlocks();
  for (BlockMask blocks : {uncovered & flash_blocks, uncovered & ~flash_blocks}) {
    while (blocks != 0) {
      fetches_.push_back(std::make_shared<UpstreamFetch>(
          dependencies_, transfer_, PopFirstRun(blocks), sectors_, level_, scheduling_));
    }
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
  scheduling_.RaiseToDemand(deadline);
  demanded_.Advance(deadline);
  for (const auto& fetch : fetches_) fetch->RaiseToDemand(deadline);
}

void Subscription::ShortenTimeouts() {
  for (const auto& fetch : fetches_) fetch->ShortenTimeout();
}

BlockMask Subscription::GetMissingBlocks() const {
  return blocks_ & ~transfer_->GetAvailableBlocks(sectors_);
}

bool Subscription::IsCovered(int level) const {
  BlockMask uncovered = GetMissingBlocks() & ~transfer_->GetFlashBlocks();
  for (const UpstreamFetch* fetch : transfer_->fetches()) {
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

bool Subscription::IsDegraded() const {
  // Each connection is slow on a link that is merely busy.
  if (dependencies_.stalls.IsReceivingFast()) return false;
  if (fetches_.empty()) return !IsCovered() && dependencies_.source.IsDegraded(chunk());
  return std::ranges::any_of(fetches_, &UpstreamFetch::IsDegraded);
}

bool Subscription::CanJoin(const UpstreamFetch& fetch, int level) const {
  return !fetch.is_finished() && fetch.GetLevel() < level && fetch.sectors().Contains(sectors_);
}

}  // namespace tidepool
