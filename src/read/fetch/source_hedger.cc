#include "read/fetch/source_hedger.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "base/task_group.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

// A job that reads ahead does not notice a shorter delay.
constexpr Duration kMinHedgeDelay = 100ms;
// A twentieth of lognormal latencies are this many standard deviations above their median.
constexpr double kHedgeDeviationCount = 1.65;
constexpr size_t kMinSampleCount = 8;
constexpr double kMaxCredit = 8;

}  // namespace

struct SourceHedger::Race {
  [[nodiscard]] RequestTimes GetTimes() const {
    const TimePoint deadline = options.scheduling.GetDeadline(start_time);
    const bool is_demanded = options.demanded != nullptr && options.demanded->is_set();
    return {start_time, is_demanded ? std::min(deadline, options.demanded->deadline()) : deadline};
  }

  BlobLocation blob;
  uint64_t offset = 0;
  std::vector<ReadDestination> destinations;
  SourceReadOptions options;
  TimePoint start_time;
  std::optional<size_t> winner;  // Only its bytes reach `destinations`.
  Event decided;
  Status status;
  std::array<TaskGroup, 2> attempts;
};

Task<Status> SourceHedger::Read(BlobLocation blob, uint64_t offset,
                                std::vector<ReadDestination> destinations,
                                SourceReadOptions options) {
  credit_ = std::min(credit_ + budget_, kMaxCredit);
  Race race{.blob = std::move(blob),
            .offset = offset,
            .destinations = std::move(destinations),
            .options = std::move(options),
            .start_time = clock_.Now()};
  race.attempts[0].Spawn(RunAttempt(race, 0));
  if (budget_ > 0) race.attempts[1].Spawn(HedgeWhenLate(race));
  co_await race.decided.Wait();
  RecordAnswer(race.GetTimes());
  const size_t winner = race.winner.value_or(0);
  race.attempts.at(1 - winner).CancelAll();
  co_await race.attempts.at(winner).Join();
  co_return race.status;
}

Task<> SourceHedger::RunAttempt(Race& race, size_t index) {
  const auto try_win = [&race, index] {
    if (!race.winner) {
      race.winner = index;
      race.decided.Set();
    }
    return race.winner == index;
  };
  std::vector<ReadDestination> destinations;
  for (const ReadDestination& destination : race.destinations) {
    destinations.push_back({destination.size, [&try_win, &destination] {
                              return try_win() ? destination.get_buffer()
                                               : Buffer::Allocate(destination.size);
                            }});
  }
  SourceReadOptions options{.scheduling = race.options.scheduling,
                            .demanded = race.options.demanded,
                            .silence_start = index == 0 ? race.options.silence_start : nullptr};
  options.on_progress = [&](size_t size) {
    if (race.winner == index) race.options.on_progress(size);
  };
  Status status = co_await store_.ReadScattered(race.blob, race.offset, std::move(destinations),
                                                std::move(options));
  if (try_win()) race.status = std::move(status);
}

Task<> SourceHedger::HedgeWhenLate(Race& race) {
  const auto get_age = [&] { return clock_.Now() - race.start_time; };
  const auto sleep_briefly = [&] { return clock_.Sleep(std::max(kPollInterval, get_age() / 8)); };
  co_await clock_.Sleep(kMinHedgeDelay);
  // The first deadline counts, because requests that are due overtake an early one in a queue.
  const RequestTimes first{race.start_time, race.options.scheduling.GetDeadline(race.start_time)};
  while (!WasOvertaken(first)) co_await sleep_briefly();
  co_await clock_.Sleep(kMinHedgeDelay);  // It may only just have left a queue.
  while (get_age() < GetHedgeDelay() || credit_ < 1 ||
         race.GetTimes().deadline > clock_.Now() + kDueLeadTime) {
    co_await sleep_briefly();
  }
  credit_ -= 1;
  co_await RunAttempt(race, 1);
}

void SourceHedger::RecordAnswer(RequestTimes times) {
  answers_.push_back(times);
  const double weight = 1 / static_cast<double>(answers_.size());
  const Duration latency = std::max<Duration>(clock_.Now() - times.start_time, 1ms);
  const double difference = std::log(ToSeconds(latency)) - log_mean_;
  log_mean_ += weight * difference;
  log_variance_ = (1 - weight) * (log_variance_ + (weight * difference * difference));
}

Duration SourceHedger::GetHedgeDelay() const {
  if (answers_.size() < kMinSampleCount) return Duration::max();
  return FromSeconds(std::exp(log_mean_ + (kHedgeDeviationCount * std::sqrt(log_variance_))));
}

// A queue answers by arrival or by deadline, so such a request is not waiting in one. A saturated
// source therefore gets no hedge.
bool SourceHedger::WasOvertaken(RequestTimes times) const {
  return std::ranges::any_of(answers_, [&](const RequestTimes& answer) {
    return answer.start_time >= times.start_time && answer.deadline >= times.deadline;
  });
}

}  // namespace tidepool
