#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "meta/membership.h"

namespace tidepool {

// Detects that the catalog lost nothing but process pins, which the source cannot show. It notes
// the revision at start-up and after each catalog outage. A host that received a higher revision
// before that time has a pin that the catalog lost.
//
// Only elapsed times are compared, and a false detection costs a recovery but no data.
class RollbackDetector {
 public:
  RollbackDetector(ServiceContext& context, Membership& membership)
      : context_(context), membership_(membership) {}

  Task<Status> ObserveRevision();
  // If one of `receipts` contradicts an observation, marks the catalog as outdated and fails. A
  // reader or publisher must not be able to stop the cluster, so its receipt only defers
  // collection.
  Task<Status> CheckReceipts(const std::vector<wire::PinReceipt>& receipts,
                             const PeerIdentity& peer);

  // Returns whether every listed node, and every running client without one, has had its receipts
  // checked since the last observation. It waits for a few seconds if necessary.
  Task<bool> WaitForReports();
  // Returns whether `version` existed at the last observation, and so may have a lost pin.
  [[nodiscard]] bool PredatesObservation(const std::string& dataset, uint64_t version) const;

 private:
  struct Observation {
    Revision revision = 0;
    TimePoint time;
  };

  ServiceContext& context_;
  Membership& membership_;
  std::deque<Observation> observations_;
  TimePoint checked_since_;
  std::map<std::string, uint64_t> last_versions_;
};

}  // namespace tidepool
