#pragma once

#include <boost/intrusive/list.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "read/delay_buffer.h"
#include "stalls/stall_protocol.h"

namespace tidepool {

inline constexpr Duration kDelayReportInterval = 3s;

// Sends a process's delays to every metadata node, through the host's node if that answers. It
// sends nothing while there is no delay, and repeats no report. Not thread-safe.
class DelayReporter {
 public:
  struct Options {
    std::vector<Address> metadata;
    Address node;  // Empty in a node, and in a client without one.
    std::string host;
    std::string job;  // If empty, a wait belongs to the job that has its dataset's name.
  };

  // Records a job's wait for its own lifetime. A long one is also reported while it lasts, since
  // the job may be killed for it. The reporter and `dataset` must outlive it.
  class Wait : public boost::intrusive::list_base_hook<> {
   public:
    Wait(DelayReporter& reporter, wire::DelayKind kind, std::string_view dataset,
         std::string detail = {});
    Wait(Wait&&) = delete;
    ~Wait();

    void set_detail(std::string detail) { detail_ = std::move(detail); }
    void Record() const;

   private:
    DelayReporter& reporter_;
    wire::DelayKind kind_;
    std::string_view dataset_;
    std::string detail_;
    TimePoint start_;
  };

  // `clock`, `rpc` and `buffer` must outlive the reporter.
  DelayReporter(Clock& clock, RpcClient& rpc, DelayBuffer& buffer, Options options);

  void set_host(std::string host) { options_.host = std::move(host); }

  // Makes this a node's reporter, which also forwards its clients' delays, and records when its
  // own thread did not run. `server` must be destroyed before this object.
  void ServeClients(RpcServer& server);

  // Ends within 300 ms.
  Task<> SendReport();

 private:
  Task<> ReportPeriodically();
  Task<> RecordOwnPauses();

  Clock& clock_;
  RpcClient& rpc_;
  DelayBuffer& buffer_;
  Options options_;
  boost::intrusive::list<Wait> waits_;
  TaskGroup tasks_;
};

}  // namespace tidepool
