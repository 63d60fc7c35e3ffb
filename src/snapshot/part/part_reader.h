#pragma once

#include <memory>
#include <string>

#include "client/read/version_reader.h"
#include "snapshot/part/piece_fetcher.h"

namespace tidepool {

struct PartReaderOptions {
  std::string dataset;
  wire::PartLocationT location;
  bool is_shared = false;  // Its chunks pass through the caches.
  Buffer mapped_data;      // Optional: the part's data in this host's memory. It may change.
  std::string node_name;   // Of the host's node, if known.
};

// Returns a reader of a part, without a pin.
Task<Result<std::shared_ptr<VersionReader>>> OpenPartReader(ClientContext context,
                                                            std::shared_ptr<PieceFetcher> fetcher,
                                                            PartReaderOptions options);

}  // namespace tidepool
