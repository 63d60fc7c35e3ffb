#include "client/runtime/activity_reporter.h"

#include <utility>

namespace tidepool {

ActivityReporter::ActivityReporter(Runtime& runtime, RpcClient& rpc, const ClientConfig& config,
                                   std::string host, const Counter& source_bytes)
    : runtime_(runtime),
      node_(config.GetNodeAddress()),
      report_{.id = runtime.random()(),
              .host = std::move(host),
              .has_node = !config.node_socket.empty() && !config.bypasses_caches},
      recorder_(&source_bytes),
      sender_(rpc, config.metadata),
      delays_(runtime.clock(), rpc, recorder_.delays(),
              {config.metadata, node_, report_.host, config.job}) {
  tasks_.Spawn(ReportPeriodically());
}

Task<> ActivityReporter::SendChanges() {
  TaskGroup report;
  report.Spawn(delays_.SendReport());
  co_await SendActivity();
  co_await report.Join();
}

Task<> ActivityReporter::SendActivity() {
  if (recorder_.GetChangeCount() == reported_change_count_ && !recorder_.HasSourceReads())
    co_return;
  const uint64_t change_count = recorder_.GetChangeCount();
  report_.activity = recorder_.Serialize(runtime_.clock().Now());
  co_await sender_.SendReport(node_, report_);
  // Only now, so that a process that exits meanwhile sends the report again.
  reported_change_count_ = change_count;
}

Task<> ActivityReporter::ReportPeriodically() {
  while (true) {
    co_await runtime_.clock().Sleep(kClientReportInterval);
    co_await SendActivity();
  }
}

}  // namespace tidepool
