#include "snapshot/part/piece_fetcher.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <optional>
#include <utility>

#include "base/scoped_count.h"
#include "io/local_address.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

// Bounds the reads that each change of a holder wakes.
constexpr size_t kMaxAdmittedReadCount = 128;
// Two requests keep a connection busy. More would bind reads to a holder before its rate is known.
constexpr uint64_t kMaxRequestsPerPeer = 2;
constexpr uint64_t kMaxLocalRequestCount = 8;
// After this silence, reads move to another copy.
constexpr Duration kStallTimeout = 250ms;
// A request that takes this long moves to an idle holder, and its holder counts as slow for a
// while.
constexpr Duration kSlowRequestTime = 2s;
constexpr Duration kSlownessMemoryTime = 10s;
constexpr Duration kMonitorInterval = 50ms;
// After this silence of its last holder, a piece is lost. Waiting is cheaper than an older state.
constexpr Duration kLossTimeout = 10s;
constexpr Duration kFailureMemoryTime = 1s;
constexpr Duration kProbeInterval = 250ms;
// Of one read at one holder. A probe follows each retryable error, so they last kLossTimeout.
constexpr int kMaxRetryableErrorCount = kLossTimeout / kProbeInterval;
// Wrong bytes may have been damaged in transit.
constexpr int kMaxOtherErrorCount = 3;

wire::ReadPieceRequestT MakeRequest(const PieceRead& read) {
  return {.dataset = std::string(read.dataset),
          .id = read.location.id,
          .rank = read.location.rank,
          .root_hash = read.location.layout.root_hash(),
          .piece = read.piece,
          .offset = read.offset,
          .length = read.length};
}

Task<Result<Buffer>> ReceivePayload(ClientCall& call) {
  const auto reply = co_await call.Receive();
  co_return reply.transform(
      [](const std::optional<Message>& message) { return message.value_or(Message()).payload; });
}

Result<Buffer> CheckBytes(const PieceRead& read, const Buffer& bytes) {
  if (bytes.size() != read.length) {
    return MakeError(ErrorCode::kMalformedData, "received {} bytes, expected {}", bytes.size(),
                     read.length);
  }
  return (read.verify ? read.verify(bytes.span()) : Status()).transform([&] {
    if (read.destination.empty() || read.destination.data() == bytes.data()) return bytes;
    std::ranges::copy(bytes.span(), read.destination.data());
    return read.destination;
  });
}

Task<Status> ReadForEngine(std::shared_ptr<PieceFetcher> fetcher, BlobLocation blob,
                           uint64_t offset, std::vector<ReadDestination> destinations,
                           std::function<void(size_t)> on_progress) {
  const Buffer serialized = Buffer::Copy(AsBytes(blob.key));
  const auto address = Deserialize<wire::PieceAddressT>(serialized.span());
  if (!address || !address->location)
    co_return MakeError(ErrorCode::kNotFound, "a chunk has a malformed snapshot address");
  std::vector<uint64_t> offsets = {0};
  for (const ReadDestination& destination : destinations)
    offsets.push_back(offsets.back() + destination.size);
  std::vector<bool> is_filled(destinations.size() + 1);
  const auto fill_destination = [&](size_t index) -> Task<Status> {
    const PieceRead read{.dataset = address->dataset,
                         .location = *address->location,
                         .piece = address->piece,
                         .offset = offset + offsets[index],
                         .length = static_cast<uint32_t>(destinations[index].size),
                         .destination = destinations[index].get_buffer()};
    const Result<Buffer> bytes = co_await fetcher->Fetch(read);
    // The engine's requesters treat any other code as a fault of this node.
    if (!bytes) co_return MakeError(ErrorCode::kNotFound, "{}", bytes.error().message);
    is_filled[index] = true;
    on_progress(offsets[std::ranges::find(is_filled, false) - is_filled.begin()]);
    co_return {};
  };
  co_return co_await ForEachConcurrently(destinations.size(), destinations.size(),
                                         fill_destination);
}

}  // namespace

PieceFetcher::PieceFetcher(Clock& clock, RpcClient& rpc, Options options)
    : clock_(clock), rpc_(rpc), options_(std::move(options)), admission_(kMaxAdmittedReadCount) {}

void PieceFetcher::SetLocalNode(std::string name, std::string socket) {
  local_name_ = std::move(name);
  local_socket_ = std::move(socket);
}

