#pragma once

namespace tidepool {

class Clock;
class HintSender;
class Routing;
class RpcClient;
class SourceReader;
class StallDetector;
struct ReadStats;

// The modules that a Fetcher calls. They must outlive it.
struct FetchDependencies {
  Clock& clock;
  RpcClient& rpc;
  ReadStats& stats;
  HintSender& hints;
  Routing& routing;
  StallDetector& stalls;
  SourceReader& source;
};

}  // namespace tidepool
