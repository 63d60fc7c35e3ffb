#include "client/read/version_reader.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <utility>

#include "base/scoped_count.h"
#include "client/manifest/object_listing.h"
#include "client/read/object_verifier.h"
#include "client/runtime/task_pool.h"
#include "read/flow/read_window.h"
#include "read/flow/startup_queue.h"

namespace tidepool {
namespace {

constexpr size_t kReadConcurrency = 256;
constexpr size_t kMaxDetachedPageLoadCount = 64;
// A read behind so many bytes is needed half of kDueLeadTime after its issue.
constexpr double kHalfLeadBacklog = 32 << 20;
// Longer timeouts and deadlines are clamped to this, so that time points cannot overflow.
constexpr Duration kMaxDelay = std::chrono::years(10);

template <typename T>
Task<Result<T>> ApplyTimeout(Clock& clock, const ReadOptions& options, Task<Result<T>> task) {
  if (!options.timeout) return task;
  return WithTimeout(clock, std::clamp(*options.timeout, Duration::zero(), kMaxDelay),
                     std::move(task));
}

ByteRange MakeRange(uint64_t offset, uint64_t length) {
  return {offset, offset + std::min(length, kToEnd - offset)};
}

ObjectInfo DescribeObject(std::string_view key, const ResolvedExtent& resolved) {
  return {.key = std::string(key),
          .size = resolved.extent.object_size,
          .checksum = resolved.extent.object_checksum};
}

PlannedRange PlanSlice(const ReadEngine& engine, const ChunkSlice& slice) {
  const BlobLocation& blob = slice.chunk->blob;
  PlannedRange range{.offset = slice.object_offset,
                     .length = slice.length,
                     .blob = blob.store.empty() ? blob.key : blob.store + "/" + blob.key,
                     .blob_offset = slice.chunk->offset + slice.offset};
  for (const RouteHop& hop : engine.GetRoute(*slice.chunk)) {
    const std::string_view tier = hop.tier == Tier::kMemory ? "local" : GetTierName(hop.tier);
    range.hops.push_back(
        {.tier = std::string(tier), .node = hop.node_name, .address = hop.address});
  }
  return range;
}

}  // namespace

VersionReader::VersionReader(const ClientContext& context, const ReadPlan& plan,
                             ManifestPagePtr root, uint64_t job_id)
    : context_(context),
      info_(plan.version),
      pin_(plan.pin),
      pin_replacement_(plan.pin_replacement),
      node_name_(plan.node_name),
      job_id_(job_id),
      manifest_(context.MakeManifestReader({.dataset = info_.dataset, .version = info_.number},
                                           std::move(root), job_id)),
      read_ahead_(context.read_snapshot ? 0 : context.config.read_ahead),
      pack_read_ahead_(context.read_snapshot ? 0 : context.config.read_ahead / 4),
      prefetcher_(std::make_unique<Prefetcher>(context, manifest_, schedule_, job_id, backlog_)),
      announcer_(std::make_unique<Announcer>(context, manifest_, job_id, backlog_)) {}

std::optional<ObjectInfo> VersionReader::StatCached(std::string_view key) const {
  return manifest_.FindCachedExtent(key, 0).transform(std::bind_front(DescribeObject, key));
}

Task<Result<ObjectInfo>> VersionReader::Stat(std::string key, ReadOptions options) {
  co_return (co_await ApplyTimeout(
                 context_.runtime.clock(), options,
                 WhenAny(manifest_.FindExtent(key, 0), FailWhenClosed<ResolvedExtent>())))
      .transform(std::bind_front(DescribeObject, key));
}

Task<Result<ListPage>> VersionReader::List(ListOptions options) {
  return WhenAny(ListObjects(std::bind_front(&VersionReader::LoadListedPage, this),
                             manifest_.root(), std::move(options)),
                 FailWhenClosed<ListPage>());
}

Task<Status> VersionReader::RunUntilClosed(Task<Status> task, const ReadOptions& options) {
  return ApplyTimeout(context_.runtime.clock(), options,
                      WhenAny(std::move(task), FailWhenClosed<void>()));
}

// The load outlives its caller, so that one List call's read-ahead serves the next call.
Task<Result<ManifestPagePtr>> VersionReader::LoadListedPage(PageReference reference) {
  if (page_loads_.size() < kMaxDetachedPageLoadCount) {
    page_loads_.Spawn(
        [this, reference]() -> Task<> { std::ignore = co_await manifest_.LoadPage(reference); });
  }
  return manifest_.LoadPage(std::move(reference));
}

LocalRead VersionReader::ReadLocal(std::string_view key, uint64_t offset, MutableByteView buffer) {
  if (schedule_.has_announcements()) {
    schedule_.RecordReadStart(Prefetcher::GetRangeId(key, offset), context_.runtime.clock().Now());
  }
  const ByteRange range = MakeRange(offset, buffer.size());
  std::optional<ResolvedExtent> resolved = manifest_.FindCachedExtent(key, offset);
  LocalRead local{.is_metadata_cached = resolved && resolved->extent.segment != nullptr};
  const uint64_t object_size = resolved ? resolved->extent.object_size : kToEnd;
  const uint64_t end = std::min(range.end, object_size);
  while (resolved && offset + local.length < end) {
    const uint64_t position = offset + local.length;
    if (!resolved->Contains(position)) {
      resolved = manifest_.FindCachedExtent(key, position);
      if (!resolved || !resolved->Contains(position)) break;
    }
    if (!manifest_.FindCachedChecksums(*resolved, position)) break;
    ChunkSlice slice = resolved->GetSlice(position, end);
    const size_t length =
        context_.host_cache.Read(slice, buffer.subspan(local.length, slice.length));
    local.length += length;
    if (length == slice.length) continue;
    if (length == 0 && position + slice.length == end) local.remainder = std::move(slice);
    break;
  }
  local.is_complete = resolved && offset + local.length == end;

  if (resolved) ReadAheadInPack(*resolved, range, local.is_complete);
  const ByteRange ahead =
      read_ahead_.RecordReadStart(key, range, local.is_complete, context_.runtime.clock().Now());
  if (!ahead.empty() && ahead.begin < object_size) StartReadAhead(key, ahead);
  return local;
}

Task<Result<size_t>> VersionReader::FinishRead(std::string key, uint64_t offset,
                                               MutableByteView buffer, LocalRead local,
                                               ReadOptions options) {
  if (closed_.is_set()) co_return co_await FailWhenClosed();
  const ByteRange range = MakeRange(offset, buffer.size());
  prefetcher_->DiscardQueuedRange(key, range);
  Result<size_t> length = co_await ApplyTimeout(
      context_.runtime.clock(), options,
      WhenAny(FetchRemainder(key, offset, buffer, std::move(local)), FailWhenClosed()));
  read_ahead_.RecordReadEnd(key, range, context_.runtime.clock().Now());
  co_return length;
}

// A read is needed after the reads that the caller issued before it, so its deadline grows with
// their backlog. The first step's reads of all hosts then precede those of the next step, although
// each host issues both at once. It stays below kDueLeadTime, so that the read is never early.
TimePoint VersionReader::AssignDeadline() {
  const auto backlog = static_cast<double>(backlog_);
  const TimePoint deadline =
      context_.runtime.clock().Now() +
      FromSeconds(ToSeconds(kDueLeadTime) * backlog / (backlog + kHalfLeadBacklog));
  return latest_deadline_ = backlog_ == 0 ? deadline : std::max(deadline, latest_deadline_);
}

Task<Result<size_t>> VersionReader::FetchRemainder(std::string_view key, uint64_t offset,
                                                   MutableByteView buffer, LocalRead local) {
  const TimePoint deadline = AssignDeadline();
  const ScopedCount cost(backlog_, std::max<uint64_t>(buffer.size(), kMinRequestCost));
  Clock& clock = context_.runtime.clock();
  const DelayReporter::Wait wait(context_.activity.delays(), wire::DelayKind::Read, info_.dataset);
  schedule_.RecordFetchStart(clock.Now());
  const boost::scope::defer_guard on_exit([&] { schedule_.RecordFetchEnd(clock.Now()); });
  if (!startup_end_time_) startup_end_time_ = clock.Now() + StartupQueue::kDuration;
  const Permit permit = co_await context_.engine.startup_queue().AcquirePermit(*startup_end_time_);
  if (local.remainder.chunk) {
    const uint32_t length = local.remainder.length;
    const Status status = co_await ReadSlice(std::move(local.remainder),
                                             buffer.subspan(local.length, length), deadline);
    if (!status) co_return manifest_.MakeSliceError(status.error(), key);
    co_return local.length + length;
  }
  auto read_slice = [&](ChunkSlice slice) {
    if (!local.is_metadata_cached && slice.object_offset == 0) {
      const std::optional<ResolvedExtent> object = manifest_.FindCachedExtent(key, 0);
      if (object) ReadAheadInPack(*object, {0, buffer.size()}, /*is_local_hit=*/true);
    }
    const MutableByteView output = buffer.subspan(slice.object_offset - offset, slice.length);
    return ReadSlice(std::move(slice), output, deadline);
  };
  const Result<uint64_t> length = co_await manifest_.VisitSlices(
      key, offset + local.length, buffer.size() - local.length, kReadConcurrency, read_slice);
  co_return length.transform([&](size_t fetched) { return local.length + fetched; });
}

Task<Result<size_t>> VersionReader::Read(std::string key, uint64_t offset, MutableByteView buffer,
                                         ReadOptions options) {
  const LocalRead local = closed_.is_set() ? LocalRead() : ReadLocal(key, offset, buffer);
  if (local.is_complete) co_return local.length;
  co_return co_await FinishRead(std::move(key), offset, buffer, local, options);
}

Task<Status> VersionReader::ReadSlice(ChunkSlice slice, MutableByteView output,
                                      TimePoint deadline) {
  Status status;
  const size_t length = co_await context_.host_cache.ReadAsync(slice, output);
  if (length < output.size()) {
    if (manifest_.ShouldSelectSectors(slice)) {
      slice.chunk = co_await manifest_.SelectSectors(context_.runtime.clock(), slice);
    }
    const SchedulingParameters scheduling{.job_id = job_id_, .needed_at = deadline};
    status = co_await context_.ReadChunk(slice.chunk, slice.offset + length, output.subspan(length),
                                         scheduling);
    context_.host_cache.ForgetPrefetch(slice);
  }
  if (prefetcher_) prefetcher_->CancelPrefetch(slice);
  co_return status;
}

template <typename T>
Task<Result<T>> VersionReader::FailWhenClosed() {
  co_await closed_.Wait();
  co_return MakeError(ErrorCode::kCancelled, "the version was closed");
}

// Reads of whole objects in the order in which they were packed are one sequential read of the
// pack.
void VersionReader::ReadAheadInPack(const ResolvedExtent& object, ByteRange range,
                                    bool is_local_hit) {
  const Extent& extent = object.extent;
  if (!object.IsPacked() || extent.length > kChunkSize || range.begin > 0 ||
      range.end < extent.object_size)
    return;
  const std::string& pack = extent.segment->blob.key;
  range = MakeRange(extent.segment_offset, extent.length);
  const TimePoint now = context_.runtime.clock().Now();
  const ByteRange ahead = pack_read_ahead_.RecordReadStart(pack, range, is_local_hit, now);
  // Merging small reads saves requests even if the caller pipelines them.
  pack_read_ahead_.RecordReadEnd(pack, range, now);
  const ByteRange clamped{ahead.begin, std::min<uint64_t>(ahead.end, extent.segment->length)};
  if (!clamped.empty()) StartReadAhead(pack, clamped, object.GetWholeSegment());
}

void VersionReader::StartReadAhead(std::string_view key, ByteRange range,
                                   std::optional<ResolvedExtent> extent) {
  context_.post(
      [weak_reader = weak_from_this(), key = std::string(key), range, extent = std::move(extent)] {
        if (const auto reader = weak_reader.lock(); reader && reader->prefetcher_) {
          reader->prefetcher_->ReadAhead(key, range, extent);
          if (extent) reader->LoadLeavesAfter(*extent->leaf);
        }
      });
}

void VersionReader::LoadLeavesAfter(const ManifestPage& leaf) {
  const std::string& last_key = leaf.summary().last_key;
  if (last_key == leaves_requested_after_ || page_loads_.size() >= kMaxDetachedPageLoadCount)
    return;
  leaves_requested_after_ = last_key;
  page_loads_.Spawn([this, options = ListOptions{.start_after = last_key}]() -> Task<> {
    std::ignore = co_await List(options);
  });
}

void VersionReader::Prefetch(std::vector<PrefetchRange> ranges) {
  if (!prefetcher_ || context_.read_snapshot) return;
  const TimePoint now = context_.runtime.clock().Now();
  for (PrefetchRange& range : ranges) {
    const ByteRange bytes = MakeRange(range.offset, range.length);
    const TimePoint needed_at = now + std::clamp(range.needed_in, Duration::zero(), kMaxDelay);
    // A range that is needed at once has only its last hop, which coalesces a herd.
    if (needed_at > now) announcer_->Announce(range.key, bytes, needed_at);
    if (range.to_this_host) prefetcher_->Announce(std::move(range.key), bytes, needed_at);
  }
}

ObjectSet VersionReader::SelectObjects(std::string key, KeyMatch match) {
  return {manifest_, std::bind_front(&VersionReader::List, this), std::move(key), match};
}

Task<Status> VersionReader::DeclareReaderGroup(std::vector<std::string> node_names) {
  context_.engine.DeclareReaderGroup(
      {.dataset_id = MakeChunkPrototype(info_.dataset, info_.number, 0).dataset_id,
       .version = info_.number,
       .host_names = std::move(node_names)});
  co_return Status{};
}

Task<Status> VersionReader::Warm(std::string key, KeyMatch match, ProgressCounters& progress) {
  return WarmObjects(context_.engine, SelectObjects(std::move(key), match), progress);
}

Task<Status> VersionReader::Verify(std::string key, KeyMatch match, KeyShard shard,
                                   DamageReport& report, ProgressCounters& progress) {
  return VerifyObjects(context_, SelectObjects(std::move(key), match), shard, {.job_id = job_id_},
                       report, progress);
}

Task<Result<ListPage>> VersionReader::ListIntact(ListOptions options, DamageReport& report) {
  return ListIntactObjects(context_, SelectObjects(options.prefix, KeyMatch::kPrefix), options,
                           report);
}

Task<Status> VersionReader::CountCachedBytes(std::string key, KeyMatch match, uint64_t& byte_count,
                                             ProgressCounters& progress) {
  const auto count =
      co_await CountResidentBytes(context_.engine, SelectObjects(std::move(key), match), progress);
  co_return count.transform([&](uint64_t value) { byte_count = value; });
}

Task<Result<std::vector<PlannedRange>>> VersionReader::Plan(std::string key, uint64_t offset,
                                                            uint64_t length) {
  std::vector<PlannedRange> ranges;
  auto plan_slice = [&](ChunkSlice slice) -> Task<Status> {
    ranges.push_back(PlanSlice(context_.engine, slice));
    co_return {};
  };
  const Result<uint64_t> visited =
      co_await manifest_.VisitSlices(key, offset, length, 1, plan_slice);
  if (!visited) co_return std::unexpected(visited.error());
  co_return ranges;
}

Task<Status> VersionReader::Close() {
  closed_.Set();
  prefetcher_.reset();
  announcer_.reset();
  context_.host_cache.SendReport();
  // Concurrently, because a paused node delays both, and the report then matters most.
  TaskGroup report;
  report.Spawn(context_.activity.SendChanges());
  const Status status = co_await context_.meta.Close(info_.dataset, pin_);
  co_await report.Join();
  co_return status;
}

}  // namespace tidepool