Task<Result<Buffer>> PieceFetcher::Fetch(PieceRead read) {
  const auto check_bytes = [&](const Buffer& bytes) { return CheckBytes(read, bytes); };
  if (options_.read_local) {
    if (auto bytes = options_.read_local(MakeRequest(read)).and_then(check_bytes)) co_return bytes;
  }
  const Permit permit = co_await admission_.Acquire();
  std::vector<Holder*> holders = FindHolders(read);
  std::string errors;
  ErrorCode error_code = ErrorCode::kUnavailable;
  std::map<std::pair<const Holder*, bool>, int> error_counts;  // By holder and IsRetryable().
  const auto remove_holder = [&](Holder* holder, const Error& error) {
    if (error.code == ErrorCode::kOverloaded || error.code == ErrorCode::kPermissionDenied)
      error_code = error.code;
    errors += std::format("; {}: {}", holder->name, error.message);
    std::erase(holders, holder);
  };
  while (!holders.empty()) {
    if (const auto failed = std::ranges::find(holders, HolderState::kFailed, &Holder::state);
        failed != holders.end()) {
      remove_holder(*failed, (*failed)->error);
    } else if (Holder* holder = SelectHolder(holders)) {
      const Result<Buffer> bytes =
          (co_await RequestRange(*holder, holders, read)).and_then(check_bytes);
      if (bytes) co_return bytes;
      const Error& error = bytes.error();
      if (error.code == ErrorCode::kDeadlineExceeded) continue;
      const bool is_retryable = error.IsRetryable();
      if (error.code == ErrorCode::kNotFound ||
          ++error_counts[{holder, is_retryable}] >=
              (is_retryable ? kMaxRetryableErrorCount : kMaxOtherErrorCount)) {
        remove_holder(holder, error);
      } else if (is_retryable && holder->state == HolderState::kResponsive) {
        StartProbe(*holder, kProbeInterval);
      }
    } else {
      co_await WaitUntil(clock_, clock_.Now() + kMonitorInterval, changed_);
    }
  }
  co_return MakeError(error_code, "no node has piece {} of {}{}", read.piece,
                      FormatSnapshotPart(read.dataset, read.location.id, read.location.rank),
                      errors);
}

std::vector<PieceFetcher::Holder*> PieceFetcher::FindHolders(const PieceRead& read) {
  std::vector<Holder*> holders;
  const MemberList* list = options_.get_members();
  for (const wire::PieceHolderT& entry : read.location.holders) {
    const bool is_local = entry.host == local_name_;
    if (read.piece >= 32 || ((entry.pieces >> read.piece) & 1) == 0 || list == nullptr ||
        (is_local && options_.read_local)) {
      continue;
    }
    const auto member = std::ranges::lower_bound(list->members, entry.host, {}, &Member::name);
    if (member == list->members.end() || member->name != entry.host) continue;
    const size_t address_index =
        (read.location.rank + (options_.uses_one_holder_thread ? 0 : read.piece)) %
        member->addresses.size();
    Holder& holder = holders_[{entry.host, address_index}];
    if (holder.state == HolderState::kFailed &&
        clock_.Now() - kFailureMemoryTime > holder.state_time) {
      holder.name = entry.host;
      holder.address = is_local ? GetShardSocketAddress(local_socket_, address_index)
                                : member->addresses[address_index];
      StartProbe(holder);
    }
    holders.push_back(&holder);
  }
  return holders;
}

PieceFetcher::Holder* PieceFetcher::SelectHolder(const std::vector<Holder*>& holders) const {
  Holder* best = nullptr;
  const bool has_healthy_holder =
      std::ranges::any_of(holders, std::bind_front(&PieceFetcher::IsHealthy, this));
  for (Holder* holder : holders) {
    if (has_healthy_holder && clock_.Now() < holder->slow_until) continue;
    const bool is_responsive = holder->state == HolderState::kResponsive;
    if (holder->name == local_name_) {
      if (is_responsive) return holder->request_count < kMaxLocalRequestCount ? holder : nullptr;
      if (clock_.Now() < holder->state_time + kMonitorInterval) return nullptr;
    }
    if (is_responsive &&
        holder->request_count < (best == nullptr ? kMaxRequestsPerPeer : best->request_count)) {
      best = holder;
    }
  }
  return best;
}

bool PieceFetcher::IsHealthy(const Holder* holder) const {
  return holder->state == HolderState::kResponsive && clock_.Now() >= holder->slow_until;
}

void PieceFetcher::SetState(Holder& holder, HolderState state, Error error) {
  holder.state = state;
  holder.state_time = clock_.Now();
  holder.error = std::move(error);
  changed_.NotifyAll();
}

