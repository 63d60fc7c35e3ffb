#include "meta/catalog/memory_catalog.h"

#include <algorithm>
#include <random>
#include <ranges>

namespace tidepool {
namespace {

using EntryMap = std::map<std::string, CatalogEntry>;

std::ranges::subrange<EntryMap::iterator> FindRange(EntryMap& entries, const KeyRange& range) {
  return {entries.lower_bound(range.begin),
          range.end.empty() ? entries.upper_bound(range.begin) : entries.lower_bound(range.end)};
}

bool IsSatisfied(const EntryMap& entries, const CatalogCondition& condition) {
  const auto entry = entries.find(condition.key);
  if (entry == entries.end()) return !condition.value && condition.revision == 0;
  return condition.value ? entry->second.value == condition.value
                         : entry->second.revision == condition.revision;
}

bool IsWithinLimits(const CatalogTransaction& transaction) {
  constexpr size_t kMaxRequestSize = size_t{1536} << 10;
  size_t size = 0;
  for (const CatalogEntry& put : transaction.puts) size += put.key.size() + put.value.size();
  const size_t operation_count =
      transaction.reads.size() + transaction.puts.size() + transaction.deletes.size();
  return size <= kMaxRequestSize &&
         std::max(operation_count, transaction.conditions.size()) <= kMaxTransactionSize;
}

}  // namespace

Result<CatalogReply> CatalogData::Apply(const CatalogTransaction& transaction) {
  if (!IsWithinLimits(transaction)) {
    return MakeError(ErrorCode::kInternal, "the catalog transaction is too large");
  }
  for (const CatalogCondition& condition : transaction.conditions) {
    if (!IsSatisfied(entries, condition)) return CatalogReply{.revision = revision};
  }
  CatalogReply reply{.succeeded = true};
  for (const KeyRange& range : transaction.reads) {
    std::vector<CatalogEntry>& result = reply.reads.emplace_back();
    reply.key_counts.push_back(std::ranges::distance(FindRange(entries, range)));
    for (const CatalogEntry& entry : FindRange(entries, range) | std::views::values) {
      if (range.limit != 0 && result.size() == range.limit) break;
      if (entry.revision >= range.min_revision) result.push_back(entry);
    }
  }
  const size_t previous_size = entries.size();
  for (const CatalogEntry& put : transaction.puts)
    entries[put.key] = {put.key, put.value, revision + 1};
  for (const KeyRange& range : transaction.deletes) {
    const auto [begin, end] = FindRange(entries, range);
    entries.erase(begin, end);
  }
  if (!transaction.puts.empty() || entries.size() != previous_size) ++revision;
  reply.revision = revision;
  return reply;
}

Task<Status> MemoryCatalog::TransmitMessage(double loss_probability) {
  std::uniform_int_distribution<Duration::rep> delay(0, server_.max_delay.count());
  co_await runtime_.clock().Sleep(Duration(delay(runtime_.random())));
  if (std::bernoulli_distribution(loss_probability)(runtime_.random())) {
    ++failure_count_;
    co_return MakeError(ErrorCode::kUnavailable, "injected catalog failure");
  }
  co_return {};
}

Task<Result<CatalogReply>> MemoryCatalog::Execute(CatalogTransaction transaction) {
  Status status = co_await TransmitMessage(server_.request_loss_probability);
  if (!status) co_return std::unexpected(status.error());
  if (server_.received_transactions) server_.received_transactions->push_back(transaction);
  const bool is_stale = server_.stale_data && transaction.IsReadOnly();
  Result<CatalogReply> reply = (is_stale ? *server_.stale_data : server_.data).Apply(transaction);
  if (is_stale) server_.stale_data.reset();
  if (reply) {
    reply->generation =
        std::ranges::fold_left(server_.restart_counts, server_.term + failure_count_, std::plus());
  }
  status = co_await TransmitMessage(server_.reply_loss_probability);
  if (!status) co_return std::unexpected(status.error());
  co_return reply;
}

Task<ServerProcesses> MemoryCatalog::ListServerProcesses() {
  ServerProcesses processes{.member_count = server_.restart_counts.size()};
  for (size_t index = 0; index < processes.member_count; ++index) {
    if (co_await TransmitMessage(server_.request_loss_probability))
      processes.ids.push_back(std::format("{}/{}", index, server_.restart_counts[index]));
  }
  processes.term = server_.term;
  co_return processes;
}

Task<Status> MemoryCatalog::Compact(Revision revision) {
  server_.data.compacted_revision = std::max(server_.data.compacted_revision, revision);
  co_return {};
}

}  // namespace tidepool
