// The restore of an older source loses versions. These functions keep their numbers from being used
// again, as far as a catalog, a metadata node or a pin holder still knows them.
#pragma once

#include <map>
#include <string>

#include "meta/service_context.h"

namespace tidepool {

// The highest version number that has been visible, by dataset.
using UsedNumbers = std::map<std::string, uint64_t>;

void CollectUsedNumbers(const DatasetCache& cache, UsedNumbers& numbers);

// The catalog keeps these numbers through every recovery, also an interrupted one.
Task<Status> SaveUsedNumbers(Catalog& catalog, UsedNumbers numbers);
Task<Status> LoadUsedNumbers(Catalog& catalog, UsedNumbers& numbers);

// Makes the next version of `dataset` follow `number`, which then counts as deleted if it is new.
Task<Status> ReserveVersionNumber(ServiceContext& context, std::string dataset, uint64_t number);
// Reserves `numbers` and the saved ones.
Task<Status> ReserveVersionNumbers(ServiceContext& context, UsedNumbers numbers);

}  // namespace tidepool
