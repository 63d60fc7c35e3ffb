#pragma once

#include <boost/dynamic_bitset.hpp>
#include <cstdint>
#include <memory>
#include <unordered_map>
#include <vector>

#include "base/task_group.h"
#include "base/time.h"
#include "format/chunk.h"
#include "io/address.h"
#include "read/routing/reader_group_tracker.h"
#include "read/routing/router.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace tidepool {

// Finds the hosts that read the same chunks at the same time, so that they can form relay trees.
//
// A host sends a sample of its chunks to its group's directory, which merges overlapping samples
// and forwards them to the coordinator. The coordinator merges them again and replies once no more
// arrive, so every member receives the same cohort. If it fails, each group keeps its own cohort.
// A wrong or missing result only costs time.
class ReaderGroupDiscovery {
 public:
  ReaderGroupDiscovery(Clock& clock, RpcClient& rpc, const Router& router,
                       ReaderGroupTracker& tracker)
      : clock_(clock), rpc_(rpc), router_(router), tracker_(tracker) {}

  // See ReaderGroupTracker::SampleChunk. Starts a census if one is due.
  void SampleChunk(const Chunk& chunk, uint64_t byte_count, bool is_shared);

  // Answers a CensusRequest.
  Task<Result<Message>> HandleRequest(ServerCall& call);
  // Handles a ReaderGroup, which takes the place of a census.
  Task<Result<Message>> HandleDeclaration(ServerCall& call);

 private:
  using HostSet = boost::dynamic_bitset<uint8_t>;  // Indexed like Placement::hosts().

  struct Report {
    ChunkKey shard_key;  // The stripe of any of the chunks. It selects the shard of the next node.
    std::vector<uint32_t> sample;
    HostSet hosts;
  };
  struct Batch {
    Report report;
    TimePoint last_report_time;
    Signal grown;
    Event finished;
  };
  using BatchPtr = std::shared_ptr<Batch>;

  Task<> FindCohort(Chunk chunk, std::vector<uint32_t> sample);
  void JoinGroup(const Chunk& chunk, const HostSet& hosts, const PlacementPtr& placement);
  // Each returns the hosts whose samples overlap that of `report`. The first returns `report.hosts`
  // if the node at `address` fails.
  Task<HostSet> SendReport(Address address, Report report, Duration timeout);
  Task<HostSet> MergeReport(Report report);
  [[nodiscard]] BatchPtr FindBatch(const Report& report) const;
  // Makes later reports that share chunks with `sample` join `batch`.
  void ExtendSample(const BatchPtr& batch, const std::vector<uint32_t>& sample);
  Task<> RunBatch(BatchPtr batch);
  Task<> WaitForReports(Batch& batch);

  Clock& clock_;
  RpcClient& rpc_;
  const Router& router_;
  ReaderGroupTracker& tracker_;
  // The batches that accept reports, by each chunk of their sample.
  std::unordered_map<uint32_t, BatchPtr> open_batches_;
  TaskGroup tasks_;
};

}  // namespace tidepool
