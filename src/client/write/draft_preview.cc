// The methods of DraftWriter that read the draft's own state.
#include <utility>

#include "client/manifest/object_listing.h"
#include "client/read/version_reader.h"
#include "client/write/draft_writer.h"
#include "format/manifest_merge.h"
#include "source/manifest_io.h"

namespace tidepool {

Task<Result<ManifestPagePtr>> DraftWriter::BuildPreviewRoot() {
  const Permit permit = co_await finish_mutex_.Acquire();
  if (Status status = CheckWritable(); !status) co_return std::unexpected(status.error());
  if (Status status = CheckBaseIsReadable(); !status) co_return std::unexpected(status.error());
  if (fragment_.IsEmpty() && base_) co_return base_->root();
  const PageLoader loader = MakePageLoader(context_.source);
  const Result<ManifestRoot> fragment = co_await fragment_.Finish(loader);
  if (!fragment) co_return std::unexpected(fragment.error());
  if (preview_root_ && *fragment == previewed_fragment_) co_return preview_root_;

  std::vector<WriterFragment> fragments = {{writer_, *fragment}};
  std::optional<ManifestRoot> base_root;
  if (base_) base_root = info_.base_manifest_root;
  const Result<MergedManifest> merged =
      co_await MergeFragments(context_.runtime, loader, uploader_, fragments, base_root);
  if (!merged) co_return std::unexpected(merged.error());
  co_return ManifestPage::ParseRoot(merged->root).transform([&](ManifestPagePtr root) {
    previewed_fragment_ = *fragment;
    return preview_root_ = std::move(root);
  });
}

Task<Result<std::shared_ptr<VersionReader>>> DraftWriter::Preview() {
  co_return (co_await BuildPreviewRoot()).transform([&](const ManifestPagePtr& root) {
    const ManifestTotals& totals = root->summary().totals;
    const ReadPlan plan{.version = {.dataset = info_.dataset,
                                    .object_count = totals.object_count,
                                    .total_bytes = totals.byte_count,
                                    .published_at = context_.runtime.clock().GetWallTime(),
                                    .draft = info_.name}};
    return std::make_shared<VersionReader>(context_, plan, root, job_id_);
  });
}

Task<Status> DraftWriter::Copy(std::vector<ObjectCopy> copies) {
  const Result<ManifestPagePtr> root = co_await BuildPreviewRoot();
  if (!root) co_return std::unexpected(root.error());
  ManifestReader manifest = context_.MakeManifestReader({.dataset = info_.dataset}, *root, job_id_);
  std::vector<StoredObject> objects;
  std::vector<std::string> sources;
  for (ObjectCopy& copy : copies) {
    if (Status status = ValidateKey(copy.target_key); !status) co_return status;
    Result<StoredObject> object = co_await FindStoredObject(manifest, copy.source_key);
    if (!object) co_return std::unexpected(object.error());
    if (base_) sources.push_back(std::move(copy.source_key));
    objects.emplace_back(*std::move(object)).key = std::move(copy.target_key);
  }
  if (Status status = co_await ExpectUnchanged(std::move(sources), {}); !status) co_return status;
  co_return (co_await WaitUntilWritable()).transform([&] {
    for (StoredObject& object : objects) fragment_.AddStoredObject(std::move(object));
  });
}

Task<Status> DraftWriter::RemoveBaseObjects(std::string prefix) {
  if (!prefix.empty() && !prefix.ends_with('/')) {
    co_return MakeError(
        ErrorCode::kInvalidArgument,
        "a mirror with the prefix {:?} would remove every key that starts with it: pass {:?}",
        prefix, prefix + '/');
  }
  summary_.has_mirror = true;
  if (!base_) co_return CheckBaseIsReadable();
  AddUnchangedPattern(prefix);
  FragmentWriter removals(uploader_);
  const PageLoader loader = std::bind_front(&ManifestReader::LoadPage, &*base_);
  for (ListOptions options{.prefix = std::move(prefix)};;) {
    const Result<ListPage> page = co_await ListObjects(loader, base_->root(), options);
    if (!page) co_return std::unexpected(page.error());
    if (Status status = co_await WaitUntilWritable(); !status) co_return status;
    for (const ObjectInfo& object : page->objects)
      removals.AddStoredObject({.key = object.key, .is_removal = true});
    if (!page->next_start_after) break;
    options.start_after = *page->next_start_after;
  }
  if (removals.IsEmpty()) co_return {};
  const Result<ManifestRoot> root = co_await removals.Finish(MakePageLoader(context_.source));
  // Every object of this writer overrides the removal of its key, whenever it was added.
  const Permit permit = co_await finish_mutex_.Acquire();
  co_return root.transform(std::bind_front(&FragmentWriter::PrependFragment, &fragment_));
}

Task<Result<StoredObject>> DraftWriter::FindStoredObject(ManifestReader& manifest,
                                                         std::string key) {
  StoredObject object{.key = std::move(key)};
  for (uint64_t offset = 0; offset == 0 || offset < object.size;) {
    const Result<ResolvedExtent> resolved =
        co_await manifest.FindExtentWithSegment(object.key, offset);
    if (!resolved) co_return std::unexpected(resolved.error());
    const Extent& extent = resolved->extent;
    object.size = extent.object_size;
    object.checksum = extent.object_checksum;
    if (object.size == 0) break;
    if (!resolved->Contains(offset)) {
      co_return MakeError(ErrorCode::kMalformedData, "object {:?} has no extent at offset {}",
                          object.key, offset);
    }
    if (offset == 0) object.segment_offset = extent.segment_offset;
    object.segments.push_back(std::make_shared<const Segment>(*extent.segment));
    offset += extent.length;
  }
  co_return object;
}

}  // namespace tidepool
