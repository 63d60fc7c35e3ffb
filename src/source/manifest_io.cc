#include "source/manifest_io.h"

#include <functional>
#include <utility>

namespace tidepool {
namespace {

Task<Result<ManifestPagePtr>> LoadPage(SourceStore& source, Runtime* runtime,
                                       PageReference reference) {
  const Buffer bytes = Buffer::Allocate(reference.length);
  const BlobLocation blob{.key = reference.blob};
  const Status status = co_await source.Read(blob, reference.offset, bytes, {});
  if (!status) co_return std::unexpected(status.error());
  auto parse_page = [bytes, reference = std::move(reference)] {
    return ManifestPage::Parse(reference, bytes.span());
  };
  if (runtime == nullptr) co_return parse_page();
  co_return co_await runtime->RunBlocking(std::move(parse_page));
}

}  // namespace

PageLoader MakePageLoader(SourceStore& source, Runtime* runtime) {
  return std::bind_front(LoadPage, std::ref(source), runtime);
}

BlobSink MakeBlobSink(SourceStore& source) {
  return [&source](Blob blob) {
    return source.Put(std::move(blob.name), std::move(blob.buffers), {});
  };
}

}  // namespace tidepool
