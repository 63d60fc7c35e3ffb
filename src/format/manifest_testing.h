// Helpers for tests that build and read manifests.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "format/manifest_merge.h"
#include "format/object_builder.h"
#include "format/test_content.h"
#include "sim/simulator.h"

namespace tidepool {

// Adds an object of any size, without backpressure.
inline void AddTestObject(Simulator& simulator, Runtime& runtime, FragmentWriter& writer,
                          const std::string& key, std::string_view content) {
  if (content.size() <= kMaxPackedObjectSize) {
    writer.AddPackedObject(key, AsBytes(content));
    return;
  }
  ObjectBuilder object(runtime, writer, key, []() -> Task<Status> { co_return {}; });
  simulator.Run(object.Append(AsBytes(content))).value();
  writer.AddStoredObject(simulator.Run(object.Finish()).value());
}

// Blobs in memory, each access to which takes one simulated round trip.
struct MemoryBlobStore {
  static constexpr Duration kRoundTrip = 10ms;
  static constexpr size_t kCompactWriterCount = 400;
  // An absent value stands for a removal.
  using Changes = std::vector<std::pair<std::string, std::optional<std::string>>>;

  Task<Status> StoreBlob(Blob blob) {
    co_await simulator.clock().Sleep(kRoundTrip);
    if (is_refusing_writes) co_return MakeError(ErrorCode::kOverloaded, "the queue is full");
    std::string content;
    for (const Buffer& buffer : blob.buffers) content += AsString(buffer.span());
    blobs.emplace(std::move(blob.name), std::move(content));
    co_return {};
  }

  Task<Status> ReadChunk(ChunkPtr chunk, MutableByteView output) {
    ++read_count;
    co_await simulator.clock().Sleep(kRoundTrip);
    std::ranges::copy(AsBytes(blobs.at(chunk->blob.key)).subspan(chunk->offset, chunk->length),
                      output.begin());
    co_return chunk->VerifyBlocks(chunk->all_blocks(), output);
  }

  Task<Result<ManifestPagePtr>> LoadPage(PageReference reference) {
    const Buffer bytes = Buffer::Allocate(reference.length);
    const Status status = co_await ReadChunk(reference.ToChunk({}).value(), bytes.span());
    co_return status.and_then([&] { return ManifestPage::Parse(reference, bytes.span()); });
  }

  ManifestRoot WriteFragment(const Changes& changes, size_t max_run_size = SIZE_MAX) {
    FragmentWriter writer(uploader, max_run_size);
    for (const auto& [key, content] : changes) {
      if (content) {
        AddTestObject(simulator, process, writer, key, *content);
      } else {
        writer.AddStoredObject({.key = key, .is_removal = true});
      }
    }
    return simulator.Run(writer.Finish(loader)).value();
  }

  // Returns a version with enough interleaved writers and keys to have compact leaves. The keys are
  // the numbers in [100000, 228000), and each object's content is its key.
  ManifestRoot WriteCompactManifest() {
    std::vector<WriterFragment> fragments(kCompactWriterCount);
    for (size_t writer = 0; writer < fragments.size(); ++writer) {
      Changes changes;
      for (size_t number = 100'000 + writer; number < 228'000; number += fragments.size()) {
        changes.emplace_back(std::to_string(number), std::to_string(number));
      }
      fragments[writer].root = WriteFragment(changes);
    }
    return Merge(fragments).value().root;
  }

  Result<MergedManifest> Merge(std::vector<WriterFragment> fragments,
                               std::optional<ManifestRoot> base = std::nullopt) {
    return simulator.Run(
        MergeFragments(process, loader, uploader, std::move(fragments), std::move(base)));
  }

  Simulator simulator;
  SimProcess& process = simulator.AddMachine("host").AddProcess();
  std::map<std::string, std::string> blobs;
  size_t read_count = 0;
  bool is_refusing_writes = false;
  PageLoader loader = std::bind_front(&MemoryBlobStore::LoadPage, this);
  BlobUploader uploader{std::bind_front(&MemoryBlobStore::StoreBlob, this), "blob-"};
};

}  // namespace tidepool
