#include "source_server/object_service.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <climits>
#include <format>
#include <list>
#include <ranges>
#include <utility>

#include "base/audit_log.h"
#include "base/checksum.h"
#include "format/blob_name.h"
#include "format/stripe.h"
#include "source/source_protocol.h"
#include "source/source_rpc.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// Twice the thread's disk workers. When the disk or the CPU is the limit, further reads wait in
// order of job and deadline, and a cancelled one has cost nothing.
constexpr size_t kMaxDiskReadCount = 64;
constexpr Duration kStallCheckInterval = 500ms;

bool IsHexadecimal(std::string_view text, size_t length) {
  return text.size() == length &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

// See format/blob_name.h. No blob has the name of a directory that another blob needs.
bool IsBlobKey(std::string_view key) {
  constexpr size_t kMaxKeyLength = 512;
  constexpr size_t kAttemptLength = 32;
  const std::string prefix = std::format("{}/{}", kSourceBucket, kDatasetsPrefix);
  if (!key.starts_with(prefix) || key.size() > kMaxKeyLength) return false;
  const auto segments = key.substr(prefix.size()) | std::views::split('/') |
                        std::ranges::to<std::vector<std::string>>();
  const bool has_shard = segments.size() == 4 && IsHexadecimal(segments[1], 2);
  return (has_shard || segments.size() == 3) && ValidateDatasetName(segments.front()) &&
         IsHexadecimal(segments[segments.size() - 2], kAttemptLength);
}

auto IncrementInScope(Gauge& gauge) {
  gauge.Add(1);
  return boost::scope::defer_guard([&gauge] { gauge.Add(-1); });
}

void LogRefusal(const PeerIdentity& peer, const Status& refusal) {
  LogAuditOutcome({.action = "source_request", .identity = peer.name, .address = peer.address},
                  refusal);
}

}  // namespace

Task<Result<std::string>> CommitUpload(DirectoryStore::Upload& upload, const PeerIdentity& peer,
                                       std::string key, bool if_absent) {
  const bool may_overwrite = peer.roles.Contains(Role::kAdmin) && !if_absent;
  Result<std::string> version = co_await upload.Commit(key, !may_overwrite);
  if (!if_absent && GetErrorCode(version) == ErrorCode::kAlreadyExists) {
    LogRefusal(peer,
               MakeError(ErrorCode::kPermissionDenied, "replacing {:?} needs the admin role", key));
  }
  co_return version;
}

Status CheckObjectAccess(const PeerIdentity& peer, ObjectAccess access, std::string_view key) {
  RoleSet allowed = access == ObjectAccess::kRead ? kAllRoles : RoleSet{Role::kAdmin};
  if (access == ObjectAccess::kWrite && IsBlobKey(key) && !HasOtherBlobOwner(key, peer.name))
    allowed = {Role::kPublisher, Role::kAdmin, Role::kNode};  // A node uploads snapshots.
  if (peer.roles.Intersects(allowed)) return {};
  const Status refusal =
      MakeError(ErrorCode::kPermissionDenied, "{} {:?} needs one of the roles [{}], not [{}]",
                access == ObjectAccess::kRead ? "reading" : "changing", key.substr(0, PATH_MAX),
                allowed.ToString(), peer.roles.ToString());
  LogRefusal(peer, refusal);
  return refusal;
}

ObjectService::ObjectService(Runtime& runtime, std::string directory, SharedLimiter& limiter,
                             RateWaiter wait_for_rate)
    : runtime_(runtime),
      limiter_(limiter),
      wait_for_rate_(std::move(wait_for_rate)),
      store_(runtime, std::move(directory)),
      disk_reads_(runtime.clock(), kMaxDiskReadCount) {}

