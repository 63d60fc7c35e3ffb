#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "reader/dataset.h"

// The input of a reader, written by harness/job_spec.py from a validated scenario. Datasets are
// referenced by their index in JobSpec::datasets.

namespace tidepool::bench {

enum class ReadOrder : uint8_t { kSequential, kShardShuffle, kRangeShuffle, kZipf };

struct StreamSpec {
  size_t dataset_index = 0;
  ReadOrder order = ReadOrder::kSequential;
  double weight = 1;
  uint64_t range_bytes = 0;  // 0 selects whole objects.
  uint64_t offset_bytes = 0;
  double zipf_exponent = 0;
};

struct MixtureChange {
  uint64_t at_step = 0;
  std::vector<double> weights;  // Empty if the weights stay the same.
  bool redraw_zipf_ranks = false;
};

struct RestoreSpec {
  size_t dataset_index = 0;
  uint64_t slice_count = 1;
  RangeSizes range_sizes;
  double start_spread_ms = 0;
  bool declares_group = true;
};

struct PublishSpec {
  size_t dataset_index = 0;
  uint64_t every_steps = 1;
  uint64_t retain_count = 0;  // 0 retains every version.
  uint64_t snapshot_every_steps = 0;
};

struct FollowSpec {
  size_t dataset_index = 0;
  double poll_ms = 0;
  RangeSizes range_sizes;
};

// One execution of a job, from its start or from a restart.
struct Incarnation {
  uint64_t host_count = 1;
  uint64_t first_step = 0;
};

enum class JobKind : uint8_t {
  kMeasure,  // Runs a job of the scenario.
  kPublish,  // Publishes generation 0 of every dataset.
  kWarm,     // Reads every dataset once.
};

struct JobSpec {
  JobKind kind = JobKind::kMeasure;
  uint64_t job_index = 0;
  uint64_t seed = 0;
  uint64_t host_count = 1;
  std::vector<std::string> host_names;  // By rank.
  std::string barrier_address;
  std::vector<Dataset> datasets;
  std::vector<Incarnation> earlier_incarnations;
  uint64_t step_count = 0;
  double compute_ms = 0;
  bool has_barrier = true;
  uint64_t reads_per_step = 0;
  uint64_t prefetch_steps = 0;
  uint64_t announce_steps = 0;
  std::vector<StreamSpec> streams;
  std::vector<MixtureChange> mixture_changes;  // Sorted by step.
  std::optional<RestoreSpec> restore;
  std::optional<PublishSpec> publish;
  std::optional<FollowSpec> follow;
};

// PEM files for mutual TLS. The paths are empty without it.
struct TlsFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

// How one host reaches the system under test.
struct StoreSpec {
  std::string kind;                            // "tidepool", "http", "tcp" or "null".
  std::string config_path;                     // tidepool: the client configuration.
  std::vector<std::string> snapshot_datasets;  // tidepool: those that have snapshot memory.
  std::vector<std::string> source_urls;        // http: the source servers.
  std::string proxy_url;                       // http: if set, object reads are sent here.
  TlsFiles tls_files;                          // http: for https URLs.
  std::vector<std::string> peer_addresses;     // tcp: the byte servers.
};

// Both functions throw on malformed input.
JobSpec LoadJobSpec(const std::filesystem::path& path);
StoreSpec ParseStoreSpec(const std::string& json);

}  // namespace tidepool::bench
