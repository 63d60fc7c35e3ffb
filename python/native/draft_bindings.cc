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

void AppendData(ObjectWriter& writer, nb::handle data) {
  const BufferView view(data, PyBUF_SIMPLE);
  CallBlocking([&] { return writer.Append(view.GetBytes()); });
}

void WriteObject(Draft& draft, const ByteString& key, nb::handle data) {
  const BufferView view(data, PyBUF_SIMPLE);
  CallBlocking([&] { return draft.Write(key.bytes, view.GetBytes()); });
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

}  // namespace

void BindDraft(nb::module_& module) {
  nb::class_<ObjectWriter>(module, "ObjectWriter")
      .def("append", AppendData)
      .def("close", [](ObjectWriter& writer) { CallBlocking([&] { return writer.Close(); }); });

  nb::class_<Draft>(module, "Draft")
      .def("get_name", &Draft::GetName)
      .def("get_handle", &Draft::GetHandle)
      .def("write", WriteObject)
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