void PieceFetcher::StartProbe(Holder& holder, Duration delay) {
  SetState(holder, HolderState::kProbing);
  holder.probe.Spawn([this, &holder, delay]() -> Task<> {
    if (delay > 0s) co_await clock_.Sleep(delay);
    const Status status = co_await ProbeAddress(holder.address);
    SetState(holder, status ? HolderState::kResponsive : HolderState::kFailed,
             status.error_or(Error()));
  });
}

Task<Status> PieceFetcher::ProbeAddress(Address address) {
  Error error{ErrorCode::kUnavailable, "the node does not answer"};
  std::optional<ClientCall> call;
  // Counting intervals excludes the time in which this process did not run.
  for (Duration elapsed{}; elapsed < kLossTimeout; elapsed += kProbeInterval) {
    if (!call) call.emplace(rpc_.StartCall(address, kProbeMethod, {}));
    const auto reply = co_await WithTimeout(clock_, kProbeInterval, call->Receive());
    if (reply) co_return {};
    if (reply.error().code == ErrorCode::kDeadlineExceeded) continue;
    error = reply.error();
    if (error.code == ErrorCode::kPermissionDenied) break;
    call.reset();
    co_await clock_.Sleep(kProbeInterval);
  }
  co_return std::unexpected(error);
}

Task<Result<Buffer>> PieceFetcher::RequestRange(Holder& holder, const std::vector<Holder*>& holders,
                                                const PieceRead& read) {
  const boost::scope::defer_guard on_exit([this] { changed_.NotifyAll(); });
  const ScopedCount request(holder.request_count, 1);
  const auto allocate_payload = [destination = read.destination](ByteView, size_t size) {
    return size == destination.size() ? destination : Buffer();
  };
  ClientCall call = rpc_.StartCall(holder.address, kReadPieceMethod, {Serialize(MakeRequest(read))},
                                   {.allocate_payload = allocate_payload});
  co_return co_await WhenAny(ReceivePayload(call), MonitorHolder(holder, holders));
}

Task<Result<Buffer>> PieceFetcher::MonitorHolder(Holder& holder,
                                                 const std::vector<Holder*>& holders) {
  // Counting intervals excludes the time in which this process did not run.
  uint64_t received_bytes = rpc_.GetProgress(holder.address).received_bytes;
  const auto is_idle = [this](const Holder* other) {
    return IsHealthy(other) && other->request_count == 0;
  };
  for (Duration silence{}, elapsed{};; silence += kMonitorInterval, elapsed += kMonitorInterval) {
    co_await clock_.Sleep(kMonitorInterval);
    if (elapsed >= kSlowRequestTime && std::ranges::any_of(holders, is_idle)) {
      holder.slow_until = clock_.Now() + kSlownessMemoryTime;
      co_return MakeError(ErrorCode::kDeadlineExceeded, "{} is slow", holder.name);
    }
    const uint64_t total_bytes = rpc_.GetProgress(holder.address).received_bytes;
    if (std::exchange(received_bytes, total_bytes) != total_bytes) silence = {};
    if (silence < kStallTimeout) continue;
    if (holder.state == HolderState::kResponsive) StartProbe(holder);
    if (holder.state == HolderState::kFailed ||
        std::ranges::contains(holders, HolderState::kResponsive, &Holder::state)) {
      co_return MakeError(ErrorCode::kDeadlineExceeded, "{} is silent", holder.name);
    }
  }
}

SnapshotSource PieceFetcher::MakeEngineSource(std::shared_ptr<PieceFetcher> fetcher) {
  return std::bind_front(ReadForEngine, std::move(fetcher));
}

BlobLocation EncodePieceBlob(std::string dataset, const wire::PartLocationT& location,
                             uint32_t piece) {
  wire::PieceAddressT address;
  address.dataset = std::move(dataset);
  address.piece = piece;
  address.location = std::make_unique<wire::PartLocationT>(location);
  // Readers share a cached chunk only if they encode equal bytes.
  std::vector<wire::PieceHolderT>& holders = address.location->holders;
  std::erase_if(holders, [&](const auto& holder) { return ((holder.pieces >> piece) & 1) == 0; });
  for (wire::PieceHolderT& holder : holders) holder.pieces = 1U << piece;
  std::ranges::sort(holders, {}, &wire::PieceHolderT::host);
  return {.store = std::string(kSnapshotStore), .key = SerializeToString(address)};
}

}  // namespace tidepool
