#pragma once

#include <memory>
#include <vector>

#include "io/runtime.h"
#include "meta/catalog/catalog.h"

namespace tidepool {

// The [etcd] table.
struct EtcdConfig {
  std::vector<Address> endpoints;
  SecurityConfig security;  // etcd has a certificate authority of its own.
};

// Returns a client of etcd's JSON gateway that fails over between `config.endpoints`. It connects
// on first use.
Result<std::unique_ptr<CatalogClient>> OpenEtcdCatalog(Runtime& runtime, const EtcdConfig& config);

}  // namespace tidepool
