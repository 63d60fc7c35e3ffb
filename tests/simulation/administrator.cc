#include "cluster.h"
#include "draw.h"
#include "workloads.h"

namespace tidepool::simulation {

Task<Status> AdoptInheritedData(Oracle& oracle, MetaClient& meta, std::string epoch_id) {
  const Status status = co_await meta.AdoptInheritedData(epoch_id);
  if (status || !status.error().message.contains("cannot adopt")) co_return status;
  if (status.error().message.contains("no index entry")) {
    oracle.RecordEvent("adoption_refused", status.error().message);
  } else {
    oracle.ReportViolation(status.error().message);
  }
  co_return status;
}

Task<> RunAdministrator(Oracle& oracle, Program& program) {
  Clock& clock = program.runtime().clock();
  Random& random = program.runtime().random();
  const auto client = ConnectClient(program);
  MetaClient& meta = client->meta();
  while (true) {
    co_await clock.Sleep(DrawDuration(random, 500ms, 6s));
    auto status = co_await meta.GetClusterStatus();
    if (status && status->needs_recovery) {
      if (co_await meta.Recover()) oracle.RecordEvent("recover");
      // An immediate adoption races with the pin round, and a later one with collections.
      if (DrawBoolean(random)) status = co_await meta.GetClusterStatus();
    }
    if (status && status->needs_adoption) {
      if (co_await AdoptInheritedData(oracle, meta, status->epoch_id)) oracle.RecordEvent("adopt");
    }
    const std::string& dataset = DrawElement(random, kDatasets);
    if (oracle.GetVersions(dataset).empty()) continue;
    auto& [version, history] = DrawElement(random, oracle.GetVersions(dataset));
    history.is_delete_requested = true;
    oracle.mutation_started().NotifyAll();
    if (co_await meta.DeleteVersion(dataset, version)) {
      history.deleted_time = std::min(history.deleted_time, clock.Now());
      oracle.RecordEvent("delete", std::format("{}@{}", dataset, version));
    }
    if (DrawBoolean(random)) std::ignore = co_await meta.CollectGarbage(/*is_dry_run=*/false);
  }
}

}  // namespace tidepool::simulation
