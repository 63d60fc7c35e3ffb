#include "source/manifest_io.h"

#include <functional>
#include <utility>

namespace tidepool {
namespace {

Task<Result<ManifestPagePtr>> LoadPage(SourceStore& source, PageReference reference) {
  const Buffer bytes = Buffer::Allocate(reference.length);
  const BlobLocation blob{.key = reference.blob};
  const Status status = co_await source.Read(blob, reference.offset, bytes, {});
  co_return status.and_then([&] { return ManifestPage::Parse(reference, bytes.span()); });
}

}  // namespace

PageLoader MakePageLoader(SourceStore& source) {
  return std::bind_front(LoadPage, std::ref(source));
}

BlobSink MakeBlobSink(SourceStore& source) {
  return [&source](std::string name, Buffer bytes, ChunkKind /*kind*/) {
    return source.Put(std::move(name), {std::move(bytes)}, {});
  };
}

}  // namespace tidepool
