#include "snapshot/node/snapshot_agent.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <ranges>
#include <utility>

#include "rpc/server_roles.h"

namespace tidepool {
namespace {

// A job's agent, and unused memory, stay for this long after their last use.
constexpr Duration kIdleTimeout = 60s;
// A rank is still reported after its exit, because others may wait for its last decision.
constexpr Duration kDetachedReportTime = 2 * kMaxHeartbeatInterval;
constexpr Duration kDescriptorTimeout = 10s;
// The complete snapshot, the next one, and one that is being published.
constexpr uint64_t kGenerationCount = 3;

template <typename Request>
Result<Request> ParseRequest(const ServerCall& call) {
  return Deserialize<Request>(call.request().header.span());
}

template <typename Request>
void SetOwner(Request& request, const PeerIdentity& peer) {
  request.owner = peer.name;
  request.is_owner_admin = peer.roles.Contains(Role::kAdmin);
}

Result<wire::AttachRequestT> ParseAttachRequest(ByteView header) {
  Result<wire::AttachRequestT> request = Deserialize<wire::AttachRequestT>(header);
  if (request && (!request->report || !request->report->join || request->report->ranks.size() != 1))
    return MakeError(ErrorCode::kInvalidArgument, "an attach request must describe one rank");
  return request;
}

Status ValidateObjects(const wire::SubmitRequestT& request) {
  for (const wire::StagedObjectT& object : request.objects) {
    if (Status status = ValidateKey(object.key); !status) return status;
    if (object.offset > request.data_size || object.size > request.data_size - object.offset) {
      return MakeError(ErrorCode::kInvalidArgument, "object {:?} exceeds the {} staged bytes",
                       object.key, request.data_size);
    }
  }
  return {};
}

Task<Status> AcceptOneConnection(std::unique_ptr<Listener> listener) {
  const std::unique_ptr<Stream> stream = co_await listener->Accept();
  listener.reset();
  co_return co_await stream->Handshake();
}

}  // namespace

SnapshotAgent::SnapshotAgent(Runtime& runtime, SnapshotAgentOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      rpc_(runtime, options_.security,
           {.check_server = MakeMetadataServerCheck(options_.metadata)}),
      service_(runtime, rpc_, options_.metadata, ClientConfig().metadata_timeout),
      memory_(std::make_shared<SnapshotMemory>(runtime, options_.memory_limit)),
      fetcher_(std::make_shared<PieceFetcher>(
          runtime.clock(), rpc_,
          PieceFetcher::Options{.get_members = [this] { return members_.get(); },
                                .read_local = std::bind_front(&PieceTable::ReadPiece, &pieces_)})),
      replica_fetcher_(*memory_, *fetcher_, options_.security, options_.loop),
      replicator_(runtime.clock(), rpc_, options_.node_name),
      publisher_(runtime,
                 {.metadata = options_.metadata,
                  .node_socket = options_.socket,
                  .node_name = options_.node_name,
                  .source = options_.source},
                 {.security = options_.security, .host = options_.node_name, .loop = options_.loop},
                 fetcher_),
      joins_({}, [this](const auto&, const auto& batch) { return ForwardJoins(batch); }),
      locates_({.max_weight = kMaxLocatedPartCount, .max_concurrency = 4},
               [this](const auto&, const auto& batch) { return ForwardLocates(batch); }),
      location_tree_(runtime.clock(), rpc_, options_.node_name,
                     [this](const wire::LocatePartsRequestT& request) {
                       return service_.Call(kLocateParts, request);
                     }) {
  fetcher_->SetLocalNode(options_.node_name);
}

void SnapshotAgent::RegisterMethods(RpcServer& peer_server, RpcServer& local_server) {
  for (RpcServer* server : {&peer_server, &local_server}) {
    server->RegisterStream(kAttachMethod, kPublisherRoles,
                           std::bind_front(&SnapshotAgent::HandleAttach, this));
    server->RegisterStream(
        kLeaseMethod, kPublisherRoles,
        std::bind_front(&SnapshotAgent::HandleLease, this, server == &local_server));
    server->RegisterUnary(kSubmitMethod, kPublisherRoles,
                          std::bind_front(&SnapshotAgent::HandleSubmit, this));
  }
  location_tree_.RegisterMethods(peer_server);
  peer_server.RegisterStream(kStorePieceMethod, kNodeRoles,
                             std::bind_front(&SnapshotAgent::HandleStore, this));
  peer_server.RegisterUnary(kWriteStagingMethod, kPublisherRoles,
                            std::bind_front(&SnapshotAgent::HandleWrite, this));
  local_server.RegisterStream(kMapPartMethod, kPublisherRoles,
                              std::bind_front(&SnapshotAgent::HandleMap, this));

  auto join_method = kJoinSnapshotJob;
  join_method.allowed_roles = kPublisherRoles;
  RegisterControlMethod(local_server, join_method,
                        [this](wire::JoinJobRequestT request, const PeerIdentity& peer) {
                          SetOwner(request, peer);
                          return joins_.Submit(SerializeToString(request), request);
                        });
  auto locate_method = kLocateParts;
  locate_method.allowed_roles = kPublisherRoles;
  RegisterControlMethod(local_server, locate_method,
                        [this](wire::LocatePartsRequestT request, const PeerIdentity& peer) {
                          SetOwner(request, peer);
                          return LocateParts(std::move(request));
                        });
}

void SnapshotAgent::SetMembers(MemberListPtr members) {
  members_ = members;
  location_tree_.SetMembers(members);
  replicator_.SetMembers(std::move(members));
  for (const JobEntry& job : std::views::values(jobs_))
    job.agent->NotifyChanged(/*is_urgent=*/false);
}

void SnapshotAgent::DetachRanks() {
  is_detaching_ = true;
  for (const Attachment& attachment : std::views::values(attachments_))
    attachment.session->reply_changed().NotifyAll();
}

void SnapshotAgent::WriteMetrics(MetricsWriter& writer) const {
  writer.AddGauge("tidepool_node_snapshot_bytes", "Memory that snapshots use.",
                  memory_->used_bytes());
  writer.AddGauge("tidepool_node_snapshot_capacity_bytes", "Configured snapshot_memory.",
                  options_.memory_limit);
}

std::shared_ptr<JobAgent> SnapshotAgent::GetOrAddJob(const std::string& dataset) {
  JobEntry& entry = jobs_[dataset];
  entry.use_time = runtime_.clock().Now();
  if (!entry.agent) {
    entry.agent = std::make_shared<JobAgent>(JobAgent::Dependencies{.runtime = runtime_,
                                                                    .rpc = rpc_,
                                                                    .metadata = options_.metadata,
                                                                    .node_name = options_.node_name,
                                                                    .pieces = pieces_,
                                                                    .replicator = replicator_,
                                                                    .publisher = publisher_},
                                             dataset);
  }
  if (idle_job_removal_.empty()) idle_job_removal_.Spawn(RemoveIdleJobs());
  return entry.agent;
}

Task<> SnapshotAgent::RemoveIdleJobs() {
  while (!jobs_.empty() || memory_->used_bytes() > 0) {
    co_await runtime_.clock().Sleep(kIdleTimeout / 4);
    const TimePoint now = runtime_.clock().Now();
    for (JobEntry& entry : std::views::values(jobs_)) {
      if (entry.agent.use_count() > 1 || !entry.agent->IsEmpty()) entry.use_time = now;
    }
    std::erase_if(jobs_, [&](const auto& job) { return job.second.use_time < now - kIdleTimeout; });
    memory_->FreeUnusedBuffers(kIdleTimeout);
  }
}

Result<SnapshotAgent::Attachment> SnapshotAgent::FindAttachment(uint64_t session_id,
                                                                const ServerCall& call) const {
  const auto entry = attachments_.find(session_id);
  if (entry != attachments_.end() && entry->second.peer == &call.peer()) return entry->second;
  return MakeError(ErrorCode::kUnavailable, "the node has no session {}", session_id);
}

Result<const JobAgent*> SnapshotAgent::FindJob(const std::string& dataset) const {
  const auto job = jobs_.find(dataset);
  if (job == jobs_.end()) return MakeError(ErrorCode::kNotFound, "the node holds no such snapshot");
  return job->second.agent.get();
}

uint64_t SnapshotAgent::ComputeStagingReserve() const {
  uint64_t size = 0;
  for (const Attachment& attachment : std::views::values(attachments_))
    size += kGenerationCount * attachment.session->GetBufferSize();
  return size;
}

Task<Status> SnapshotAgent::HandleStore(ServerCall& call) {
  const auto request = ParseRequest<wire::StorePieceRequestT>(call);
  if (!request) co_return std::unexpected(request.error());
  if (!request->address || !request->address->location)
    co_return MakeError(ErrorCode::kInvalidArgument, "the request names no piece");
  const wire::PieceAddressT& address = *request->address;
  if (Status status = ValidateDatasetName(address.dataset); !status) co_return status;
  const std::shared_ptr<JobAgent> job = GetOrAddJob(address.dataset);
  const auto check_needed = [&] {
    return job->CheckNeeded(address.location->id, request->is_durable);
  };
  if (Status status = check_needed(); !status) co_return status;

  TaskGroup statuses;
  statuses.Spawn([&]() -> Task<> {
    while (true) {
      co_await runtime_.clock().Sleep(kStoreStatusInterval);
      call.NotifyStatus(Serialize(wire::EmptyT{}));
    }
  });
  Result<Piece> piece = co_await replica_fetcher_.FetchPiece(
      *request, members_, request->may_use_staging_reserve ? 0 : ComputeStagingReserve());
  co_return DiscardValue(piece).and_then(check_needed).transform([&] {
    job->AddReplica(address, request->is_durable, *std::move(piece));
    job->NotifyChanged(/*is_urgent=*/request->is_repair);
  });
}

Task<Status> SnapshotAgent::HandleAttach(ServerCall& call) {
  Result<wire::AttachRequestT> request = ParseAttachRequest(call.request().header.span());
  if (!request) co_return std::unexpected(request.error());
  wire::JoinJobRequestT& join = *request->report->join;
  if (Status status = ValidateDatasetName(join.dataset); !status) co_return status;
  SetOwner(join, call.peer());

  const uint64_t id = runtime_.random()() | 1;
  const std::shared_ptr<JobAgent> job = GetOrAddJob(join.dataset);
  const auto session = std::make_shared<RankSession>(id, *request->report);
  attachments_[id] = {job, session, &call.peer()};
  const boost::scope::defer_guard on_exit([&] {
    attachments_.erase(id);
    session->Detach();
    tasks_.Spawn(
        [this, session]() -> Task<> { co_await runtime_.clock().Sleep(kDetachedReportTime); });
    job->NotifyChanged(/*is_urgent=*/false);
  });
  job->AddRank(session);
  call.SetUpdateHandler([&](ByteView header) {
    const Result<wire::AttachRequestT> update = ParseAttachRequest(header);
    if (!update) return;
    session->MergeState(update->report->ranks.front(), update->report->is_running);
    job->NotifyRankChanged(*session, update->is_urgent);
  });
  Clock& clock = runtime_.clock();
  while (!is_detaching_) {
    wire::AttachReplyT& reply = session->reply();
    reply.can_upload = reply.job && publisher_.CanUpload(*reply.job);
    // A paused rank of an earlier attempt must not keep its buffers.
    if (reply.job && IsFenced(*reply.job, session->report().attempt)) {
      call.SetLastReply({Serialize(reply)}, kNoDeadline);
      co_return {};
    }
    call.NotifyStatus(Serialize(reply));
    co_await WaitUntil(clock, clock.Now() + kAttachStatusInterval, session->reply_changed());
  }
  co_return MakeError(ErrorCode::kUnavailable, "the node is draining");
}

Task<Status> SnapshotAgent::HandleLease(bool is_local, ServerCall& call) {
  const auto request = ParseRequest<wire::LeaseRequestT>(call);
  if (!request) co_return std::unexpected(request.error());
  const Result<Attachment> attachment = FindAttachment(request->session_id, call);
  if (!attachment) co_return std::unexpected(attachment.error());
  RankSession& session = *attachment->session;
  uint64_t id = session.FindUnusedBuffer(*request);
  if (id == 0) {
    Result<SharedBuffer> buffer = co_await memory_->AllocateStaging(request->size);
    if (!buffer) co_return std::unexpected(buffer.error());
    if (const auto current = FindAttachment(request->session_id, call); !current)
      co_return std::unexpected(current.error());
    id = session.AddBuffer(*buffer);
    if (is_local)
      co_return co_await PassDescriptor(call, session.DescribeBuffer(id), std::move(buffer->file));
  }
  call.SetLastReply({Serialize(session.DescribeBuffer(id))}, kNoDeadline);
  co_return {};
}

Task<Result<Message>> SnapshotAgent::HandleWrite(ServerCall& call) {
  const auto request = ParseRequest<wire::WriteStagingRequestT>(call);
  if (!request) co_return std::unexpected(request.error());
  const ByteView bytes = call.request().payload.span();
  co_return FindAttachment(request->session_id, call)
      .and_then([&](const Attachment& attachment) {
        return attachment.session->GetUnusedRange(request->buffer_id, request->offset,
                                                  bytes.size());
      })
      .transform([&](const Buffer& range) {
        std::ranges::copy(bytes, range.data());
        return Message();
      });
}

Task<Status> SnapshotAgent::HandleMap(ServerCall& call) {
  auto file = ParseRequest<wire::ReadPieceRequestT>(call).and_then([&](const auto& request) {
    return FindJob(request.dataset).and_then([&](const JobAgent* job) {
      return job->OpenStagingFile(request);
    });
  });
  if (!file) co_return std::unexpected(file.error());
  const wire::LeaseReplyT reply{.capacity = file->second};
  co_return co_await PassDescriptor(call, reply,
                                    std::make_shared<const FileDescriptor>(std::move(file->first)));
}

// Only one connection gets the descriptor. If it is not the rank's, the rank never uses the buffer.
Task<Status> SnapshotAgent::PassDescriptor(ServerCall& call, wire::LeaseReplyT reply,
                                           std::shared_ptr<const FileDescriptor> file) {
  reply.socket_suffix = std::format(".{:016x}", runtime_.random()());
  const std::string path = options_.socket + reply.socket_suffix;
  auto listener = runtime_.network().Listen(std::string(kUnixAddressPrefix) + path,
                                            {.security = options_.security,
                                             .socket_mode = options_.socket_mode,
                                             .shared_descriptor = std::move(file)});
  if (!listener) co_return std::unexpected(listener.error());
  const boost::scope::defer_guard remove_socket([&] {
    tasks_.Spawn([this, path]() -> Task<> { std::ignore = co_await runtime_.disk().Remove(path); });
  });
  call.Notify(Serialize(reply));
  co_return co_await WithTimeout(runtime_.clock(), kDescriptorTimeout,
                                 AcceptOneConnection(*std::move(listener)));
}

Task<Result<Message>> SnapshotAgent::HandleSubmit(ServerCall& call) {
  Result<wire::SubmitRequestT> request = ParseRequest<wire::SubmitRequestT>(call);
  co_return request.and_then(ValidateObjects)
      .and_then([&] { return FindAttachment(request->session_id, call); })
      .and_then([&](const Attachment& attachment) {
        return attachment.session->UseBuffer(request->buffer_id, request->data_size)
            .transform([&](SharedBuffer data) {
              attachment.job->StartPart(attachment.session, *std::move(request), std::move(data));
              return Message();
            });
      });
}

Task<Status> SnapshotAgent::ForwardJoins(const JoinBatcher::Batch& batch) {
  const Result<wire::SnapshotJobT> job =
      co_await service_.Call(kJoinSnapshotJob, batch.front()->request);
  for (const auto& entry : batch) entry->reply = job;
  co_return {};
}

Task<Result<wire::PartLocationsT>> SnapshotAgent::LocateParts(wire::LocatePartsRequestT request) {
  if (auto locations = co_await location_tree_.LocateParts(request)) co_return locations;
  wire::LocatePartsRequestT key = request;
  key.ranks.clear();
  co_return co_await locates_.Submit(SerializeToString(key), request, request.ranks.size());
}

Task<Status> SnapshotAgent::ForwardLocates(const LocateBatcher::Batch& batch) {
  std::map<uint32_t, wire::PartLocationT> locations;
  for (const auto& entry : batch) {
    for (const uint32_t rank : entry->request.ranks) locations.try_emplace(rank);
  }
  wire::LocatePartsRequestT request = batch.front()->request;
  request.ranks.assign_range(std::views::keys(locations));
  const Result<wire::PartLocationsT> reply = co_await service_.Call(kLocateParts, request);
  if (!reply) co_return std::unexpected(reply.error());
  for (const auto& [rank, location] : std::views::zip(request.ranks, reply->parts))
    locations[rank] = location;
  for (const auto& entry : batch) {
    for (const uint32_t rank : entry->request.ranks) entry->reply->parts.push_back(locations[rank]);
  }
  co_return {};
}

}  // namespace tidepool
