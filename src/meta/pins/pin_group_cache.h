#pragma once

#include <map>
#include <ranges>
#include <string>
#include <string_view>
#include <tuple>
#include <variant>
#include <vector>

#include "control/batcher.h"
#include "control/control_generated.h"
#include "meta/catalog/catalog.h"

namespace tidepool {

// A copy of the catalog's pin groups. A refresh transfers only the pages that have changed. Not
// thread-safe.
class PinGroupCache {
 public:
  using GroupMap = std::map<std::string, wire::PinGroupT>;  // By catalog key.

  explicit PinGroupCache(Catalog& catalog);

  // On success, the cache holds what a scan that began after the call would visit.
  Task<Status> Refresh() { return refreshes_.Submit({}, {}); }

  // References into it are invalid after a suspension.
  [[nodiscard]] const GroupMap& groups() const { return groups_; }
  // Returns the groups of the node `host` in that boot, or the direct ones if `host` is empty.
  [[nodiscard]] std::vector<wire::PinGroupT> FindGroups(std::string_view boot_id,
                                                        std::string_view host) const;

 private:
  // The boot id, the host and the catalog key of an element of `groups_`.
  using HolderKey = std::tuple<std::string_view, std::string_view, std::string_view>;

  static HolderKey MakeHolderKey(const GroupMap::value_type& entry);
  std::ranges::subrange<GroupMap::iterator> FindRange(const KeyRange& range);
  Task<Status> ReadChanges();
  Task<Status> UpdateRange(KeyRange range);
  Task<Status> ReloadRange(KeyRange range);
  void EraseRange(const KeyRange& range);
  Status StoreEntries(const std::vector<CatalogEntry>& entries);

  Catalog& catalog_;
  // Within `generation_`, the cache has each group that has not changed since `revision_`.
  Revision revision_ = 0;
  Generation generation_ = 0;
  GroupMap groups_;
  std::map<HolderKey, const wire::PinGroupT*> groups_by_holder_;
  Batcher<std::monostate, void> refreshes_;
};

}  // namespace tidepool
