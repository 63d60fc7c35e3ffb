#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "reader/run_clock.h"
#include "reader/store.h"

namespace tidepool::bench {

// Collects a reader's measurements and prints the new ones as a line of JSON twice a second, so
// that those of a killed reader survive. harness/measurements.py parses them. Thread-safe.
class Recorder {
 public:
  using EventFields = std::map<std::string, double>;

  explicit Recorder(const Store& store);

  void AddToCounter(const std::string& name, uint64_t amount);
  // Adds `duration` to a histogram with three significant digits.
  void RecordDuration(const std::string& name, Duration duration);
  void RecordEvent(const std::string& name, EventFields fields);

  // Runs `function`, and excludes its CPU time from that of the system under test.
  void RunAsHarnessWork(const std::function<void()>& function);

  void PrintMeasurements();

 private:
  const Store& store_;
  std::mutex mutex_;
  Counters counters_;
  Counters printed_totals_;  // The store's counters and the CPU time, as last printed.
  std::map<std::string, std::map<int64_t, uint64_t>> histograms_;  // Counts by microseconds.
  std::vector<std::pair<std::string, EventFields>> events_;
  std::jthread printer_;
};

}  // namespace tidepool::bench
