#include "io/connection_race.h"

#include <utility>

#include "base/task_group.h"

namespace tidepool {
namespace {

constexpr Duration kAttemptDelay = 250ms;

}  // namespace

Task<Result<std::unique_ptr<Socket>>> RaceConnections(Clock& clock, size_t address_count,
                                                      ConnectFunction connect) {
  std::unique_ptr<Socket> winner;
  Error first_error;
  size_t failure_count = 0;
  Signal finished;
  TaskGroup attempts;
  const auto wait_for_result = [&](size_t previous_failure_count) -> Task<Status> {
    while (!winner && failure_count == previous_failure_count) co_await finished.Wait();
    co_return {};
  };
  for (size_t index = 0; index < address_count && !winner; ++index) {
    attempts.Spawn([&, index]() -> Task<> {
      auto socket = co_await connect(index);
      if (socket) {
        winner = std::move(*socket);
      } else if (++failure_count == 1) {
        first_error = socket.error();
      }
      finished.NotifyAll();
    });
    std::ignore = co_await WithTimeout(clock, kAttemptDelay, wait_for_result(failure_count));
  }
  while (!winner && failure_count < address_count) co_await finished.Wait();
  if (winner) co_return winner;
  co_return std::unexpected(first_error);
}

}  // namespace tidepool
