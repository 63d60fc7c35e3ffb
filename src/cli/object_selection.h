#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/result.h"
#include "tidepool/version.h"

namespace tidepool {

// Calls `visit` with each page of a listing, and stops at the first error. With `damage`, a damaged
// manifest page is added to it instead.
Status ForEachPage(const Version& version, ListOptions options,
                   const std::function<Status(const ListPage&)>& visit,
                   DamageReport* damage = nullptr);

// The objects that the KEY of a command's argument selects: the object with that key, or else
// those below "KEY/". An empty KEY selects the whole version.
class ObjectSelection {
 public:
  // Fails with kNotFound if a non-empty `key` selects nothing.
  static Result<ObjectSelection> Resolve(const Version& version, const std::string& key);
  // Selects the objects below `key` without reading the manifest.
  static ObjectSelection SelectPrefix(const Version& version, const std::string& key) {
    return {version, key.ends_with('/') ? key : key + '/'};
  }

  // Set if the key names one object.
  [[nodiscard]] const std::optional<ObjectInfo>& object() const { return object_; }
  // The key of that object, or else what all keys start with: nothing, or "KEY/".
  [[nodiscard]] const std::string& prefix() const { return prefix_; }

  // Calls `visit` with each object in key order. See ForEachPage.
  Status ForEachObject(const std::function<Status(const ObjectInfo&)>& visit,
                       DamageReport* damage = nullptr) const;

  // Returns a Progress with only its totals set. See ForEachPage.
  [[nodiscard]] Result<Progress> CountTotals(DamageReport* damage = nullptr) const;

 private:
  ObjectSelection(Version version, std::string prefix, std::optional<ObjectInfo> object = {})
      : version_(std::move(version)), prefix_(std::move(prefix)), object_(std::move(object)) {}

  Version version_;
  std::string prefix_;
  std::optional<ObjectInfo> object_;
};

}  // namespace tidepool
