#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/token_bucket.h"
#include "io/disk.h"

namespace tidepool {

// Sparse file contents. Copies share pages until they are written.
class SimFileContents {
 public:
  size_t Read(uint64_t offset, MutableByteView output) const;
  void Write(uint64_t offset, ByteView input);
  void Resize(uint64_t size);
  // Reverts the size and each page to those of `durable` with probability 1/2.
  void RevertRandomly(const SimFileContents& durable, Random& random);
  // Flips one bit in each written page with `probability`.
  void Corrupt(double probability, Random& random);

  [[nodiscard]] uint64_t size() const { return size_; }

 private:
  static constexpr size_t kPageSize = 4096;
  using Page = std::array<std::byte, kPageSize>;

  Page& GetWritablePage(uint64_t index);

  std::map<uint64_t, std::shared_ptr<Page>> pages_;
  uint64_t size_ = 0;
};

struct SimInode {
  using Entries = std::map<std::string, std::shared_ptr<SimInode>>;

  FileInfo info;
  bool is_locked = false;
  SimFileContents contents;
  SimFileContents durable_contents;
  Entries entries;
  Entries durable_entries;

  void Sync();
  [[nodiscard]] FileInfo GetInfo() const;
};

// The speed and faults of a simulated disk. Tests may change them at any time.
struct SimDiskConditions {
  Duration latency = 100us;  // Each operation takes between this and twice this.
  TokenBucket bandwidth{0, 0ns};
  double error_probability = 0;      // Of kIoError for each operation.
  bool is_full = false;              // Writes fail with kStorageFull.
  uint64_t free_space = UINT64_MAX;  // Reported, but not enforced.
};

// A machine's files, with what would survive a power loss. Its methods take no time, so tests can
// inspect and damage files directly. Relative paths start at the root.
class SimFileSystem {
 public:
  SimFileSystem();

  [[nodiscard]] Result<std::shared_ptr<SimInode>> Find(const std::string& path) const;
  Result<std::shared_ptr<SimInode>> Open(const std::string& path, const FileOptions& options);
  Status CreateDirectories(const std::string& path);
  Status Rename(const std::string& from, const std::string& to, RenameMode mode);
  Status Remove(const std::string& path);

  // Returns every regular file by its absolute path.
  [[nodiscard]] SimInode::Entries ListFiles() const;
  // Keeps a random subset of the unsynced pages, sizes and directory changes. Kill the machine's
  // processes first.
  void LosePower(Random& random);

  SimDiskConditions& conditions() { return conditions_; }

 private:
  struct Location {
    std::shared_ptr<SimInode> directory;
    std::string name;
  };

  [[nodiscard]] Result<Location> FindParent(const std::string& path) const;
  std::shared_ptr<SimInode> MakeInode(FileType type);

  uint64_t next_inode_number_ = 1;
  std::shared_ptr<SimInode> root_;
  SimDiskConditions conditions_;
};

}  // namespace tidepool
