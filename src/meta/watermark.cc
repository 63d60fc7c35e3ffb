#include "meta/watermark.h"

#include "control/protocol.h"
#include "meta/catalog_keys.h"
#include "meta/source_records.h"

namespace tidepool {

Task<Status> Watermark::Verify() {
  const auto stored =
      co_await ReadSourceRecord<WatermarkRecord>(source_, GetWatermarkPath(epoch_catalog_.epoch()));
  if (!stored && stored.error().code != ErrorCode::kNotFound)
    co_return std::unexpected(stored.error());
  co_return DiscardValue(co_await ReadState(stored ? stored->number : 0));
}

Task<Status> Watermark::Advance() {
  if (epoch_catalog_.latest_revision() == written_revision_) co_return {};
  Result<State> state = co_await ReadState(written_number_);
  if (!state) co_return std::unexpected(state.error());
  if (!state->is_latest_write) {
    // If the condition fails, another node has advanced it.
    const Result<CatalogReply> reply = co_await catalog_.Execute(
        {.conditions = {{kWatermarkKey, state->revision}},
         .puts = {{kWatermarkKey, EncodeRecord(WatermarkRecord{state->number + 1})}}});
    if (!reply) co_return std::unexpected(reply.error());
    state = co_await ReadState(state->number + 1);
    if (!state) co_return std::unexpected(state.error());
  }
  if (state->number == written_number_) co_return {};
  const Status status = co_await WriteSourceRecord(
      source_, GetWatermarkPath(epoch_catalog_.epoch()), WatermarkRecord{state->number});
  if (!status) co_return status;
  written_number_ = state->number;
  written_revision_ = state->revision;
  co_return {};
}

Task<Result<Watermark::State>> Watermark::ReadState(uint64_t min_number) {
  const auto reply = co_await catalog_.Execute({.reads = {{.begin = kWatermarkKey}}});
  if (!reply) co_return std::unexpected(reply.error());
  const CatalogEntry entry = reply->GetEntry(0);
  const Result<WatermarkRecord> record = DecodeRecord<WatermarkRecord>(entry.value);
  if (!record) co_return std::unexpected(record.error());
  if (record->number < min_number) {
    co_return co_await epoch_catalog_.MarkOutdated(
        std::format("its watermark is {} and the source's is {}", record->number, min_number));
  }
  co_return State{record->number, entry.revision, entry.revision == reply->revision};
}

}  // namespace tidepool
