// Decides who may do what with a dataset. A request also needs the role that its method requires.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tidepool {

class ConfigTable;
class DatasetState;
struct DraftRecord;

// One [[grants]] table. The lists hold certificate names, or "*" for every name. Each list also
// grants the permissions of the lists before it.
struct Grant {
  std::string prefix;  // Of dataset names. Only the grant with the longest matching prefix applies.
  std::vector<std::string> read;
  std::vector<std::string> write;
  std::vector<std::string> admin;
};

// `table` is the root of a metadata node's configuration.
std::vector<Grant> ParseGrants(ConfigTable& table);

// Returns a value that is equal on the metadata nodes that have the same `grants`, in any order.
uint64_t ComputeGrantsHash(std::span<const Grant> grants);

// The permissions of one identity. A refusal is kPermissionDenied. `grants` must outlive it.
class Permissions {
 public:
  // An identity with the admin role (`is_admin`) has every permission.
  Permissions(std::span<const Grant> grants, std::string name, bool is_admin);

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] bool is_admin() const { return is_admin_; }

  // To open, list and pin. Without a grant, everyone may.
  [[nodiscard]] Status CheckRead(std::string_view dataset) const;
  // To begin and commit a draft. Without a grant, the dataset's creator may, and everyone while it
  // has none.
  [[nodiscard]] Status CheckPublish(const DatasetState& state) const;
  // To join, finish, commit, abort or fence `draft`. Without a grant, its owner and the dataset's
  // creator may.
  [[nodiscard]] Status CheckDraft(const DatasetState& state, const DraftRecord& draft) const;
  // To delete a version or set the retention. Without a grant, the dataset's creator may.
  [[nodiscard]] Status CheckAdminister(const DatasetState& state) const;

 private:
  enum class Level : uint8_t { kRead, kWrite, kAdmin };

  [[nodiscard]] const Grant* FindGrant(std::string_view dataset) const;
  [[nodiscard]] Status CheckGrant(const Grant& grant, std::string_view dataset, Level level) const;
  [[nodiscard]] bool IsCreator(const DatasetState& state) const;

  std::span<const Grant> grants_;
  std::string name_;
  bool is_admin_;
};

}  // namespace tidepool
