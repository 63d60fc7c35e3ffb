#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>

#include "api_fixture.h"

namespace tidepool {
namespace {

// Returns whether `function` passed its expectations in a forked child.
bool RunInChild(const std::function<void()>& function) {
  const pid_t child = fork();
  if (child == 0) {
    EXPECT_NO_THROW(function());
    _exit(testing::Test::HasFailure() ? 1 : 0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  return status == 0;
}

size_t CountOpenSockets() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"),
                               [](const auto& entry) { return entry.is_socket(); });
}

using ForkTest = ApiTest;

TEST_F(ForkTest, ChildInheritsNoSocketAndSharesThePin) {
  const size_t initial_socket_count = CountOpenSockets();
  Version version = PublishAndOpen({{"key", "content"}});
  Unwrap(client_.DeleteVersion(dataset_, 1));
  EXPECT_TRUE(RunInChild([&] {
    EXPECT_EQ(CountOpenSockets(), initial_socket_count);
    EXPECT_EQ(ReadObject(version, "key"), "content");
    EXPECT_EQ(CountPins(), 1);
    Unwrap(version.Close());
  }));
  EXPECT_EQ(CountPins(), 1);
  EXPECT_EQ(ReadObject(version, "key"), "content");
}

TEST_F(ForkTest, ChildDestroysInheritedHandlesWithoutAffectingTheParent) {
  std::optional<Version> version = PublishAndOpen({{"key", "content"}});
  std::optional<Draft> draft = Unwrap(client_.Publish(dataset_));
  std::array<std::byte, 7> buffer{};
  PendingRead read = version->ReadAsync("key", 0, buffer);
  EXPECT_TRUE(RunInChild([&] {
    EXPECT_TRUE(read.IsDone());
    EXPECT_EQ(GetErrorCode(draft->Abort()), ErrorCode::kInvalidArgument);
    read = {};
    version.reset();
    draft.reset();
  }));
  EXPECT_EQ(read.Wait(), buffer.size());
  EXPECT_EQ(CountPins(), 1);
  Unwrap(draft->Write("key", {}));
  EXPECT_TRUE(draft->Commit());
}

}  // namespace
}  // namespace tidepool
