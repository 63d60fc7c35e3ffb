#include "cli/object_selection.h"

namespace tidepool {

Status ForEachPage(const Version& version, ListOptions options,
                   const std::function<Status(const ListPage&)>& visit, DamageReport* damage) {
  while (true) {
    const Result<ListPage> page =
        damage == nullptr ? version.List(options) : version.ListIntact(options, *damage);
    if (Status visited = page.and_then(visit); !visited || !page->next_start_after) return visited;
    options.start_after = *page->next_start_after;
  }
}

Result<ObjectSelection> ObjectSelection::Resolve(const Version& version, const std::string& key) {
  if (key.empty()) return ObjectSelection(version, "");
  const Result<ObjectInfo> object = version.Stat(key);
  if (!object && object.error().code != ErrorCode::kNotFound)
    return std::unexpected(object.error());
  if (object && !key.ends_with('/')) return ObjectSelection(version, key, *object);

  ObjectSelection selection = SelectPrefix(version, key);
  const Result<ListPage> page = version.List({.prefix = selection.prefix(), .limit = 1});
  if (!page) return std::unexpected(page.error());
  if (page->objects.empty()) return std::unexpected(object.error());
  return selection;
}

Status ObjectSelection::ForEachObject(const std::function<Status(const ObjectInfo&)>& visit,
                                      DamageReport* damage) const {
  if (object_) return visit(*object_);
  const auto visit_page = [&](const ListPage& page) -> Status {
    for (const ObjectInfo& object : page.objects) {
      if (Status visited = visit(object); !visited) return visited;
    }
    return {};
  };
  return ForEachPage(version_, {.prefix = prefix_}, visit_page, damage);
}

Result<Progress> ObjectSelection::CountTotals(DamageReport* damage) const {
  if (prefix_.empty()) {
    const VersionInfo& info = version_.GetInfo();
    return Progress{.total_object_count = info.object_count, .total_byte_count = info.total_bytes};
  }
  Progress totals;
  const auto count_object = [&](const ObjectInfo& object) -> Status {
    ++totals.total_object_count;
    totals.total_byte_count += object.size;
    return {};
  };
  return ForEachObject(count_object, damage).transform([&] { return totals; });
}

}  // namespace tidepool
