#include "read/testing/read_cluster.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <format>
#include <new>
#include <ranges>
#include <utility>

#include "cache/arena_view.h"

namespace tidepool {
namespace {

constexpr uint64_t kBlobSize = 64 * kMiB;
constexpr const char* kSourceAddress = "source:7400";
constexpr const char* kNodeSocket = "unix:/node";

Security GetSecurity() { return {.insecure = true}; }

std::unique_ptr<SourceStore> OpenSource(Runtime& runtime, const Address& address = {}) {
  return OpenSourceStore(runtime, {.endpoints = {address.empty() ? kSourceAddress : address}},
                         GetSecurity())
      .value();
}

std::unique_ptr<SourceStore> OpenNodeSource(Runtime& runtime, const ReadClusterOptions& options,
                                            NodeRole role) {
  if (!options.nodes_use_s3) {
    return OpenSource(runtime, role == NodeRole::kRegional ? options.regional_source_address : "");
  }
  const S3Config s3{.endpoint = std::format("http://{}", kSourceAddress),
                    .access_key_id = "key",
                    .secret_access_key = "secret"};
  return OpenSourceStore(runtime, {.url = "s3://tidepool", .s3 = s3}, GetSecurity()).value();
}

Task<bool> ReadSharedMemory(ArenaView arena, ChunkPtr chunk, uint32_t offset,
                            MutableByteView output) {
  co_return arena.Read(*chunk, offset, output) == output.size();
}

std::unique_ptr<ChunkCache> CreateCache(Runtime& runtime, const ReadClusterOptions& options,
                                        NodeRole role, std::shared_ptr<Arena> arena) {
  if (!arena) return nullptr;
  const bool is_host = role == NodeRole::kHost;
  const CacheConfig config{.flash_size = is_host ? options.flash_size : 0,
                           .flash_directory = "/flash",
                           .flash_bandwidth = options.flash_bandwidth};
  auto cache = std::make_unique<ChunkCache>(runtime, config,
                                            CacheShard{.arena = std::move(arena), .role = role});
  const size_t node_count = is_host ? options.host_count : options.regional_count;
  cache->SetTierShare({.owned_fraction = 1.0 / static_cast<double>(node_count)});
  return cache;
}

}  // namespace

EngineProcess::EngineProcess(SimProcess& process, const ReadClusterOptions& options,
                             const Member& member, ReadStats& stats, std::shared_ptr<Arena> arena)
    : process(process),
      rpc(process, GetSecurity()),
      source(OpenNodeSource(process, options, member.role)),
      cache(CreateCache(process, options, member.role, std::move(arena))),
      engine(process, options.engine,
             {.rpc = rpc,
              .source = *source,
              .stats = stats,
              .cache = cache.get(),
              .node_name = member.name,
              .role = member.role,
              .activity = options.records_activity ? &activity : nullptr}),
      server(process) {}

ReadCluster::ReadCluster(const ReadClusterOptions& options)
    : options_(options), simulator_(options.seed, options.network) {
  const SourceServerConfig source_config{.listen = kSourceAddress,
                                         .directory = "/source",
                                         .security = {.insecure = true},
                                         .limits = options.source_limits};
  source_server_ =
      simulator_.Run(SourceServer::Start(source_machine_.AddProcess(), source_config)).value();
  publisher_ = OpenSource(source_machine_.AddProcess());

  for (size_t index = 0; index < options.host_count; ++index) {
    AddMachine(std::format("host-{:05}", index), NodeRole::kHost,
               options.link_rates[index * options.link_rates.size() / options.host_count]);
  }
  for (size_t index = 0; index < options.regional_count; ++index) {
    AddMachine(std::format("regional-{}", index), NodeRole::kRegional, options.regional_rate);
  }
  AssignRacks();
  auto members = std::make_shared<MemberList>();
  for (auto* machines : {&hosts_, &regional_nodes_}) {
    for (const ClusterMachine& machine : *machines) members->members.push_back(machine.member);
  }
  std::ranges::sort(members->members, {}, &Member::name);
  placement_ = std::make_shared<Placement>(std::move(members));
  for (auto* machines : {&hosts_, &regional_nodes_}) {
    for (ClusterMachine& machine : *machines) simulator_.Run(StartNode(machine));
  }
  for (ClusterMachine& host : hosts_) StartClient(host);
}

void ReadCluster::AddMachine(const std::string& name, NodeRole role, double link_rate) {
  (role == NodeRole::kHost ? hosts_ : regional_nodes_)
      .emplace_back(simulator_.AddMachine(name, link_rate),
                    Member{.name = name,
                           .role = role,
                           .addresses = {name + ":7000"},
                           .capacity = options_.reported_capacity});
}

void ReadCluster::AssignRacks() {
  auto order = std::views::iota(size_t{0}, hosts_.size()) | std::ranges::to<std::vector>();
  std::ranges::shuffle(order, Random(options_.seed));
  for (auto [host, position] : std::views::zip(hosts_, order)) {
    host.rack_index = position % options_.rack_count;
    if (options_.has_rack_labels) host.member.rack = std::format("rack-{}", host.rack_index);
  }
}

Task<> ReadCluster::StartNode(ClusterMachine& machine) {
  machine.node.reset();
  machine.arena = CreateArena(machine.member.role);
  auto node = std::make_unique<EngineProcess>(machine.machine.AddProcess(), options_,
                                              machine.member, machine.node_stats, machine.arena);
  std::ignore = co_await node->cache->OpenFlash();
  node->engine.SetPlacement(placement_);
  for (const Method method : machine.unknown_methods) {
    node->server.RegisterStream(method, kAllRoles, [](ServerCall&) static -> Task<Status> {
      co_return MakeError(ErrorCode::kInvalidArgument, "the server has no such RPC method");
    });
  }
  node->engine.RegisterMethods(node->server);
  for (const Address& address : {machine.member.addresses.front(), Address(kNodeSocket)}) {
    node->server.Listen(address, {.security = GetSecurity()}).value();
  }
  machine.node = std::move(node);
}

void ReadCluster::StartClient(ClusterMachine& host) {
  host.client = std::make_unique<EngineProcess>(host.machine.AddProcess(), options_, host.member,
                                                host.client_stats, nullptr);
  host.client->engine.SetPlacement(placement_);
  host.client->engine.SetHostNode(
      {.addresses = {kNodeSocket},
       .read_shared = [&host](ChunkPtr chunk, uint32_t offset, MutableByteView output) {
         return ReadSharedMemory(ArenaView(host.arena), std::move(chunk), offset, output);
       }});
}

std::shared_ptr<Arena> ReadCluster::CreateArena(NodeRole role) {
  if (role == NodeRole::kRegional) return Arena::CreatePrivate(options_.regional_size);
  auto arena = Arena::CreatePrivate(options_.memory_size);
  if (!options_.shares_host_memory) return arena;
  if (shared_destination_.empty()) {
    shared_destination_ = Buffer::Allocate(kChunkSize);
    shared_pages_ = FileDescriptor(memfd_create("tidepool-simulation", MFD_CLOEXEC));
  }
  const ArenaShard shard = arena->GetShard(0);
  const size_t size = size_t{shard.page_count} * kBlockSize;
  if (ftruncate(shared_pages_.get(), static_cast<off_t>(size)) != 0 ||
      mmap(shard.pages, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED | MAP_POPULATE,
           shared_pages_.get(), 0) == MAP_FAILED) {
    throw std::bad_alloc();
  }
  return arena;
}

Buffer ReadCluster::GenerateContent(size_t size) {
  const Buffer content = Buffer::Allocate(size + sizeof(uint64_t));
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word =
        options_.shares_host_memory ? MixBits(offset % kBlockSize) : simulator_.random()();
    std::memcpy(content.data() + offset, &word, sizeof(word));
  }
  return content.Slice(0, size);
}

