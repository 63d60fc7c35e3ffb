// The requests and replies of etcd's JSON gateway.
#pragma once

#include <string>
#include <vector>

#include "meta/catalog/catalog.h"

namespace tidepool {

struct EtcdReply {
  CatalogReply content;
  uint64_t raft_term = 0;
};

// Ranges are read at `read_revision`, or at the current revision if that is 0. A range without a
// limit returns its first kCatalogPageSize entries.
std::string EncodeTransaction(const CatalogTransaction& transaction, Revision read_revision);
Result<EtcdReply> DecodeTransactionReply(const std::string& body, size_t read_count);

// Computes CatalogClient::CountUnloggedRevisions from the reply to a status request.
Result<Revision> DecodeUnloggedRevisions(const std::string& body);

// The same for CatalogClient::GetUsage, without the quota.
Result<CatalogUsage> DecodeUsage(const std::string& body);
// Returns a request that ends each NOSPACE alarm in the reply to a listing of the alarms.
Result<std::vector<std::string>> MakeDisarmRequests(const std::string& body);

}  // namespace tidepool
