// Sample indexes, and lists of ranges that are read and announced without a Python object for each.
#include <nanobind/ndarray.h>

#include <cstring>
#include <format>
#include <ranges>

#include "batch_read.h"
#include "bindings.h"
#include "blocking_call.h"
#include "client/api/version_samples.h"
#include "conversions.h"

namespace tidepool {
namespace {

using nb::literals::operator""_a;
using IndexArray = nb::ndarray<const uint64_t, nb::ndim<1>, nb::c_contig, nb::device::cpu>;
using LayoutTuple = std::tuple<SampleLayout::Kind, uint64_t, uint64_t, uint64_t, uint64_t>;
using IndexState = std::tuple<LayoutTuple, uint64_t, nb::bytes>;

struct RangeList {
  std::vector<SampleRange> ranges;
};

SampleLayout ConvertLayout(const LayoutTuple& values) {
  const auto layout = std::make_from_tuple<SampleLayout>(values);
  if (layout.window_size == 0 || layout.stride == 0 ||
      std::max({layout.header_size, layout.window_size, layout.stride}) > INT64_MAX) {
    RaiseError({.code = ErrorCode::kInvalidArgument,
                .message = "the sizes of a window and a stride must be from 1 to 2^63 - 1 bytes"});
  }
  return layout;
}

std::vector<SampleLayout> ConvertLayouts(const std::vector<LayoutTuple>& layouts) {
  return {std::from_range, std::views::transform(layouts, ConvertLayout)};
}

IndexState GetIndexState(const SampleIndex& index) {
  const auto [kind, header_size, window_size, stride, element_size] = index.layout;
  return {{kind, header_size, window_size, stride, element_size},
          index.sample_count,
          nb::bytes(index.runs.data(), index.runs.size() * sizeof(SampleRun))};
}

void SetIndexState(SampleIndex& index, const IndexState& state) {
  const auto& [layout, sample_count, bytes] = state;
  std::vector<SampleRun> runs(bytes.size() / sizeof(SampleRun));
  if (!runs.empty()) std::memcpy(runs.data(), bytes.data(), runs.size() * sizeof(SampleRun));
  new (&index) SampleIndex{ConvertLayout(layout), sample_count, std::move(runs)};
}

nb::tuple IndexPrefixOfVersion(const Version& version, const ByteString& prefix,
                               const std::vector<LayoutTuple>& tuples) {
  const std::vector<SampleLayout> layouts = ConvertLayouts(tuples);
  IndexedSelection selection =
      CallBlocking([&] { return IndexVersionPrefix(version, prefix.bytes, layouts); });
  nb::list example_keys;
  for (std::string& key : selection.example_keys) example_keys.append(ByteString{std::move(key)});
  return nb::make_tuple(std::move(selection.indexes), selection.totals.object_count,
                        selection.totals.content_hash, example_keys, selection.totals.byte_count);
}

std::vector<SampleIndex> IndexKeysOfVersion(const Version& version,
                                            const std::vector<ByteString>& keys,
                                            const std::vector<LayoutTuple>& tuples) {
  const std::vector<SampleLayout> layouts = ConvertLayouts(tuples);
  const auto index_keys = [&] {
    return IndexVersionKeys(
        version, {std::from_range, std::views::transform(keys, &ByteString::bytes)}, layouts);
  };
  return CallBlocking(index_keys).indexes;
}

RangeList LocateSpans(const SampleIndex& index, const Version& version, const IndexArray& begins,
                      const std::optional<IndexArray>& ends, std::optional<double> timeout) {
  if (ends && ends->size() != begins.size())
    throw nb::value_error("begins and ends must have equal sizes");
  std::vector<SampleSpan> spans(begins.size());
  for (size_t row = 0; row < spans.size(); ++row)
    spans[row] = {.begin = begins(row), .end = ends ? (*ends)(row) : begins(row) + 1};
  const ReadOptions options = MakeReadOptions(timeout);
  return {CallBlocking([&] { return LocateSamples(version, index, spans, options); })};
}

nb::tuple GetRange(const RangeList& list, size_t index) {
  if (index >= list.ranges.size()) throw nb::index_error("index is beyond the last range");
  const auto& [key, offset, length] = list.ranges[index];
  return nb::make_tuple(ByteString{key}, offset, length);
}

void CreateRangeList(RangeList& list,
                     std::vector<std::tuple<ByteString, uint64_t, uint64_t>> ranges) {
  new (&list) RangeList();
  for (auto& [key, offset, length] : ranges)
    list.ranges.emplace_back(std::move(key.bytes), offset, length);
}

// Returns a part of the range in each of `rows`. `offsets` are relative to that range.
RangeList SelectSubranges(const RangeList& list, const IndexArray& rows, const IndexArray& offsets,
                          const IndexArray& lengths) {
  if (offsets.size() != rows.size() || lengths.size() != rows.size())
    throw nb::value_error("rows, offsets and lengths must have equal sizes");
  RangeList selected;
  selected.ranges.reserve(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto& [key, offset, length] = list.ranges.at(rows(index));
    if (offsets(index) > length || lengths(index) > length - offsets(index)) {
      RaiseError({.code = ErrorCode::kMalformedData,
                  .message = std::format("the index refers to {} bytes at offset {} of {:?}, which "
                                         "has {}",
                                         lengths(index), offsets(index), key, length)});
    }
    selected.ranges.emplace_back(key, offset + offsets(index), lengths(index));
  }
  return selected;
}

void ReadRangeList(const RangeList& list, const Version& version, nb::handle buffer,
                   std::optional<double> timeout) {
  const ReadOptions options = MakeReadOptions(timeout);
  const BufferView view(buffer, PyBUF_WRITABLE);
  std::span<std::byte> output = view.GetBytes();
  std::vector<ReadRequest> requests;
  requests.reserve(list.ranges.size());
  for (const auto& [key, offset, length] : list.ranges) {
    if (length > output.size()) throw nb::value_error("buffer is smaller than the ranges");
    requests.push_back({.key = key, .offset = offset, .buffer = output.first(length)});
    output = output.subspan(length);
  }
  CallBlocking([&] { return ReadMany(version, requests, options); });
}

void PrefetchRangeList(const RangeList& list, const Version& version, double seconds,
                       bool to_this_host) {
  const std::chrono::nanoseconds needed_in = ConvertSeconds(seconds, "needed_in");
  CallBlocking([&] {
    std::vector<PrefetchRange> ranges;
    ranges.reserve(list.ranges.size());
    for (const auto& [key, offset, length] : list.ranges)
      ranges.emplace_back(key, offset, length, needed_in, to_this_host);
    version.Prefetch(std::move(ranges));
    return Status();
  });
}

}  // namespace

void BindSamples(nb::module_& module) {
  using Kind = SampleLayout::Kind;
  nb::enum_<Kind>(module, "SampleKind")
      .value("WINDOWS", Kind::kWindows)
      .value("ALL_OBJECTS", Kind::kAllObjects)
      .value("SHORT_OBJECTS", Kind::kShortObjects)
      .value("INVALID_OBJECTS", Kind::kInvalidObjects);
  nb::class_<RangeList>(module, "RangeList")
      .def("__init__", CreateRangeList)
      .def("__len__", [](const RangeList& list) { return list.ranges.size(); })
      .def("__getitem__", GetRange)
      .def("select_subranges", SelectSubranges)
      .def("read_into", ReadRangeList, "version"_a, "buffer"_a, "timeout"_a = nb::none())
      .def("prefetch", PrefetchRangeList);
  nb::class_<SampleIndex>(module, "SampleIndex")
      .def_ro("sample_count", &SampleIndex::sample_count)
      .def("locate_spans", LocateSpans, "version"_a, "begins"_a, "ends"_a.none(),
           "timeout"_a.none())
      .def("__getstate__", GetIndexState)
      .def("__setstate__", SetIndexState);
  module.attr("INDEX_KEY_PREFIX") = kIndexKeyPrefix;
  module.def("index_prefix", IndexPrefixOfVersion);
  module.def("index_keys", IndexKeysOfVersion);
  module.def("get_key_extension", [](const ByteString& key) {
    return ByteString{std::string(GetKeyExtension(key.bytes))};
  });
}

}  // namespace tidepool
