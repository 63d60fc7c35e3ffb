// Decides whether a commit may be applied. docs/versions.md states the rule.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "format/manifest_merge.h"

namespace tidepool {

// A pattern matches the keys that start with it. One that ends with this character, which no key
// contains, matches only the key before it.
inline constexpr char kKeyTerminator = '\0';
// The limit of GetPatternsSize for one writer, whose patterns the catalog stores.
inline constexpr size_t kMaxPatternsSize = 4096;

size_t GetPatternsSize(const auto& patterns) {
  constexpr size_t kEncodingOverhead = 12;
  size_t size = 0;
  for (const std::string& pattern : patterns) size += pattern.size() + kEncodingOverhead;
  return size;
}

// An empty ManifestRoot stands for a version without objects.
struct CommitInputs {
  std::vector<WriterFragment> fragments;
  std::vector<std::string> unchanged_patterns;
  ManifestRoot expected;  // What the writers assume of `newest`.
  ManifestRoot newest;
  ManifestRoot merged;
  // What `fragments` were merged over. Without it they replace everything, and are not checked.
  std::optional<ManifestRoot> parent;
  bool is_rebased = false;
  bool allows_overwrite = true;
  // If set, ValidateCommit calls it in ascending order with each key of `parent` that `fragments`
  // remove or give other content.
  std::function<void(std::string_view key, bool is_removal)> on_replacement;
};

// Returns kConflict if `expected` and `newest` differ at a key that matches `unchanged_patterns`
// or, if `is_rebased`, that `fragments` write or remove; and if a key that `parent` lacks makes
// `merged` use one name as a file and as a directory. Unless `allows_overwrite`, a key of both
// `fragments` and `parent` is kAlreadyExists. A pattern costs a few pages, whatever it matches.
Task<Status> ValidateCommit(PageLoader loader, CommitInputs inputs);

// Returns whether the manifest `root` can be the result of an earlier commit of `inputs.fragments`:
// it has their objects and none that they remove. Without `inputs.parent`, it has no others either.
Task<Result<bool>> HasChangesOfCommit(PageLoader loader, ManifestRoot root, CommitInputs inputs);

}  // namespace tidepool
