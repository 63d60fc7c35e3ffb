#pragma once

namespace tidepool {

class Clock;
class HintSender;
class Routing;
class RpcClient;
class SourceReader;
class StallDetector;
class TransferTable;
struct ReadStats;

// The modules that a Subscription calls. They must outlive it.
struct FetchDependencies {
  Clock& clock;
  RpcClient& rpc;
  ReadStats& stats;
  HintSender& hints;
  Routing& routing;
  StallDetector& stalls;
  SourceReader& source;
  TransferTable& transfers;
};

}  // namespace tidepool
