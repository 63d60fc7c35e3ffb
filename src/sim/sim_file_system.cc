#include "sim/sim_file_system.h"

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <ranges>

namespace tidepool {
namespace {

bool DrawBoolean(Random& random) { return random() % 2 == 0; }

// Reverts each key of `current` to its state in `durable` with probability 1/2.
template <typename Map>
void RevertItems(Map& current, const Map& durable, Random& random) {
  std::erase_if(current, [&](const auto& item) {
    return !durable.contains(item.first) && DrawBoolean(random);
  });
  for (const auto& [key, value] : durable) {
    if (DrawBoolean(random)) current[key] = value;
  }
}

std::vector<std::string> SplitPath(const std::string& path) {
  auto names = path | std::views::split('/') | std::ranges::to<std::vector<std::string>>();
  std::erase_if(names, [](const std::string& name) { return name.empty() || name == "."; });
  return names;
}

void CollectFiles(const SimInode& directory, const std::string& path, SimInode::Entries& files) {
  for (const auto& [name, inode] : directory.entries) {
    const std::string child_path = std::format("{}/{}", path, name);
    if (inode->info.type == FileType::kRegular) files.emplace(child_path, inode);
    CollectFiles(*inode, child_path, files);
  }
}

void RevertUnsynced(SimInode& inode, Random& random) {
  inode.contents.RevertRandomly(inode.durable_contents, random);
  RevertItems(inode.entries, inode.durable_entries, random);
  inode.Sync();
  for (const auto& [name, child] : inode.entries) RevertUnsynced(*child, random);
}

}  // namespace

size_t SimFileContents::Read(uint64_t offset, MutableByteView output) const {
  const size_t total = std::min(output.size(), size_ - std::min(offset, size_));
  for (output = output.first(total); !output.empty();) {
    const size_t size = std::min(output.size(), kPageSize - (offset % kPageSize));
    if (const auto page = pages_.find(offset / kPageSize); page != pages_.end()) {
      std::copy_n(page->second->data() + (offset % kPageSize), size, output.data());
    } else {
      std::fill_n(output.data(), size, std::byte{0});
    }
    offset += size;
    output = output.subspan(size);
  }
  return total;
}

void SimFileContents::Write(uint64_t offset, ByteView input) {
  while (!input.empty()) {
    const size_t size = std::min(input.size(), kPageSize - (offset % kPageSize));
    std::copy_n(input.data(), size,
                GetWritablePage(offset / kPageSize).data() + (offset % kPageSize));
    offset += size;
    input = input.subspan(size);
    size_ = std::max(size_, offset);
  }
}

void SimFileContents::Resize(uint64_t size) {
  pages_.erase(pages_.upper_bound(size / kPageSize), pages_.end());
  if (pages_.contains(size / kPageSize)) {
    std::ranges::fill(std::span(GetWritablePage(size / kPageSize)).subspan(size % kPageSize),
                      std::byte{0});
  }
  size_ = size;
}

void SimFileContents::RevertRandomly(const SimFileContents& durable, Random& random) {
  RevertItems(pages_, durable.pages_, random);
  Resize(DrawBoolean(random) ? durable.size_ : size_);
}

void SimFileContents::Corrupt(double probability, Random& random) {
  for (const uint64_t index : pages_ | std::views::keys) {
    if (!std::bernoulli_distribution(probability)(random)) continue;
    const uint64_t used_size = std::clamp<uint64_t>(size_ - (index * kPageSize), 1, kPageSize);
    GetWritablePage(index)[random() % used_size] ^= std::byte{1};
  }
}

SimFileContents::Page& SimFileContents::GetWritablePage(uint64_t index) {
  auto& page = pages_[index];
  if (page.use_count() != 1) page = page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
  return *page;
}

void SimInode::Sync() {
  durable_contents = contents;
  durable_entries = entries;
}

FileInfo SimInode::GetInfo() const {
  FileInfo result = info;
  result.size = contents.size();
  return result;
}

SimFileSystem::SimFileSystem() : root_(MakeInode(FileType::kDirectory)) {}

Result<std::shared_ptr<SimInode>> SimFileSystem::Find(const std::string& path) const {
  std::shared_ptr<SimInode> inode = root_;
  for (const std::string& name : SplitPath(path)) {
    const auto entry = inode->entries.find(name);
    if (entry == inode->entries.end()) return MakeSystemError(ENOENT, path);
    inode = entry->second;
  }
  return inode;
}

Result<std::shared_ptr<SimInode>> SimFileSystem::Open(const std::string& path,
                                                      const FileOptions& options) {
  auto inode = Find(path);
  if (inode && options.exclusive) return MakeSystemError(EEXIST, path);
  if (inode || !options.create) return inode;
  return FindParent(path).transform([this](const Location& location) {
    return location.directory->entries[location.name] = MakeInode(FileType::kRegular);
  });
}

Status SimFileSystem::CreateDirectories(const std::string& path) {
  SimInode* directory = root_.get();
  for (const std::string& name : SplitPath(path)) {
    auto& child = directory->entries[name];
    if (!child) child = MakeInode(FileType::kDirectory);
    if (child->info.type != FileType::kDirectory) return MakeSystemError(ENOTDIR, path);
    directory = child.get();
  }
  return {};
}

Status SimFileSystem::Rename(const std::string& from, const std::string& to, RenameMode mode) {
  const auto inode = Find(from);
  if (!inode) return std::unexpected(inode.error());
  if (mode == RenameMode::kFailIfExists && Find(to)) return MakeSystemError(EEXIST, to);
  return FindParent(to).and_then([&](const Location& target) {
    return Remove(from).transform([&] { target.directory->entries[target.name] = *inode; });
  });
}

Status SimFileSystem::Remove(const std::string& path) {
  const auto inode = Find(path);
  if (!inode) return std::unexpected(inode.error());
  if (!(*inode)->entries.empty()) return MakeSystemError(ENOTEMPTY, path);
  return FindParent(path).transform(
      [](const Location& location) { location.directory->entries.erase(location.name); });
}

SimInode::Entries SimFileSystem::ListFiles() const {
  SimInode::Entries files;
  CollectFiles(*root_, "", files);
  return files;
}

void SimFileSystem::LosePower(Random& random) { RevertUnsynced(*root_, random); }

Result<SimFileSystem::Location> SimFileSystem::FindParent(const std::string& path) const {
  const std::filesystem::path parsed(path);
  const auto directory = Find(parsed.parent_path());
  if (!directory) return std::unexpected(directory.error());
  if ((*directory)->info.type != FileType::kDirectory) return MakeSystemError(ENOTDIR, path);
  return Location{.directory = *directory, .name = parsed.filename()};
}

std::shared_ptr<SimInode> SimFileSystem::MakeInode(FileType type) {
  return std::make_shared<SimInode>(FileInfo{.type = type, .inode = next_inode_number_++});
}

}  // namespace tidepool
