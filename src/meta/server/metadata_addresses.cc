#include "meta/server/metadata_addresses.h"

#include <algorithm>
#include <utility>

#include "control/cluster_identity.h"
#include "meta/catalog/catalog_keys.h"

namespace tidepool {
namespace {

constexpr size_t kMaxAddressCount = 64;
constexpr size_t kMaxAddressSize = 300;
constexpr Duration kSaveRetryInterval = 1s;

std::vector<Address> MergeAddresses(std::vector<Address> older, const std::vector<Address>& newer) {
  for (const Address& address : newer) {
    std::erase(older, address);
    if (address.size() <= kMaxAddressSize) older.push_back(address);
    if (older.size() > kMaxAddressCount) older.erase(older.begin());
  }
  return older;
}

}  // namespace

Task<Status> MetadataAddresses::LoadAddresses(EpochCatalog& catalog) {
  if (std::exchange(cluster_id_, catalog.epoch().cluster_id) != catalog.epoch().cluster_id)
    addresses_.clear();
  co_return DiscardValue(co_await MergeStoredAddresses(catalog));
}

Task<Status> MetadataAddresses::AddAddresses(EpochCatalog& catalog,
                                             std::vector<Address> addresses) {
  addresses_ = MergeAddresses(addresses_, addresses);
  is_saved_ = false;
  co_return co_await SaveAddresses(catalog);
}

Task<> MetadataAddresses::RetrySaves(Clock& clock, EpochCatalog& catalog) {
  while (true) {
    if (!is_saved_) std::ignore = co_await SaveAddresses(catalog);
    co_await clock.Sleep(kSaveRetryInterval);
  }
}

Task<Result<Revision>> MetadataAddresses::MergeStoredAddresses(EpochCatalog& catalog) {
  const Result<CatalogEntry> entry = co_await catalog.ReadEntry(kMetadataAddressesKey);
  if (!entry) co_return std::unexpected(entry.error());
  auto stored =
      Deserialize<wire::ClusterIdentityT>(AsBytes(entry->value)).value_or(wire::ClusterIdentityT{});
  if (stored.epoch_id != catalog.epoch().id) stored.metadata.clear();
  addresses_ = MergeAddresses(stored.metadata, addresses_);
  is_saved_ = std::ranges::is_permutation(addresses_, stored.metadata);
  co_return entry->revision;
}

Task<Status> MetadataAddresses::SaveAddresses(EpochCatalog& catalog) {
  while (true) {
    const Result<Revision> revision = co_await MergeStoredAddresses(catalog);
    if (!revision || is_saved_) co_return DiscardValue(revision);
    const wire::ClusterIdentityT stored{.metadata = addresses_, .epoch_id = catalog.epoch().id};
    const CatalogTransaction transaction{
        .conditions = {{kMetadataAddressesKey, *revision}},
        .puts = {{kMetadataAddressesKey, SerializeToString(stored)}}};
    const Result<CatalogReply> reply = co_await catalog.Execute(transaction);
    if (reply && !reply->succeeded) continue;
    is_saved_ = reply && addresses_ == stored.metadata;
    co_return DiscardValue(reply);
  }
}

}  // namespace tidepool
