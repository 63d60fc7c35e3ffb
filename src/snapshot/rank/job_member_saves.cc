// The methods of JobMember that begin, submit and await saves.
#include <algorithm>
#include <utility>

#include "base/log.h"
#include "format/label.h"
#include "snapshot/part/part_upload.h"
#include "snapshot/part/shared_memory.h"
#include "snapshot/rank/job_member.h"

namespace tidepool {

const JobMember::Save* JobMember::FindPendingSnapshot() const {
  const auto entry =
      std::ranges::find_if(saves_, [](const auto& entry) { return entry.second.may_complete; });
  return entry == saves_.end() ? nullptr : &entry->second;
}

const JobMember::Save* JobMember::FindPendingVersion() const {
  const auto entry = std::ranges::find_if(
      saves_, [](const auto& entry) { return entry.second.options.is_durable; });
  return entry == saves_.end() ? nullptr : &entry->second;
}

Task<Status> JobMember::ValidateSave(SaveOptions& options) {
  if (Status status = CheckActive(); !status) co_return status;
  if (!is_running_)
    co_return MakeError(ErrorCode::kInvalidArgument, "cannot save before the restore has ended");
  if (options.step < next_step_ || options.step > INT64_MAX) {
    co_return MakeError(ErrorCode::kInvalidArgument, "step is {}, expected {} to {}", options.step,
                        next_step_, INT64_MAX);
  }
  if (options.name.empty()) options.name = std::format("step-{}", options.step);
  Status status = ValidateLabel("name", options.name).and_then([&] {
    return ValidateNewDraftName(join_.dataset, options.name);
  });
  if (status && options.is_durable)
    status = co_await WaitWhile([this] { return FindPendingVersion() != nullptr; });
  if (status && std::exchange(has_unreported_error_, false)) status = DiscardValue(durable_result_);
  co_return status;
}

void JobMember::Reserve(uint64_t size) {
  staging_size_ = size;
  changed_.NotifyAll();
}

Task<Result<std::optional<Buffer>>> JobMember::BeginSave(SaveOptions options, ObjectLayout layout) {
  const std::string detail = std::format("step {}", options.step);
  const DelayReporter::Wait wait(context_.activity.delays(), wire::DelayKind::Save, join_.dataset,
                                 detail);
  const Permit permit = co_await begin_mutex_.Acquire();
  if (const Status status = co_await ValidateSave(options); !status)
    co_return std::unexpected(status.error());
  staging_size_ = std::max<uint64_t>(layout.size, 1);
  // A queue of snapshots would delay each of them.
  Result<Lease> lease = MakeError(ErrorCode::kOverloaded, "the previous snapshot is incomplete");
  if (options.is_durable || FindPendingSnapshot() == nullptr)
    lease = co_await link_->TakeLease(staging_size_);
  const Status node_status = DiscardValue(lease);
  if (!lease && options.is_durable) {
    lease = co_await GetPrivateMemory(staging_size_);
    if (!lease) co_return std::unexpected(lease.error());
  }
  if (const Status status = CheckActive(); !status) co_return std::unexpected(status.error());

  next_step_ = options.step + 1;
  changed_.NotifyAll();
  if (!node_status) RecordSkip(options.step, node_status.error().message);
  if (!lease) co_return std::nullopt;
  if (node_status && options.is_durable) private_memory_ = {};
  Save& save = saves_[options.step];
  save.staging.emplace(context_.activity.delays(), wire::DelayKind::Save, join_.dataset, detail);
  save.options = std::move(options);
  save.layout = std::move(layout);
  save.lease = *std::move(lease);
  save.may_complete = node_status.has_value();
  co_return save.lease.memory;
}

// Only a durable save uses it, and the previous one has ended.
Task<Result<Lease>> JobMember::GetPrivateMemory(uint64_t size) {
  if (private_memory_.size() < size) {
    private_memory_ = {};
    const Result<Buffer> memory = co_await MapPrivateMemory(core_.runtime(), size + (size / 256));
    if (!memory) co_return std::unexpected(memory.error());
    private_memory_ = *memory;
  }
  co_return Lease{.memory = private_memory_};
}

void JobMember::SubmitSave(uint64_t step) {
  const auto entry = saves_.find(step);
  if (entry == saves_.end()) return;
  Save& save = entry->second;
  save.staging.reset();
  // The record has passed the step, so no later one resolves it.
  if (step < (save.options.is_durable ? record_.min_durable_step : record_.min_step)) {
    DiscardSave(step);
    return;
  }
  save.is_submitted = true;
  if (save.lease.session_id == 0) {
    RecordNodeFailure(save, {});
  } else {
    save.submission.Spawn(SubmitToNode(save));
  }
}

Task<> JobMember::SubmitToNode(Save& save) {
  const wire::SubmitRequestT request{.step = save.options.step,
                                     .name = save.options.name,
                                     .is_durable = save.options.is_durable,
                                     .copy_count = copy_count_,
                                     .data_size = save.layout.size,
                                     .objects = save.layout.objects};
  const Status status = co_await link_->SubmitLease(save.lease, request);
  save.is_at_node = status.has_value();
  if (!status) RecordNodeFailure(save, status.error().message);
  changed_.NotifyAll();
}

void JobMember::DiscardSave(uint64_t step) {
  const auto entry = saves_.find(step);
  if (entry == saves_.end()) return;
  Save& save = entry->second;
  if (save.lease.session_id != 0) link_->ReturnLease(save.lease);
  const bool is_abandoned = step < record_.min_durable_step;
  if (save.options.is_durable && is_abandoned) {
    ResolveDurableSave(save);
  } else if (save.options.is_durable) {
    durable_result_ = MakeError(ErrorCode::kCancelled, "the save of step {} was discarded", step);
  }
  if (save.may_complete) RecordSkip(step, "the save was discarded");
  saves_.erase(entry);
  changed_.NotifyAll();
}

void JobMember::RecordSkip(uint64_t step, std::string reason) {
  LogDebug("skipping a snapshot", {{"dataset", join_.dataset}, {"step", step}, {"reason", reason}});
  ++status_.skipped_count;
  status_.skip_reason = std::move(reason);
  skip_end_step_ = std::max(skip_end_step_, step + 1);
  changed_.NotifyAll();
}

void JobMember::RecordNodeFailure(Save& save, const std::string& reason) {
  if (std::exchange(save.may_complete, false)) RecordSkip(save.options.step, reason);
  save.needs_own_upload = save.options.is_durable;
  changed_.NotifyAll();
}

Task<> JobMember::UploadOwnPart(Save& save, wire::SnapshotUploadT upload) {
  const auto write_objects = [&save](DraftWriter& draft) -> Task<Status> {
    for (const wire::StagedObjectT& object : save.layout.objects) {
      const ByteView bytes = save.lease.memory.span().subspan(object.offset, object.size);
      if (Status status = co_await draft.Write(object.key, bytes); !status) co_return status;
    }
    co_return {};
  };
  save.upload_status =
      co_await UploadPart(core_, join_.dataset, std::move(upload), rank_, write_objects);
  changed_.NotifyAll();
}

void JobMember::ResolveDurableSave(const Save& save) {
  const uint64_t step = save.options.step;
  const auto result = std::ranges::find_if(record_.upload_results, [&](const auto& result) {
    return IsSameSnapshot(result.id, GetId(step));
  });
  const bool has_result = result != record_.upload_results.end();
  if (has_result && result->version != 0) {
    durable_result_ = status_.durable_version = result->version;
    status_.durable_step = step;
    return;
  }
  Error error{ErrorCode::kConflict, "not every rank has saved it as durable"};
  if (has_result) error = {static_cast<ErrorCode>(result->error_code), result->error_message};
  error = save.upload_status.value_or(Status()).error_or(error);
  durable_result_ = AddContext(
      error, std::format("{:?} is not a version of {}", save.options.name, join_.dataset));
  has_unreported_error_ = true;
}

Task<Result<uint64_t>> JobMember::WaitForVersion() {
  const Status status = co_await WaitWhile([this] { return FindPendingVersion() != nullptr; });
  has_unreported_error_ = false;
  co_return status.and_then([&] { return durable_result_; });
}

Task<Result<SnapshotJobStatus>> JobMember::WaitForSnapshot() {
  std::ignore = co_await WaitWhile([this] { return FindPendingSnapshot() != nullptr; });
  co_return GetStatus();
}

}  // namespace tidepool