std::vector<ChunkPtr> ReadCluster::AddDataset(uint64_t size) {
  const uint64_t dataset_id = blobs_.size() + 1;
  std::vector<ChunkPtr> chunks;
  for (uint64_t position = 0; position < size; position += kChunkSize) {
    Chunk chunk{.blob = {.key = std::format("blob-{}-{}", dataset_id, position / kBlobSize)},
                .offset = position % kBlobSize,
                .length = static_cast<uint32_t>(std::min<uint64_t>(kChunkSize, size - position)),
                .dataset_id = dataset_id,
                .version = 1,
                .dataset_size = size,
                .is_in_large_blob = size >= kBlobSize};
    Buffer& blob = blobs_[chunk.blob.key];
    if (blob.empty()) {
      blob = GenerateContent(std::min(kBlobSize, size - position));
      PutBlob(chunk.blob.key, blob);
    }
    for (uint32_t offset = 0; offset < chunk.length; offset += kBlockSize) {
      chunk.checksums.push_back(ComputeChecksum(
          blob.span().subspan(chunk.offset + offset, std::min(kBlockSize, chunk.length - offset))));
    }
    chunks.push_back(MakeChunk(std::move(chunk)).value());
  }
  return chunks;
}

std::vector<ChunkPtr> ReadCluster::AddMetadataPages(const Chunk& chunk, size_t count) {
  Chunk page = chunk;
  page.blob.key += "-metadata";
  page.kind = ChunkKind::kMetadata;
  page.length = kBlockSize;
  const Buffer& blob = blobs_[page.blob.key] = GenerateContent(count * kBlockSize);
  PutBlob(page.blob.key, blob);
  std::vector<ChunkPtr> pages;
  for (page.offset = 0; page.offset < blob.size(); page.offset += kBlockSize) {
    page.checksums = {ComputeChecksum(blob.span().subspan(page.offset, kBlockSize))};
    pages.push_back(MakeChunk(page).value());
  }
  return pages;
}

