#include "mount/directory_tree.h"

#include <algorithm>
#include <climits>
#include <utility>

#include "base/log.h"
#include "base/result.h"

namespace tidepool {
namespace {

Result<bool> HasKeyWithPrefix(const Version& version, std::string prefix) {
  return version.List({.prefix = std::move(prefix), .limit = 1})
      .transform([](const ListPage& page) { return !page.objects.empty(); });
}

bool IsValidFileName(std::string_view name) {
  return !name.empty() && name != "." && name != ".." && name.size() <= NAME_MAX;
}

}  // namespace

Result<FileAttributes> GetFileAttributes(const Version& version, std::string_view path) {
  if (path.empty()) return FileAttributes{.is_directory = true};
  const Result<bool> is_directory = HasKeyWithPrefix(version, std::string(path) + '/');
  if (!is_directory) return std::unexpected(is_directory.error());
  if (*is_directory) return FileAttributes{.is_directory = true};
  return version.Stat(path).transform(
      [](const ObjectInfo& object) { return FileAttributes{.size = object.size}; });
}

DirectoryCursor::DirectoryCursor(Version version, std::string_view path)
    : version_(std::move(version)), prefix_(path.empty() ? "" : std::string(path) + '/') {}

Result<const TreeEntry*> DirectoryCursor::GetEntry(uint64_t index) {
  if (index < first_index_) {
    entries_.clear();
    first_index_ = 0;
    next_start_after_ = "";
  }
  while (index >= first_index_ + entries_.size()) {
    if (!next_start_after_) return nullptr;
    if (const Status status = LoadNextPage(); !status) return std::unexpected(status.error());
  }
  return &entries_[index - first_index_];
}

Status DirectoryCursor::LoadNextPage() {
  const Result<ListPage> page = version_.List(
      {.prefix = prefix_, .start_after = next_start_after_.value_or(""), .delimiter = "/"});
  if (!page) return std::unexpected(page.error());

  std::vector<TreeEntry> entries;
  for (const ObjectInfo& object : page->objects) {
    if (object.key == prefix_ && object.size == 0) continue;  // An S3 directory marker.
    const Result<bool> is_hidden = IsHiddenByDirectory(object.key, *page);
    if (!is_hidden) return std::unexpected(is_hidden.error());
    if (*is_hidden) {
      LogWarning("object is hidden by a directory of the same name", {{"key", object.key}});
    } else {
      entries.push_back({.path = object.key, .attributes = {.size = object.size}});
    }
  }
  for (const std::string& prefix : page->common_prefixes) {
    entries.push_back(
        {.path = prefix.substr(0, prefix.size() - 1), .attributes = {.is_directory = true}});
  }
  std::erase_if(entries, [this](const TreeEntry& entry) {
    if (IsValidFileName(GetName(entry))) return false;
    LogWarning("entry is omitted because it is not a valid file name", {{"path", entry.path}});
    return true;
  });

  first_index_ += entries_.size();
  entries_ = std::move(entries);
  next_start_after_ = page->next_start_after;
  return {};
}

Result<bool> DirectoryCursor::IsHiddenByDirectory(const std::string& key,
                                                  const ListPage& page) const {
  std::string prefix = key + '/';
  // Keys such as "a.txt" sort between "a" and "a/", so the directory may be on a later page.
  if (page.next_start_after && prefix > *page.next_start_after) {
    return HasKeyWithPrefix(version_, std::move(prefix));
  }
  return std::ranges::binary_search(page.common_prefixes, prefix);
}

}  // namespace tidepool
