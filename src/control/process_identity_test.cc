#include "control/process_identity.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace tidepool {
namespace {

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

}  // namespace
}  // namespace tidepool