void ReadCluster::PutBlob(const std::string& key, Buffer content) {
  simulator_.Run(publisher_->Put(key, {std::move(content)}, {})).value();
}

Task<Status> ReadCluster::Read(ClusterMachine& host, ChunkPtr chunk, uint32_t offset,
                               uint32_t length, SchedulingParameters scheduling) {
  length = std::min(length, chunk->length - offset);
  const Buffer destination =
      options_.shares_host_memory ? shared_destination_.Slice(0, length) : Buffer::Allocate(length);
  const Status status =
      co_await host.client->engine.Read(chunk, offset, destination.span(), scheduling);
  const Buffer expected = GetBlob(chunk->blob.key).Slice(chunk->offset + offset, length);
  if (status && AsString(destination.span()) != AsString(expected.span())) {
    co_return MakeError(ErrorCode::kInternal, "wrong bytes at offset {} of blob '{}'",
                        chunk->offset + offset, chunk->blob.key);
  }
  co_return status;
}

ClusterMachine& ReadCluster::GetOwner(const Chunk& chunk) {
  const Member* owner =
      placement_->FindOwner(placement_->GetPlacementKey(chunk, NodeRole::kHost), NodeRole::kHost);
  return hosts_[owner - placement_->member_list().members.data()];
}

PeerTraffic ReadCluster::GetPeerTraffic() const {
  PeerTraffic traffic;
  for (const ClusterMachine& host : hosts_) {
    size_t& fan_out = traffic.fan_outs.emplace_back();
    size_t& fan_in = traffic.fan_ins.emplace_back();
    for (const auto& [name, path] : host.machine.link().paths) {
      const Member* peer = placement_->FindMember(name);
      if (peer == nullptr || peer->role != NodeRole::kHost) continue;
      ++(path.is_initiator ? fan_out : fan_in);
      traffic.byte_count += path.received_bytes;
      if (hosts_[peer - placement_->member_list().members.data()].rack_index != host.rack_index) {
        traffic.cross_rack_byte_count += path.received_bytes;
      }
    }
  }
  std::ranges::sort(traffic.fan_outs);
  std::ranges::sort(traffic.fan_ins);
  return traffic;
}

uint64_t ReadCluster::SumCounter(Counter ReadStats::* counter) const {
  uint64_t sum = 0;
  for (const auto* machines : {&hosts_, &regional_nodes_}) {
    for (const ClusterMachine& machine : *machines) {
      sum += (machine.node_stats.*counter).value() + (machine.client_stats.*counter).value();
    }
  }
  return sum;
}

}  // namespace tidepool
