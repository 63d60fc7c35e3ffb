// An LD_PRELOAD library that shifts one process's wall clock. $CLOCK_OFFSET_FILE names a file that
// holds the offset in seconds. Unlike libfaketime, it leaves monotonic timerfd deadlines unchanged.
#include <dlfcn.h>

#include <cstdlib>
#include <ctime>
#include <fstream>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  static const auto get_real_time =
      reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  static const char* const offset_path = std::getenv("CLOCK_OFFSET_FILE");

  const int result = get_real_time(clock_id, time);
  if (result == 0 && clock_id == CLOCK_REALTIME && offset_path != nullptr) {
    time_t offset_seconds = 0;
    std::ifstream(offset_path) >> offset_seconds;
    time->tv_sec += offset_seconds;
  }
  return result;
}
