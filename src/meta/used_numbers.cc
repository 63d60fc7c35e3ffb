#include "meta/used_numbers.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "http/syntax.h"
#include "meta/catalog_keys.h"

namespace tidepool {

void CollectUsedNumbers(const DatasetCache& cache, UsedNumbers& numbers) {
  for (const auto& [dataset, state] : cache.states()) {
    // Versions become visible in the order of their numbers.
    const auto pending_count = std::ranges::count(state->GetRecords<VersionRecord>(),
                                                  VersionState::kCommitting, &VersionRecord::state);
    const uint64_t number = state->head.last_version - pending_count;
    if (number != 0) numbers[dataset] = std::max(numbers[dataset], number);
  }
}

Task<Status> SaveUsedNumbers(Catalog& catalog, UsedNumbers numbers) {
  for (const auto chunk : numbers | std::views::chunk(kMaxKeysPerTransaction)) {
    CatalogTransaction transaction;
    for (const auto& [dataset, number] : chunk)
      transaction.puts.push_back({GetUsedNumberKey(dataset), std::to_string(number)});
    const Result<CatalogReply> reply = co_await catalog.Execute(std::move(transaction));
    if (!reply) co_return DiscardValue(reply);
  }
  co_return {};
}

Task<Status> LoadUsedNumbers(Catalog& catalog, UsedNumbers& numbers) {
  return catalog.ScanPrefix(GetUsedNumberKey(), [&numbers](const CatalogEntry& entry) {
    uint64_t& number = numbers[entry.key.substr(GetUsedNumberKey().size())];
    number = std::max(number, ParseDecimal(entry.value).value_or(0));
    return Status();
  });
}

Task<Status> ReserveVersionNumber(ServiceContext& context, std::string dataset, uint64_t number) {
  const VersionRecord placeholder{.number = number, .state = VersionState::kCollecting};
  const auto reserve = [&](DatasetTransaction& transaction) -> Result<bool> {
    if (transaction.state().head.last_version >= number) return false;
    if (transaction.state().head.last_version == 0)
      transaction.MutateHead().has_only_reserved_numbers = true;
    transaction.MutateHead().last_version = number;
    transaction.PutRecord(placeholder);
    return true;
  };
  const Result<bool> is_new = co_await context.datasets.UpdateRecords(dataset, 1, reserve);
  if (!is_new || !*is_new) co_return DiscardValue(is_new);
  LogWarning("the source has lost a version, whose number will not be used again",
             {{"dataset", dataset}, {"version", number}});
  // If this fails, the next collection writes the record.
  co_return co_await context.records.WriteVersion(dataset, placeholder);
}

Task<Status> ReserveVersionNumbers(ServiceContext& context, UsedNumbers numbers) {
  if (Status status = co_await LoadUsedNumbers(context.catalog, numbers); !status) co_return status;
  if (numbers.empty()) co_return {};
  if (const auto states = co_await context.cache.ReadAllStates(); !states)
    co_return std::unexpected(states.error());
  for (const auto& [dataset, number] : numbers) {
    if (context.cache.GetState(dataset)->head.last_version >= number) continue;
    if (Status status = co_await ReserveVersionNumber(context, dataset, number); !status)
      co_return status;
  }
  co_return {};
}

}  // namespace tidepool
