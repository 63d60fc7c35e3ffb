#include "source/batch_deletion.h"

#include <format>
#include <map>
#include <ranges>
#include <utility>

#include "base/task_group.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

constexpr size_t kSeparateDeletionConcurrency = 16;

}  // namespace

Task<DeleteResults> BatchDeletion::Run(std::vector<std::string> keys) {
  keys_ = std::move(keys);
  results_.resize(keys_.size());
  std::map<size_t, std::vector<size_t>> indexes_by_endpoint;
  for (size_t index = 0; index < keys_.size(); ++index)
    indexes_by_endpoint[GetEndpointIndex(keys_[index], route_.endpoints.size())].push_back(index);
  TaskGroup batches;
  for (const auto& [endpoint_index, key_indexes] : indexes_by_endpoint) {
    for (const auto chunk : key_indexes | std::views::chunk(kMaxDeleteBatchSize))
      batches.Spawn(RunBatch({endpoint_index, std::ranges::to<std::vector>(chunk)}));
  }
  co_await batches.Join();
  co_await DeleteKeysSeparately();
  co_return std::move(results_);
}

Task<> BatchDeletion::RunBatch(Batch batch) {
  const Status status = co_await route_.endpoints[batch.endpoint_index]->writes.RunWithRetries(
      policy_, [&] { return AttemptBatch(batch); });
  for (const size_t key_index : batch.key_indexes) SetError(key_index, status.error());
}

Task<Status> BatchDeletion::AttemptBatch(Batch& batch) {
  DeleteBatch request;
  if (const SourceIdentity identity = identity_; !identity.stamp.empty()) {
    const Status checked =
        co_await CheckEndpointIdentity(store_, config_, identity, batch.endpoint_index);
    if (!checked) co_return checked;
    request.required_key = route_.key_prefix + GetEndpointKey(batch.endpoint_index, identity.stamp);
  }
  for (const size_t key_index : batch.key_indexes)
    request.keys.push_back(route_.key_prefix + keys_[key_index]);
  const Result<DeleteResults> results =
      co_await route_.endpoints[batch.endpoint_index]->backend->DeleteObjects(std::move(request));
  if (!results) co_return DiscardValue(results);
  Status status;
  const std::vector<size_t> key_indexes = std::exchange(batch.key_indexes, {});
  for (const auto& [key_index, result] : std::views::zip(key_indexes, *results)) {
    if (result) {
      results_[key_index] = result;
    } else if (result.error().IsRetryable()) {
      batch.key_indexes.push_back(key_index);
      status = DiscardValue(result);
    } else {
      SetError(key_index, result.error());
    }
  }
  co_return status;
}

// A store may lack the batch request, or refuse a key in it that it accepts in a URL.
Task<> BatchDeletion::DeleteKeysSeparately() {
  std::vector<size_t> key_indexes;
  for (size_t index = 0; index < keys_.size(); ++index) {
    if (GetErrorCode(results_[index]) == ErrorCode::kInvalidArgument) key_indexes.push_back(index);
  }
  const Status status = co_await ForEachConcurrently(
      key_indexes.size(), kSeparateDeletionConcurrency, [&](size_t index) -> Task<Status> {
        Result<DeleteOutcome>& result = results_[key_indexes[index]];
        result = co_await store_.Delete(keys_[key_indexes[index]]);
        // Otherwise an outage would cost each key its own timeout.
        co_return !result && result.error().IsRetryable() ? DiscardValue(result) : Status();
      });
  for (const size_t key_index : key_indexes) {
    if (!status && !results_[key_index]) results_[key_index] = std::unexpected(status.error());
  }
}

void BatchDeletion::SetError(size_t key_index, const Error& error) {
  const std::string& key = keys_[key_index];
  const std::string location =
      std::format("{}/{}{}", route_.SelectEndpoint(key).writes.name(), route_.key_prefix, key);
  results_[key_index] = AddContext(error, std::format("cannot delete {:?}", location));
}

}  // namespace tidepool
