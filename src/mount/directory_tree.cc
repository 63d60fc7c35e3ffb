#include "mount/directory_tree.h"

#include <algorithm>
#include <climits>
#include <format>
#include <functional>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "base/result.h"

namespace tidepool {
namespace {

// A substitute name is the start of the component, this marker and a hash of the whole component.
constexpr std::string_view kSubstituteMarker = "~tidepool-";
constexpr size_t kHashDigitCount = 16;
constexpr size_t kMaxStemSize = NAME_MAX - kSubstituteMarker.size() - kHashDigitCount;

Result<bool> HasKeyWithPrefix(const Version& version, std::string prefix) {
  return version.List({.prefix = std::move(prefix), .limit = 1})
      .transform([](const ListPage& page) { return !page.objects.empty(); });
}

bool IsValidFileName(std::string_view name) {
  return !name.empty() && name != "." && name != ".." && name.size() <= NAME_MAX;
}

std::string MakeSubstituteName(std::string_view component, bool is_directory) {
  return std::format("{}{}{:0{}x}", component.substr(0, kMaxStemSize), kSubstituteMarker,
                     ComputeHash64(AsBytes(component), is_directory ? 1 : 0), kHashDigitCount);
}

Result<FileAttributes> GetKeyAttributes(const Version& version, const ResolvedPath& path) {
  if (!path.is_substituted_file) {
    const Result<bool> is_directory = HasKeyWithPrefix(version, path.key + '/');
    if (!is_directory) return std::unexpected(is_directory.error());
    if (*is_directory) return FileAttributes{.is_directory = true};
  }
  return version.Stat(path.key).transform(
      [](const ObjectInfo& object) { return FileAttributes{.size = object.size}; });
}

// Resolves the entry `name` of the directory with `key_prefix`. An equal component has precedence.
Result<ResolvedPath> ResolveName(const Version& version, const std::string& key_prefix,
                                 std::string_view name) {
  ResolvedPath literal{key_prefix + std::string(name)};
  const size_t marker_index = name.rfind(kSubstituteMarker);
  if (marker_index == std::string_view::npos) return literal;
  if (const auto found = GetKeyAttributes(version, literal);
      found || found.error().code != ErrorCode::kNotFound) {
    return found.transform([&](const FileAttributes&) { return literal; });
  }
  const auto matches_name = [&](std::string_view key, bool is_directory) {
    return MakeSubstituteName(key.substr(key_prefix.size()), is_directory) == name;
  };
  ListOptions options{.prefix = key_prefix + std::string(name.substr(0, marker_index)),
                      .delimiter = "/"};
  if (matches_name(options.prefix, /*is_directory=*/true)) return ResolvedPath{options.prefix};
  if (matches_name(options.prefix, /*is_directory=*/false))
    return ResolvedPath{options.prefix, true};
  while (marker_index == kMaxStemSize) {  // The stem is only the start of the component.
    const Result<ListPage> page = version.List(options);
    if (!page) return std::unexpected(page.error());
    for (const ObjectInfo& object : page->objects) {
      if (matches_name(object.key, /*is_directory=*/false)) return ResolvedPath{object.key, true};
    }
    for (const std::string& prefix : page->common_prefixes) {
      const std::string key = prefix.substr(0, prefix.size() - 1);
      if (matches_name(key, /*is_directory=*/true)) return ResolvedPath{key};
    }
    if (!page->next_start_after) break;
    options.start_after = *page->next_start_after;
  }
  return literal;
}

}  // namespace

Result<ResolvedPath> ResolvePath(const Version& version, std::string_view path) {
  if (!path.contains(kSubstituteMarker)) return ResolvedPath{std::string(path)};
  Result<ResolvedPath> resolved;
  std::string key_prefix;
  for (const auto name : std::views::split(path, '/')) {
    resolved = ResolveName(version, key_prefix, std::string_view(name));
    if (!resolved) break;
    key_prefix = resolved->key + '/';
  }
  return resolved;
}

Result<FileAttributes> GetFileAttributes(const Version& version, std::string_view path) {
  if (path.empty()) return FileAttributes{.is_directory = true};
  return ResolvePath(version, path).and_then(std::bind_front(GetKeyAttributes, std::cref(version)));
}

DirectoryCursor::DirectoryCursor(Version version, std::string_view path, const std::string& key)
    : version_(std::move(version)),
      path_prefix_(path.empty() ? "" : std::string(path) + '/'),
      key_prefix_(path.empty() ? "" : key + '/') {}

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
      {.prefix = key_prefix_, .start_after = next_start_after_.value_or(""), .delimiter = "/"});
  if (!page) return std::unexpected(page.error());

  std::vector<TreeEntry> entries;
  for (const ObjectInfo& object : page->objects) {
    if (object.key == key_prefix_ && object.size == 0) continue;  // An S3 directory marker.
    auto entry = IsHiddenByDirectory(object.key, *page).and_then([&](bool is_hidden) {
      return MakeEntry(object.key, {.size = object.size}, is_hidden);
    });
    if (!entry) return std::unexpected(entry.error());
    entries.push_back(*std::move(entry));
  }
  for (const std::string_view prefix : page->common_prefixes) {
    auto entry =
        MakeEntry(prefix.substr(0, prefix.size() - 1), {.is_directory = true}, /*is_hidden=*/false);
    if (!entry) return std::unexpected(entry.error());
    entries.push_back(*std::move(entry));
  }

  first_index_ += entries_.size();
  entries_ = std::move(entries);
  next_start_after_ = page->next_start_after;
  return {};
}

Result<TreeEntry> DirectoryCursor::MakeEntry(std::string_view key, FileAttributes attributes,
                                             bool is_hidden) const {
  const std::string_view component = key.substr(key_prefix_.size());
  if (IsValidFileName(component) && !is_hidden) {
    return TreeEntry{path_prefix_ + std::string(component), attributes};
  }
  const std::string name = MakeSubstituteName(component, attributes.is_directory);
  const Result<ResolvedPath> resolved = ResolveName(version_, key_prefix_, name);
  if (!resolved) return std::unexpected(resolved.error());
  if (resolved->key != key) {
    return MakeError(ErrorCode::kAlreadyExists, "keys {:?} and {:?} need the same file name", key,
                     resolved->key);
  }
  return TreeEntry{path_prefix_ + name, attributes};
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