Task<Status> ObjectService::SendObject(ThrottledRequest& request, ObjectRead read) {
  const uint64_t end = read.offset + read.length;
  // The grants of a stripe queue together, so that its job stays in the queue while it sends.
  std::list<TaskGroup> queued_grants;
  while (read.offset < end) {
    if (queued_grants.empty() && limiter_.LimitsReadBytes()) {
      const uint64_t stripe_end = std::min(end, read.offset + kMaxStripeSize);
      for (uint64_t offset = read.offset; offset < stripe_end; offset += kGrantSize) {
        queued_grants.emplace_back().Spawn(
            request.WaitForBytes(RateKind::kRead, std::min(kGrantSize, stripe_end - offset)));
      }
    }
    if (!queued_grants.empty()) {
      read.file.reset();  // A request that waits for a rate holds neither a file nor a buffer.
      co_await queued_grants.front().Join();
      queued_grants.pop_front();
    }
    for (const uint64_t grant_end = std::min(end, read.offset + kGrantSize);
         read.offset < grant_end;) {
      const size_t size = std::min(kMaxSourcePayloadSize, grant_end - read.offset);
      if (Status status = co_await SendPart(request, read, size); !status) co_return status;
    }
  }
  co_return {};
}

Task<Status> ObjectService::SendPart(ThrottledRequest& request, ObjectRead& read, size_t size) {
  FairQueue::Permit permit;
  if (read.send_window != nullptr) {
    const auto sending = IncrementInScope(limiter_.counters().sending_count);
    permit = co_await request.AcquirePermit(*read.send_window, size);
  }
  const Result<Buffer> part = co_await ReadPart(request, read, size);
  if (!part) co_return DiscardValue(part);
  limiter_.counters().read_bytes.Add(part->size());
  read.offset += part->size();
  if (!part->empty()) {
    const auto sending = IncrementInScope(limiter_.counters().sending_count);
    if (Status status = co_await read.send_bytes(*part); !status) co_return status;
  }
  if (part->size() == size) co_return {};
  co_return MakeError(ErrorCode::kOutOfRange, "the object ends before offset {}", read.offset + 1);
}

Task<Result<Buffer>> ObjectService::ReadPart(ThrottledRequest& request, ObjectRead& read,
                                             size_t size) {
  const FairQueue::Permit permit = co_await request.AcquirePermit(disk_reads_, 1);
  if (!read.file) {
    auto opened = co_await store_.OpenObject(read.key);
    if (!opened) co_return std::unexpected(opened.error());
    if (!read.version.empty() && opened->object.version != read.version) {
      co_return MakeError(ErrorCode::kConflict, "object {:?} has the version {}, not {}", read.key,
                          opened->object.version, read.version);
    }
    read.file = std::move(opened->file);
  }
  const Buffer buffer = Buffer::Allocate(size);
  co_return (co_await read.file->ReadAt(read.offset, buffer)).transform([&](size_t count) {
    return buffer.Slice(0, count);
  });
}

Task<Status> ObjectService::WaitForUploadEviction(const PeekableStream& stream, Duration timeout,
                                                  std::function<bool()> has_credit) {
  const Counter& blocked_writes = limiter_.counters().blocked_write_count;
  const uint64_t blocked_write_count = blocked_writes.value();
  for (Duration wait_time = 0s;;) {
    const bool had_credit = has_credit();
    const uint64_t received_size = stream.GetReceivedSize();
    co_await runtime_.clock().Sleep(kStallCheckInterval);
    if (had_credit) wait_time += kStallCheckInterval;
    if (stream.GetReceivedSize() != received_size) {
      wait_time = 0s;
      timeout = kUploadStallTimeout;
    }
    if (wait_time >= timeout && blocked_writes.value() != blocked_write_count) {
      co_return MakeError(ErrorCode::kOverloaded,
                          "the upload sent nothing for {} s while limits.max_pending_requests "
                          "refused other writes",
                          ToSeconds(wait_time));
    }
  }
}

Task<Status> ObjectService::AppendBytes(DirectoryStore::Upload& upload, Buffer bytes,
                                        uint64_t& checksum) {
  checksum = ComputeChecksum(bytes.span(), checksum);  // While this core's cache has them.
  if (Status status = co_await upload.Append(bytes); !status) co_return status;
  limiter_.counters().written_bytes.Add(bytes.size());
  co_return {};
}

}  // namespace tidepool
