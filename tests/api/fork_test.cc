#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <thread>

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

TEST_F(ForkTest, ForkWaitsForAThreadInsideOpenSsl) {
  const std::filesystem::path directory = std::filesystem::temp_directory_path() / dataset_;
  std::filesystem::create_directory(directory);
  ASSERT_EQ(mkfifo((directory / "fifo").c_str(), 0600), 0);
  std::ofstream(directory / "client.toml")
      << "metadata = ['unused.invalid:1']\n[security]\n"
         "ca_file = 'absent'\ncertificate_file = 'fifo'\nkey_file = 'absent'\n";
  // It fails on the empty certificate, before any connection.
  const std::jthread loader([&] {
    EXPECT_FALSE(
        Unwrap(Client::Connect({.config_path = directory / "client.toml"})).ListDatasets());
  });
  std::ofstream certificate(directory / "fifo");  // OpenSSL reads it until it is closed.
  std::atomic<bool> is_closing = false;
  const std::jthread closer([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    is_closing = true;
    certificate.close();
  });
  EXPECT_TRUE(RunInChild([&] { EXPECT_TRUE(is_closing); }));
  std::filesystem::remove_all(directory);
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
