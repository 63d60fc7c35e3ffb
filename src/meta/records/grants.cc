#include "meta/records/grants.h"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "base/checksum.h"
#include "base/config.h"
#include "meta/records/dataset_state.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

constexpr std::string_view kEveryName = "*";

std::vector<std::string> ParseNames(ConfigTable& table, std::string_view key) {
  std::vector<std::string> names = table.GetStrings(key);
  const auto is_invalid = [](const std::string& name) {
    return name.empty() || (name != kEveryName && name.contains('*'));
  };
  if (std::ranges::any_of(names, is_invalid))
    table.Reject(key, R"(expected whole certificate names, or "*" for every name)");
  return names;
}

Grant ParseGrant(ConfigTable& table) {
  table.Require("prefix");
  Grant grant{.prefix = table.GetString("prefix"),
              .read = ParseNames(table, "read"),
              .write = ParseNames(table, "write"),
              .admin = ParseNames(table, "admin")};
  if (!grant.prefix.empty() && !ValidateDatasetName(grant.prefix)) {
    table.Reject("prefix",
                 R"(expected the start of a dataset name without wildcards, or "" for all)");
  }
  return grant;
}

}  // namespace

std::vector<Grant> ParseGrants(ConfigTable& table) {
  std::vector<Grant> grants;
  std::set<std::string> prefixes;
  for (ConfigTable& element : table.GetTables("grants")) {
    grants.push_back(ParseGrant(element));
    if (!prefixes.insert(grants.back().prefix).second)
      element.Reject("prefix", "an earlier grant has the same prefix");
  }
  return grants;
}

uint64_t ComputeGrantsHash(std::span<const Grant> grants) {
  const auto sort_names = [](const auto& names) { return std::set(std::from_range, names); };
  uint64_t hash = 0;
  for (const Grant& grant : grants) {
    hash += ComputeHash64(AsBytes(std::format("{:?}{}{}{}", grant.prefix, sort_names(grant.read),
                                              sort_names(grant.write), sort_names(grant.admin))));
  }
  return hash;
}

Permissions::Permissions(std::span<const Grant> grants, std::string name, bool is_admin)
    : grants_(grants), name_(std::move(name)), is_admin_(is_admin) {}

Status Permissions::CheckRead(std::string_view dataset) const {
  const Grant* grant = FindGrant(dataset);
  return grant == nullptr ? Status() : CheckGrant(*grant, dataset, Level::kRead);
}

Status Permissions::CheckPublish(const DatasetState& state) const {
  if (const Grant* grant = FindGrant(state.name))
    return CheckGrant(*grant, state.name, Level::kWrite);
  if (is_admin_ || IsCreator(state) || state.head.creator.empty()) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "{:?} needs a write grant for dataset {:?}: {:?} created it", name_, state.name,
                   state.head.creator);
}

Status Permissions::CheckDraft(const DatasetState& state, const DraftRecord& draft) const {
  if (const Grant* grant = FindGrant(state.name))
    return CheckGrant(*grant, state.name, Level::kWrite);
  if (is_admin_ || IsCreator(state) || draft.owner.empty() || draft.owner == name_) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "{:?} needs a write grant for dataset {:?}: draft {:?} belongs to {:?}", name_,
                   state.name, draft.name, draft.owner);
}

Status Permissions::CheckAdminister(const DatasetState& state) const {
  if (const Grant* grant = FindGrant(state.name))
    return CheckGrant(*grant, state.name, Level::kAdmin);
  if (is_admin_ || IsCreator(state)) return {};
  if (Status exists = state.CheckExists(); !exists) return exists;
  return MakeError(ErrorCode::kPermissionDenied, "{:?} needs an admin grant for dataset {:?}: {}",
                   name_, state.name,
                   state.head.creator.empty() ? "it has no recorded creator"
                                              : std::format("{:?} created it", state.head.creator));
}

const Grant* Permissions::FindGrant(std::string_view dataset) const {
  const Grant* longest = nullptr;
  for (const Grant& grant : grants_) {
    if (dataset.starts_with(grant.prefix) &&
        (longest == nullptr || grant.prefix.size() > longest->prefix.size())) {
      longest = &grant;
    }
  }
  return longest;
}

Status Permissions::CheckGrant(const Grant& grant, std::string_view dataset, Level level) const {
  const auto is_listed = [&](const std::vector<std::string>& names) {
    return std::ranges::contains(names, name_) || std::ranges::contains(names, kEveryName);
  };
  if (is_admin_ || is_listed(grant.admin) || (level <= Level::kWrite && is_listed(grant.write)) ||
      (level == Level::kRead && is_listed(grant.read))) {
    return {};
  }
  constexpr std::array kLevelNames = {"read", "write", "admin"};
  return MakeError(ErrorCode::kPermissionDenied,
                   "{:?} lacks the {} permission for dataset {:?} in the grant with prefix {:?}",
                   name_, kLevelNames.at(std::to_underlying(level)), dataset, grant.prefix);
}

bool Permissions::IsCreator(const DatasetState& state) const {
  return !name_.empty() && state.head.creator == name_;
}

}  // namespace tidepool
