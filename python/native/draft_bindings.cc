#include <isa-l/crc.h>

#include <deque>
#include <ranges>

#include "bindings.h"
#include "blocking_call.h"
#include "conversions.h"
#include "records.h"
#include "tidepool/draft.h"

namespace tidepool {
namespace {

// Longer than a failover between metadata nodes. A source outage delays an exception by this long.
constexpr std::chrono::seconds kCleanupTimeout{5};
constexpr size_t kMinGilReleaseSize = size_t{4} << 20;

void AppendData(ObjectWriter& writer, nb::handle data) {
  const BufferView view(data, PyBUF_SIMPLE);
  CallBlocking([&] { return writer.Append(view.GetBytes()); });
}

void WriteObject(Draft& draft, const ByteString& key, nb::handle data) {
  const BufferView view(data, PyBUF_SIMPLE);
  CallBlocking([&] { return draft.Write(key.bytes, view.GetBytes()); });
}

// Returns the bytes of `buffers`, which stay valid as long as `views`.
std::vector<std::span<const std::byte>> ViewBuffers(const nb::list& buffers,
                                                    std::deque<BufferView>& views) {
  std::vector<std::span<const std::byte>> parts;
  for (const nb::handle buffer : buffers)
    parts.emplace_back(views.emplace_back(buffer, PyBUF_SIMPLE).GetBytes());
  return parts;
}

void AppendParts(ObjectWriter& writer, const nb::list& buffers) {
  std::deque<BufferView> views;
  const auto parts = ViewBuffers(buffers, views);
  CallBlocking([&] { return writer.AppendParts(parts); });
}

void WriteManyObjects(Draft& draft, const std::vector<std::tuple<ByteString, nb::list>>& contents) {
  std::deque<BufferView> views;
  std::vector<ObjectParts> objects;
  objects.reserve(contents.size());
  for (const auto& [key, buffers] : contents)
    objects.push_back({key.bytes, ViewBuffers(buffers, views)});
  CallBlocking([&] { return draft.WriteMany(objects); });
}

ObjectWriter CreateObject(Draft& draft, const ByteString& key) {
  return CallBlocking([&] { return draft.CreateObject(key.bytes); });
}

void WriteFile(Draft& draft, const ByteString& key, const std::filesystem::path& path) {
  CallBlocking([&] { return draft.WriteFile(key.bytes, path); });
}

void WriteDirectory(Draft& draft, const std::filesystem::path& directory,
                    const ByteString& prefix) {
  CallBlocking([&] { return draft.WriteDirectory(directory, prefix.bytes); });
}

void RemoveObject(Draft& draft, const ByteString& key) {
  CallBlocking([&] { return draft.Remove(key.bytes); });
}

void MirrorDirectory(Draft& draft, const std::filesystem::path& directory,
                     const ByteString& prefix) {
  CallBlocking([&] { return draft.MirrorDirectory(directory, prefix.bytes); });
}

// Each tuple is a source key and a target key.
void CopyObjects(Draft& draft, const std::vector<std::tuple<ByteString, ByteString>>& keys) {
  std::vector<ObjectCopy> copies;
  copies.reserve(keys.size());
  for (const auto& [source, target] : keys) copies.push_back({source.bytes, target.bytes});
  CallBlocking([&] { return draft.Copy(copies); });
}

void ExpectUnchanged(Draft& draft, const std::vector<ByteString>& keys,
                     const std::vector<ByteString>& prefixes) {
  const auto get_bytes = std::views::transform(&ByteString::bytes) | std::ranges::to<std::vector>();
  CallBlocking([&] { return draft.ExpectUnchanged(keys | get_bytes, prefixes | get_bytes); });
}

OwnedVersion PreviewDraft(Draft& draft) {
  return OwnedVersion(CallBlocking([&] { return draft.Preview(); }));
}

nb::object CommitDraft(Draft& draft, const std::vector<std::string>& writers, bool should_rebase,
                       bool allows_overwrite, std::optional<bool> is_partial) {
  const CommitOptions options{.should_rebase = should_rebase,
                              .allows_overwrite = allows_overwrite,
                              .is_partial = is_partial};
  return ConvertRecord(CallBlocking([&] { return draft.Commit(writers, options); }));
}

// As zlib.crc32, at the rate of memory.
uint32_t ComputeCrc32(nb::handle data) {
  const BufferView view(data, PyBUF_SIMPLE);
  const std::span<const std::byte> bytes = view.GetBytes();
  // Another thread can keep the GIL for 5 ms, which is longer than a small buffer takes.
  std::optional<ScopedGilRelease> release;
  if (bytes.size() >= kMinGilReleaseSize) release.emplace();
  return crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace

void BindDraft(nb::module_& module) {
  module.def("compute_crc32", ComputeCrc32);

  nb::class_<ObjectWriter>(module, "ObjectWriter")
      .def("append", AppendData)
      .def("append_parts", AppendParts)
      .def("close", [](ObjectWriter& writer) { CallBlocking([&] { return writer.Close(); }); });

  nb::class_<Draft>(module, "Draft")
      .def("get_name", &Draft::GetName)
      .def("get_handle", &Draft::GetHandle)
      .def("write", WriteObject)
      .def("write_many", WriteManyObjects)
      .def("create_object", CreateObject)
      .def("write_file", WriteFile)
      .def("write_directory", WriteDirectory)
      .def("remove", RemoveObject)
      .def("mirror_directory", MirrorDirectory)
      .def("copy", CopyObjects)
      .def("expect_unchanged", ExpectUnchanged)
      .def("preview", PreviewDraft)
      .def("finish", [](Draft& draft) { CallBlocking([&] { return draft.Finish(); }); })
      .def("commit", CommitDraft, nb::arg(), nb::arg(), nb::arg(), nb::arg().none())
      .def("abort", [](Draft& draft) { CallBlocking([&] { return draft.Abort(); }); })
      .def("abort_after_failure",
           [](Draft& draft) { CallBlocking([&] { return draft.Abort(kCleanupTimeout); }); });
}

}  // namespace tidepool
