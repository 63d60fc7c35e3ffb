#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "api_fixture.h"
#include "base/units.h"

namespace tidepool {
namespace {

class DraftTest : public ApiTest {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void WriteInputFile(const std::string& name, const std::string& content) {
    std::filesystem::create_directories((directory_ / name).parent_path());
    std::ofstream(directory_ / name) << content;
  }

  void ExpectDirectoryIsRefused(const std::string& entry_name) {
    Draft draft = Unwrap(client_.Publish(dataset_));
    const Status status = draft.WriteDirectory(directory_);
    ASSERT_FALSE(status);
    EXPECT_THAT(status.error().message, testing::HasSubstr(entry_name));
    EXPECT_EQ(GetErrorCode(draft.Commit()), ErrorCode::kConflict);
    std::filesystem::remove(directory_ / entry_name);
  }

  static std::string GetBlobName(const Version& version, std::string_view key) {
    return Unwrap(version.Plan(key)).at(0).blob;
  }

  std::filesystem::path directory_ = std::filesystem::temp_directory_path() / dataset_;
};

TEST_F(DraftTest, OnlyClosedStreamsArePublished) {
  const std::string content = GenerateContent(21 * kMiB, 1);
  Draft draft = Unwrap(client_.Publish(dataset_));
  ObjectWriter closed = Unwrap(draft.CreateObject("closed"));
  ObjectWriter abandoned = Unwrap(draft.CreateObject("abandoned"));
  for (size_t offset = 0; offset < content.size(); offset += 999'999) {
    const ByteView piece = AsBytes(std::string_view(content).substr(offset, 999'999));
    Unwrap(closed.Append(piece));
    Unwrap(abandoned.Append(piece));
  }
  Unwrap(closed.Close());
  const Version version = CommitAndOpen(draft);
  EXPECT_TRUE(ReadObject(version, "closed") == content);
  EXPECT_EQ(version.GetInfo().object_count, 1);
  EXPECT_EQ(GetErrorCode(abandoned.Close()), ErrorCode::kConflict);
}

TEST_F(DraftTest, CommitRequiresEveryNamedWriterAndIsIdempotent) {
  const PublishOptions options{.draft = "step-1", .attempt_token = "restart-0"};
  Draft coordinator = Unwrap(client_.Publish(dataset_, options));
  EXPECT_EQ(Unwrap(client_.Publish(dataset_, options)).GetHandle(), coordinator.GetHandle());
  Draft worker = Unwrap(client_.JoinDraft(coordinator.GetHandle(), "worker"));
  Unwrap(worker.Write("key", AsBytes("content")));
  EXPECT_EQ(GetErrorCode(coordinator.Commit({"main", "worker"})), ErrorCode::kConflict);
  Unwrap(worker.Finish());
  EXPECT_EQ(GetErrorCode(worker.Write("late", {})), ErrorCode::kConflict);
  EXPECT_EQ(ReadObject(CommitAndOpen(coordinator, {"main", "worker"}), "key"), "content");
  EXPECT_EQ(Unwrap(worker.Commit({"main", "worker"})).number, 1);
}

TEST_F(DraftTest, ReusedDraftNameFencesTheOldAttempt) {
  Draft old_attempt = Unwrap(client_.Publish(dataset_, {.draft = "step-1"}));
  Unwrap(old_attempt.Write("old", AsBytes("content")));
  const Version version = PublishAndOpen({{"new", "content"}}, {.draft = "step-1"});
  EXPECT_EQ(GetErrorCode(old_attempt.Commit()), ErrorCode::kConflict);
  EXPECT_EQ(GetErrorCode(client_.JoinDraft(old_attempt.GetHandle(), "late")), ErrorCode::kConflict);
  EXPECT_EQ(GetErrorCode(version.Stat("old")), ErrorCode::kNotFound);
}

TEST_F(DraftTest, ChildSharesUnchangedFilesAndOutlivesItsBase) {
  std::map<std::string, std::string> files = {{"same/small", "content"},
                                              {"same/large", GenerateContent(5 * kMiB, 1)},
                                              {"edited/small", "content"},
                                              {"edited/large", GenerateContent(5 * kMiB, 2)}};
  auto base_objects = files;
  base_objects.insert({{"inherited", "content"}, {"removed", "content"}});
  Version base = PublishAndOpen(base_objects);
  for (auto& [name, content] : files) {
    if (name.starts_with("edited")) content.back() ^= 1;
    WriteInputFile(name, content);
  }
  Draft draft = Unwrap(client_.Publish(dataset_, {.base_version = kLatestVersion}));
  Unwrap(draft.Remove("removed"));
  Unwrap(draft.Remove("same/small"));
  Unwrap(draft.WriteDirectory(directory_));
  const Version child = CommitAndOpen(draft);
  for (const auto& [name, content] : files) {
    EXPECT_EQ(GetBlobName(child, name) == GetBlobName(base, name), name.starts_with("same"));
  }

  Unwrap(base.Close());
  Unwrap(client_.DeleteVersion(dataset_, 1));
  Unwrap(client_.CollectGarbage());
  files["inherited"] = "content";
  EXPECT_EQ(child.GetInfo().object_count, files.size());
  for (const auto& [name, content] : files) EXPECT_TRUE(ReadObject(child, name) == content) << name;
}

TEST_F(DraftTest, DirectoryWithAnUnreadableEntryCannotBeCommitted) {
  WriteInputFile("file", "content");
  ASSERT_EQ(mkfifo((directory_ / "pipe").c_str(), 0600), 0);
  ExpectDirectoryIsRefused("pipe");
  std::filesystem::create_symlink("absent", directory_ / "dangling");
  ExpectDirectoryIsRefused("dangling");
  std::filesystem::create_symlink(".", directory_ / "cycle");
  ExpectDirectoryIsRefused("cycle");
  EXPECT_EQ(GetErrorCode(client_.Open(dataset_)), ErrorCode::kNotFound);
}

TEST_F(DraftTest, RemovalNeedsAnObjectOfTheBaseOrTheWriter) {
  PublishAndOpen({{"directory/inherited", "content"}});
  Draft draft = Unwrap(client_.Publish(dataset_, {.base_version = kLatestVersion}));
  // These keys exceed one run of the fragment, so the first is spilled and the last is not.
  constexpr int kKeyCount = 18'000;
  const auto make_key = [](int index) { return std::format("{:01000}", index); };
  for (int index = 0; index < kKeyCount; ++index) Unwrap(draft.Write(make_key(index), {}));
  for (const std::string& key : {std::string("directory"), std::string("0"), make_key(kKeyCount)})
    EXPECT_EQ(GetErrorCode(draft.Remove(key)), ErrorCode::kNotFound);
  Unwrap(draft.Remove("directory/inherited"));
  Unwrap(draft.Remove(make_key(100)));
  Unwrap(draft.Remove(make_key(kKeyCount - 1)));
  EXPECT_EQ(Unwrap(draft.Commit()).object_count, kKeyCount - 2);
}

TEST_F(DraftTest, CheckpointIsCachedByItsWriter) {
  const std::string content = GenerateContent((17 * kMiB) + 1, 1);
  EXPECT_TRUE(ReadObject(PublishAndOpen({{"rank-0", content}}, {.is_checkpoint = true}),
                         "rank-0") == content);
  EXPECT_LT(client_.GetReadCounters().source_bytes, content.size() / 2);
}

}  // namespace
}  // namespace tidepool
