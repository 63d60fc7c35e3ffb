#pragma once

#include "client/activity_reporter.h"
#include "client/client_config.h"
#include "client/host_cache.h"
#include "client/manifest_cache.h"
#include "client/manifest_reader.h"
#include "control/meta_client.h"
#include "io/runtime.h"
#include "read/read_engine.h"
#include "source/source_store.h"

namespace tidepool {

// The parts of a ClientCore that its readers and writers use. The core must outlive them.
struct ClientContext {
  Runtime& runtime;
  const ClientConfig& config;
  const LoopPoster& post;
  MetaClient& meta;
  ActivityReporter& activity;
  SourceStore& source;
  ReadEngine& engine;
  HostCache& host_cache;
  ManifestCache& manifest_cache;

  // Returns a reader that loads the metadata of `version` through the cache tiers.
  [[nodiscard]] ManifestReader MakeManifestReader(const DatasetPath& version, ManifestPagePtr root,
                                                  uint64_t job_id) const {
    auto read_chunk = [&engine = engine, &clock = runtime.clock(), job_id](
                          ChunkPtr chunk, uint32_t offset, MutableByteView output) {
      // Many reads wait for a page, however long ago they were issued.
      return engine.Read(std::move(chunk), offset, output,
                         {.job_id = job_id, .needed_at = clock.Now() - kMaxLeadTime});
    };
    return {version,
            std::move(root),
            manifest_cache,
            {.read = read_chunk,
             .read_shared = std::bind_front(&HostCache::ReadMetadata, &host_cache),
             .is_uncached = std::bind_front(&HostCache::IsDatasetUncached, &host_cache)}};
  }
};

}  // namespace tidepool
