#include "meta/gc/self_contained_versions.h"

#include <utility>

#include "base/base64.h"
#include "format/blob_name.h"
#include "format/manifest_walk.h"
#include "meta/versions/version_service.h"

namespace tidepool {

Task<bool> SelfContainedVersions::IsSelfContained(const std::string& dataset,
                                                  const VersionRecord& version) {
  const std::string content_id = GetContentId(version);
  const std::map<uint64_t, Answer>& answers = answers_[dataset];
  if (const auto known = answers.find(version.number); known != answers.end()) {
    const Answer& answer = known->second;
    if (answer.attempt == version.attempt && answer.content_id == content_id)
      co_return answer.is_self_contained;
  }
  bool has_other_attempt = false;
  const PageLoader loader = context_.MakeBoundedPageLoader();
  const auto load_page = [&](PageReference reference) -> Task<Result<ManifestPagePtr>> {
    if (has_other_attempt) co_return MakeError(ErrorCode::kCancelled, "the answer is known");
    co_return co_await loader(std::move(reference));
  };
  const auto visit_blob = [&](const std::string& name, uint64_t /*min_size*/) {
    has_other_attempt |= GetBlobAttempt(name) != version.attempt;
  };
  ManifestWalker walker(load_page, visit_blob, ManifestWalker::kVersionConcurrency);
  const Status status = co_await walker.Walk(DecodeBase64(version.manifest_root_base64));
  if (!status && !has_other_attempt) co_return false;
  answers_[dataset][version.number] = {version.attempt, content_id, !has_other_attempt};
  co_return !has_other_attempt;
}

void SelfContainedVersions::ForgetCollectedVersions(const DatasetState& state) {
  std::erase_if(answers_[state.name], [&](const auto& entry) {
    const VersionRecord* version = state.FindVersion(entry.first);
    return version == nullptr || version->IsTombstone();
  });
}

}  // namespace tidepool
