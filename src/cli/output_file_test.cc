#include "cli/output_file.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <utility>

namespace {
int next_fsync_error = 0;
}

// Replaces the function of libc in this program.
extern "C" int fsync(int fd) {
  errno = std::exchange(next_fsync_error, 0);
  return errno == 0 ? static_cast<int>(syscall(SYS_fsync, fd)) : -1;
}

namespace tidepool {
namespace {

namespace fs = std::filesystem;

class OutputFileTest : public testing::Test {
 protected:
  OutputFileTest() {
    std::string pattern = fs::temp_directory_path() / "output-file-XXXXXX";
    directory_ = mkdtemp(pattern.data());
  }
  ~OutputFileTest() override { fs::remove_all(directory_); }

  fs::path directory_;
};

TEST_F(OutputFileTest, RefusesKeysThatLeaveTheDirectoryOrAliasAnotherKey) {
  const fs::path output = directory_ / "output";
  fs::create_directory(output);
  const std::string absolute_key = directory_ / "file";
  for (const char* key :
       {"../file", "a/../../file", absolute_key.c_str(), "a//b", "./a", "a/", ""}) {
    EXPECT_EQ(OutputFile::Create(output, key).error_or({}).code, ErrorCode::kInvalidArgument)
        << key;
  }
  EXPECT_TRUE(fs::is_empty(output));
}

TEST_F(OutputFileTest, KeepsTheOldFileUnlessCommitted) {
  ASSERT_TRUE(WriteTextFile(directory_ / "a/file", "old"));
  ASSERT_TRUE(OutputFile::Create(directory_, "a/file")->Append(AsBytes("incomplete")));
  EXPECT_EQ(fs::file_size(directory_ / "a/file"), 3U);
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(directory_ / "a")), 1);
}

TEST_F(OutputFileTest, GetsItsNameOnlyOnceItIsDurable) {
  Result<OutputFile> file = OutputFile::CreateReplacement(directory_, "file");
  ASSERT_TRUE(file->Append(AsBytes("content")));
  next_fsync_error = EIO;
  EXPECT_FALSE(file->Commit());
  EXPECT_FALSE(fs::exists(directory_ / "file"));
}

}  // namespace
}  // namespace tidepool
