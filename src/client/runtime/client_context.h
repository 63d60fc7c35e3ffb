#pragma once

#include "client/manifest/manifest_cache.h"
#include "client/manifest/manifest_reader.h"
#include "client/runtime/activity_reporter.h"
#include "client/runtime/client_config.h"
#include "client/runtime/host_cache.h"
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
  // Replaces ReadEngine::Read for a snapshot, whose chunks the source does not hold.
  std::function<Task<Status>(ChunkPtr, uint32_t, MutableByteView, SchedulingParameters)>
      read_snapshot;

  [[nodiscard]] Task<Status> ReadChunk(ChunkPtr chunk, uint32_t offset, MutableByteView output,
                                       SchedulingParameters scheduling) const {
    return read_snapshot ? read_snapshot(std::move(chunk), offset, output, scheduling)
                         : engine.Read(std::move(chunk), offset, output, scheduling);
  }

  // Returns a reader that loads the metadata of `version` through the cache tiers.
  [[nodiscard]] ManifestReader MakeManifestReader(const DatasetPath& version, ManifestPagePtr root,
                                                  uint64_t job_id) const {
    auto read_chunk = [context = *this, job_id](ChunkPtr chunk, uint32_t offset,
                                                MutableByteView output) {
      // Many reads wait for a page, however long ago they were issued.
      return context.ReadChunk(
          std::move(chunk), offset, output,
          {.job_id = job_id, .needed_at = context.runtime.clock().Now() - kMaxLeadTime});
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
