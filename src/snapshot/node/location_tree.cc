#include "snapshot/node/location_tree.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/log.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

constexpr uint32_t kRanksPerPage = 1024;
constexpr size_t kChildCount = 16;
// Pages alternate between trees with different inner nodes, which divides the traffic.
constexpr size_t kTreeCount = 8;
// A deeper node without any ancestor does not ask the service for pages: there are too many.
constexpr size_t kMaxServiceClientDepth = 2;
constexpr Duration kProbeTimeout = 300ms;
// It also ends a cycle, which different member lists can form.
constexpr Duration kPageTimeout = 3s;
constexpr Duration kPageLifetime = 30s;

}  // namespace

LocationTree::LocationTree(Clock& clock, RpcClient& rpc, std::string own_name,
                           LocateFunction locate_at_service)
    : clock_(clock),
      rpc_(rpc),
      own_name_(std::move(own_name)),
      locate_at_service_(std::move(locate_at_service)) {}

void LocationTree::RegisterMethods(RpcServer& peer_server) {
  peer_server.RegisterUnary(
      kLocatePageMethod, kNodeRoles, [this](ServerCall& call) -> Task<Result<Message>> {
        const auto request = Deserialize<wire::LocatePartsRequestT>(call.request().header.span());
        if (!request) co_return std::unexpected(request.error());
        co_return (co_await GetPage(*request)).transform([](Buffer page) {
          return Message{std::move(page)};
        });
      });
}

Task<Result<wire::PartLocationsT>> LocationTree::LocateParts(wire::LocatePartsRequestT request) {
  if (members_->members.size() < kMinHostCount)
    co_return MakeError(ErrorCode::kUnavailable, "the cluster is too small for a tree");
  const Result<Buffer> page = co_await GetPage(request);
  if (!page) co_return std::unexpected(page.error());
  const auto* parts = flatbuffers::GetRoot<wire::PartLocations>(page->data())->parts();
  const uint32_t index = request.ranks.front() % kRanksPerPage;
  wire::PartLocationsT locations;
  wire::PartLocationT& location = locations.parts.emplace_back();
  if (parts != nullptr && index < parts->size()) parts->Get(index)->UnPackTo(&location);
  // Only the service's current answer may declare a part lost.
  if (location.holders.empty())
    co_return MakeError(ErrorCode::kUnavailable, "the page has no holder");
  co_return locations;
}

Task<Result<Buffer>> LocationTree::GetPage(wire::LocatePartsRequestT request) {
  if (request.ranks.size() != 1 || request.ranks.front() >= request.shared_rank_count)
    co_return MakeError(ErrorCode::kInvalidArgument, "the request does not name one shared part");
  request.ranks.front() -= request.ranks.front() % kRanksPerPage;
  const auto [entry, is_new] = pages_.try_emplace(SerializeToString(request));
  if (is_new) {
    entry->second = std::make_shared<Page>();
    tasks_.Spawn([this, entry, request]() -> Task<> {
      entry->second->locations = co_await LoadPage(request);
      if (const Result<Buffer>& page = entry->second->locations; !page)
        LogWarning("cannot get the locations of a snapshot from the tree",
                   {{"error", page.error().message}});
      entry->second->loaded.Set();
      co_await clock_.Sleep(kPageLifetime);
      pages_.erase(entry);
    });
  }
  const std::shared_ptr<Page> page = entry->second;
  co_await page->loaded.Wait();
  co_return page->locations;
}

Task<Result<Buffer>> LocationTree::LoadPage(wire::LocatePartsRequestT request) {
  const uint32_t first_rank = request.ranks.front();
  const Result<std::vector<Address>> ancestors = ListAncestors(first_rank / kRanksPerPage);
  if (!ancestors) co_return std::unexpected(ancestors.error());
  for (const Address& address : *ancestors) {
    if (!co_await rpc_.CallUnary(address, kProbeMethod, {}, kProbeTimeout)) continue;
    const Message message{Serialize(request)};
    const Result<Message> reply =
        co_await rpc_.CallUnary(address, kLocatePageMethod, message, kPageTimeout);
    if (!reply) co_return std::unexpected(reply.error());
    co_return VerifyTable<wire::PartLocations>(reply->header.span()).transform([&](const auto*) {
      return reply->header;
    });
  }
  if (ancestors->size() > kMaxServiceClientDepth)
    co_return MakeError(ErrorCode::kUnavailable, "no ancestor answers");
  request.ranks.assign_range(std::views::iota(first_rank, request.shared_rank_count) |
                             std::views::take(kRanksPerPage));
  co_return (co_await locate_at_service_(std::move(request)))
      .transform(Serialize<wire::PartLocationsT>);
}

Result<std::vector<Address>> LocationTree::ListAncestors(uint32_t page_index) const {
  std::vector<const Member*> hosts;
  for (const Member& member : members_->members) {
    if (member.role == NodeRole::kHost) hosts.push_back(&member);
  }
  const auto own = std::ranges::lower_bound(hosts, own_name_, {}, &Member::name);
  if (own == hosts.end() || (*own)->name != own_name_)
    return MakeError(ErrorCode::kUnavailable, "the node has not joined the cluster");
  // A position is the distance from the root in the list, so every parent precedes its children.
  const size_t root = page_index % kTreeCount * hosts.size() / kTreeCount;
  std::vector<Address> ancestors;
  for (size_t position = (own - hosts.begin() + hosts.size() - root) % hosts.size();
       position > 0;) {
    position = (position - 1) / kChildCount;
    const Member& ancestor = *hosts[(root + position) % hosts.size()];
    if (ancestor.is_available) ancestors.push_back(ancestor.addresses.front());
  }
  return ancestors;
}

}  // namespace tidepool
