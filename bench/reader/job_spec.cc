#include "reader/job_spec.h"

#include <fstream>
#include <nlohmann/json.hpp>

namespace tidepool::bench {

// NOLINTBEGIN: the macros expand to code that follows the JSON library's conventions.
NLOHMANN_JSON_SERIALIZE_ENUM(ReadOrder, {{ReadOrder::kSequential, "sequential"},
                                         {ReadOrder::kShardShuffle, "shard_shuffle"},
                                         {ReadOrder::kRangeShuffle, "range_shuffle"},
                                         {ReadOrder::kZipf, "zipf"}})
NLOHMANN_JSON_SERIALIZE_ENUM(JobKind, {{JobKind::kMeasure, "measure"},
                                       {JobKind::kPublish, "publish"},
                                       {JobKind::kWarm, "warm"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RangeSizes, min_kib, max_kib)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Dataset, name, seed, object_sizes, is_checkpoint,
                                   changed_fraction)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamSpec, dataset_index, order, weight, range_bytes,
                                   offset_bytes, zipf_exponent)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MixtureChange, at_step, weights, redraw_zipf_ranks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestoreSpec, dataset_index, slice_count, range_sizes,
                                   start_spread_ms, declares_group)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PublishSpec, dataset_index, every_steps, retain_count,
                                   snapshot_every_steps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FollowSpec, dataset_index, poll_ms, range_sizes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Incarnation, host_count, first_step)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(JobSpec, kind, job_index, seed, host_count,
                                                host_names, barrier_address, datasets,
                                                earlier_incarnations, step_count, compute_ms,
                                                has_barrier, reads_per_step, prefetch_steps,
                                                announce_steps, streams, mixture_changes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TlsFiles, ca_file, certificate_file, key_file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StoreSpec, kind, config_path, snapshot_datasets,
                                                source_urls, proxy_url, tls_files, peer_addresses)
// NOLINTEND

JobSpec LoadJobSpec(const std::filesystem::path& path) {
  const auto json = nlohmann::json::parse(std::ifstream(path));
  auto spec = json.get<JobSpec>();
  if (json.contains("restore")) spec.restore = json["restore"].get<RestoreSpec>();
  if (json.contains("publish")) spec.publish = json["publish"].get<PublishSpec>();
  if (json.contains("follow")) spec.follow = json["follow"].get<FollowSpec>();
  return spec;
}

StoreSpec ParseStoreSpec(const std::string& json) {
  return nlohmann::json::parse(json).get<StoreSpec>();
}

}  // namespace tidepool::bench
