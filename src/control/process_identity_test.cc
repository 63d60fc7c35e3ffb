#include "control/process_identity.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <vector>

#include "io/event_loop.h"

namespace tidepool {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe): the test has one thread.
TEST(SystemProcessTableTest, MachineIdIsTheCredentialIfThatIsAUuid) {
  const ProcessTable& table = GetSystemProcessTable();
  const std::string kernel_uuid = table.GetMachineId();
  std::string directory = testing::TempDir() + "credentials-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  setenv("CREDENTIALS_DIRECTORY", directory.c_str(), /*replace=*/1);
  const auto read_with_credential = [&](std::string_view content) {
    std::ofstream(directory + "/product_uuid") << content << '\n';
    return table.GetMachineId();
  };
  const std::string uuid = "4c4c4544-0042-3510-8052-b4c04f4b4d32";
  EXPECT_EQ(read_with_credential(uuid), uuid);
  for (const char* content :
       {"", "none", "00000000-0000-0000-0000-000000000000", "FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF"})
    EXPECT_EQ(read_with_credential(content), kernel_uuid) << content;
  unsetenv("CREDENTIALS_DIRECTORY");
  std::filesystem::remove_all(directory);
}
// NOLINTEND(concurrency-mt-unsafe)

TEST(SystemProcessTableTest, StoppedChildIsAliveAndKilledChildHasExited) {
  const ProcessTable& table = GetSystemProcessTable();
  const pid_t pid = fork();
  ASSERT_GE(pid, 0);
  if (pid == 0) _exit(raise(SIGSTOP));
  siginfo_t info{};
  waitid(P_PID, pid, &info, WSTOPPED);
  const ProcessIdentity child = table.FindProcess(pid).value_or(ProcessIdentity{});
  EXPECT_FALSE(table.HasExited(child));
  kill(pid, SIGKILL);
  waitid(P_PID, pid, &info, WEXITED | WNOWAIT);
  EXPECT_TRUE(table.HasExited(child)) << "as a zombie";
  waitid(P_PID, pid, &info, WEXITED);
  EXPECT_TRUE(table.HasExited(child));
}

TEST(SystemProcessTableTest, ReusedPidIsProofOnlyInTheSameNamespace) {
  const ProcessTable& table = GetSystemProcessTable();
  ProcessIdentity process = table.GetOwnIdentity();
  EXPECT_FALSE(table.HasExited(process));
  --process.start_time;
  EXPECT_TRUE(table.HasExited(process));
  ++process.pid_namespace;
  EXPECT_FALSE(table.HasExited(process));
}

TEST(SystemProcessTableTest, UnknownStartTimeIsNoProofOfAnExit) {
  ProcessIdentity process = GetSystemProcessTable().GetOwnIdentity();
  process.start_time = 0;
  EXPECT_FALSE(GetSystemProcessTable().HasExited(process));
}

TEST(SystemProcessTableTest, MarkerLastsUntilItsLastHolderAndIsNotInherited) {
  const ProcessTable& table = GetSystemProcessTable();
  const uint64_t id = EventLoop::Create()->random()() % kMarkerIdLimit;
  std::vector<Marker> markers = {table.AddMarker(id).value(), table.AddMarker(id).value()};
  const pid_t pid = fork();
  ASSERT_GE(pid, 0);
  if (pid == 0) _exit(raise(SIGSTOP));
  siginfo_t info{};
  waitid(P_PID, pid, &info, WSTOPPED);
  markers.pop_back();
  EXPECT_EQ(table.HasMarker(id), true);
  markers.pop_back();
  EXPECT_EQ(table.HasMarker(id), false);
  kill(pid, SIGKILL);
  waitid(P_PID, pid, &info, WEXITED);
}

TEST(SystemProcessTableTest, ListsMarkersUntilTheyAreDestroyed) {
  const ProcessTable& table = GetSystemProcessTable();
  const auto loop = EventLoop::Create();
  std::set<uint64_t> ids;
  std::vector<Marker> markers;
  while (ids.size() < 200) {  // Several pages of /proc/locks.
    const uint64_t id = loop->random()() % kMarkerIdLimit;
    ids.insert(id);
    markers.push_back(table.AddMarker(id).value());
  }
  EXPECT_TRUE(std::ranges::includes(loop->Run(table.ListMarkers(*loop)).value(), ids));
  markers.clear();
  for (const uint64_t id : loop->Run(table.ListMarkers(*loop)).value())
    EXPECT_FALSE(ids.contains(id));
}

}  // namespace
}  // namespace tidepool
