#include "reader/recorder.h"

#include <algorithm>
#include <ctime>
#include <iostream>
#include <nlohmann/json.hpp>
#include <utility>

namespace tidepool::bench {
namespace {

constexpr std::chrono::milliseconds kPrintInterval{500};

uint64_t ReadCpuNanoseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return (time.tv_sec * std::nano::den) + time.tv_nsec;
}

int64_t RoundToThreeDigits(int64_t value) {
  int64_t unit = 1;
  while (value / unit >= 1000) unit *= 10;
  return (value + (unit / 2)) / unit * unit;
}

}  // namespace

Recorder::Recorder(const Store& store)
    : store_(store),
      printed_totals_{{"reader_cpu_ns", ReadCpuNanoseconds(CLOCK_PROCESS_CPUTIME_ID)}},
      printer_([this](const std::stop_token& stop_token) {
        while (SleepUnlessStopped(stop_token, kPrintInterval)) PrintMeasurements();
        PrintMeasurements();
      }) {}

void Recorder::AddToCounter(const std::string& name, uint64_t amount) {
  const std::scoped_lock lock(mutex_);
  counters_[name] += amount;
}

void Recorder::RecordDuration(const std::string& name, Duration duration) {
  const int64_t microseconds = std::chrono::round<std::chrono::microseconds>(duration).count();
  const std::scoped_lock lock(mutex_);
  ++histograms_[name][RoundToThreeDigits(std::max<int64_t>(microseconds, 0))];
}

void Recorder::RecordEvent(const std::string& name, EventFields fields) {
  const std::scoped_lock lock(mutex_);
  events_.emplace_back(name, std::move(fields));
}

void Recorder::RunAsHarnessWork(const std::function<void()>& function) {
  const uint64_t start = ReadCpuNanoseconds(CLOCK_THREAD_CPUTIME_ID);
  function();
  AddToCounter("harness_cpu_ns", ReadCpuNanoseconds(CLOCK_THREAD_CPUTIME_ID) - start);
}

void Recorder::PrintMeasurements() {
  const std::scoped_lock lock(mutex_);
  Counters totals = store_.GetCounters();
  totals["reader_cpu_ns"] = ReadCpuNanoseconds(CLOCK_PROCESS_CPUTIME_ID);
  for (const auto& [name, total] : totals) {
    counters_[name] += total - std::exchange(printed_totals_[name], total);
  }
  const nlohmann::json line = {{"counters", std::exchange(counters_, {})},
                               {"histograms", std::exchange(histograms_, {})},
                               {"events", std::exchange(events_, {})}};
  std::cout << line << '\n' << std::flush;
}

}  // namespace tidepool::bench
