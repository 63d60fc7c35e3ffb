#include "format/page_compression.h"

#include <zstd.h>

#include <new>
#include <vector>

#include "base/serialization.h"
#include "format/manifest_encoding.h"

namespace tidepool {

constexpr int kCompressionLevel = 1;

Buffer CompressPage(ByteView page) {
  std::vector<uint8_t> frame(ZSTD_compressBound(page.size()));
  const size_t size =
      ZSTD_compress(frame.data(), frame.size(), page.data(), page.size(), kCompressionLevel);
  // The output cannot exceed its bound, so only an allocation can fail.
  if (ZSTD_isError(size) != 0) throw std::bad_alloc();
  flatbuffers::FlatBufferBuilder builder;
  const auto encoded_frame = builder.CreateVector(frame.data(), size);
  wire::ManifestPageBuilder table(builder);
  table.add_format_version(kCompactManifestFormatVersion);
  table.add_compressed_page(encoded_frame);
  builder.Finish(table.Finish());
  return ReleaseBuffer(builder);
}

Result<Buffer> DecompressPage(ByteView frame) {
  // The values for an invalid header and for an unknown size also exceed kMaxPageSize.
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > 0 && size <= kMaxPageSize) {
    Buffer page = Buffer::Allocate(size);
    if (ZSTD_decompress(page.data(), size, frame.data(), frame.size()) == size) return page;
  }
  return MakeMalformedPageError("invalid Zstandard frame");
}

}  // namespace tidepool
