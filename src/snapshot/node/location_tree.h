#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "format/members.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "snapshot/part/protocol.h"

namespace tidepool {

// Distributes the locations of a snapshot's parts among the host nodes. In a restore of replicated
// state, each host opens thousands of parts, which is too many for the metadata service. It
// therefore answers one node for each page of ranks, and the others get the page from their parent
// in a tree. Not thread-safe.
class LocationTree {
 public:
  // Smaller clusters ask the service, because a lost parent costs a timeout.
  static constexpr size_t kMinHostCount = 64;

  using LocateFunction =
      std::function<Task<Result<wire::PartLocationsT>>(wire::LocatePartsRequestT)>;

  // `clock` and `rpc` must outlive the tree. `locate_at_service` calls kLocateParts.
  LocationTree(Clock& clock, RpcClient& rpc, std::string own_name,
               LocateFunction locate_at_service);

  // The tree must outlive `peer_server`.
  void RegisterMethods(RpcServer& peer_server);
  void SetMembers(MemberListPtr members) { members_ = std::move(members); }

  // Answers from the tree if `request` has one rank, which many hosts read. After any error, the
  // caller should ask the service.
  Task<Result<wire::PartLocationsT>> LocateParts(wire::LocatePartsRequestT request);

 private:
  struct Page {
    Event loaded;
    Result<Buffer> locations;  // A verified PartLocations.
  };

  // Returns the page with the one rank of `request`.
  Task<Result<Buffer>> GetPage(wire::LocatePartsRequestT request);
  Task<Result<Buffer>> LoadPage(wire::LocatePartsRequestT request);
  // Returns the addresses from the parent to the root.
  [[nodiscard]] Result<std::vector<Address>> ListAncestors(uint32_t page_index) const;

  Clock& clock_;
  RpcClient& rpc_;
  std::string own_name_;
  LocateFunction locate_at_service_;
  MemberListPtr members_ = std::make_shared<MemberList>();
  std::map<std::string, std::shared_ptr<Page>> pages_;  // By serialized request.
  TaskGroup tasks_;
};

}  // namespace tidepool
