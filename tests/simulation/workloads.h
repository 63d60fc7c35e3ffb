// The client programs of a simulation. Each reports what it observes to the oracle.
#pragma once

#include <array>
#include <string>

#include "client/api/client_core.h"
#include "oracle.h"
#include "program.h"

namespace tidepool::simulation {

inline const std::array<std::string, 2> kDatasets = {"model", "tokens"};

// Publishes a version with one or two writers, with or without a base, under a reused draft name.
Task<Status> PublishVersion(Oracle& oracle, Runtime& runtime, ClientCore& client);

// Repeats PublishVersion().
Task<> RunPublisher(Oracle& oracle, Program& program);

// Pins versions by process and by name, and reads, prefetches and cancels random ranges.
Task<> RunReader(Oracle& oracle, Program& program);

// No backup is restored, so only the late record of an interrupted change may cause a refusal.
Task<Status> AdoptInheritedData(Oracle& oracle, MetaClient& meta, std::string epoch_id);

// Deletes versions, collects garbage, and recovers the catalog when it is lost.
Task<> RunAdministrator(Oracle& oracle, Program& program);

// Opens `request.version` and, if it exists, reads all of it.
Task<Status> VerifyVersion(Oracle& oracle, Program& program, ClientCore& client,
                           OpenRequest request);

}  // namespace tidepool::simulation
