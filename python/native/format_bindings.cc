// The loops of the dataset formats: scanning tar shards, and packing documents.
#include <nanobind/ndarray.h>

#include <algorithm>
#include <numeric>

#include "bindings.h"
#include "blocking_call.h"
#include "client/formats/document_packing.h"
#include "client/formats/tar_scanner.h"
#include "conversions.h"

namespace tidepool {
namespace {

using nb::literals::operator""_a;
template <ssize_t ColumnCount>
using Table =
    nb::ndarray<const uint64_t, nb::shape<-1, ColumnCount>, nb::c_contig, nb::device::cpu>;
using RecordArray = nb::ndarray<const uint8_t, nb::ndim<1>, nb::c_contig, nb::device::cpu>;

template <typename Element>
nb::bytes ConvertToBytes(const std::vector<Element>& elements) {
  return nb::bytes(elements.data(), elements.size() * sizeof(Element));
}

// Returns the offset and the size of each sample that is now complete. Empty `data` ends the scan.
nb::bytes ScanTarBytes(TarScanner& scanner, nb::handle data) {
  const BufferView view(data, PyBUF_SIMPLE);
  return ConvertToBytes(CallBlocking([&] {
    const bool is_final = view.GetBytes().empty();
    return (is_final ? scanner.VerifyEnd() : scanner.ScanBytes(view.GetBytes())).transform([&] {
      std::vector<uint64_t> values;
      for (const TarSample& sample : scanner.TakeSamples(is_final))
        values.insert(values.end(), {sample.offset, sample.size});
      return values;
    });
  }));
}

// Returns the key of the one sample in `data`, and the suffix and the content of each member.
nb::tuple ParseTarSample(nb::handle data) {
  const BufferView view(data, PyBUF_SIMPLE);
  const std::span<const std::byte> bytes = view.GetBytes();
  TarScanner scanner;
  GetValueOrRaise(scanner.ScanBytes(bytes));
  const std::vector<TarSample> samples = scanner.TakeSamples(true);
  if (samples.size() != 1 || samples.front().offset + samples.front().size != bytes.size())
    RaiseError({.code = ErrorCode::kMalformedData, .message = "the range is not one tar sample"});
  nb::list members;
  for (const auto& [suffix, offset, size] : samples.front().members)
    members.append(nb::make_tuple(ByteString{suffix}, nb::bytes(bytes.data() + offset, size)));
  return nb::make_tuple(ByteString{samples.front().key}, members);
}

// A row of `cells` is its begin and end, the stream offset of its first record, and the range of
// its `records`. A row of `spans` is its cell's row, its begin and its end.
// Returns the pieces of all spans, and the piece count of each.
nb::tuple PackDocuments(const RecordArray& record_bytes, const Table<5>& cells,
                        const Table<3>& spans, std::optional<uint64_t> seed) {
  const std::span records(reinterpret_cast<const IndexRecord*>(record_bytes.data()),
                          record_bytes.size() / sizeof(IndexRecord));
  std::vector<IndexRecord> pieces;
  std::vector<uint64_t> counts;
  CallBlocking([&]() -> Status {
    PackedCell cell;
    for (size_t index = 0; index < spans.shape(0); ++index) {
      const uint64_t row = spans(index, 0);
      if (row >= cells.shape(0) || cells(row, 3) > cells(row, 4) || cells(row, 4) > records.size())
        return MakeError(ErrorCode::kOutOfRange, "span {} has no cell with records", index);
      Status status;
      if (index == 0 || row != spans(index - 1, 0)) {
        status = cell.SetDocuments(records.first(cells(row, 4)).subspan(cells(row, 3)),
                                   cells(row, 2), {cells(row, 0), cells(row, 1)}, seed);
      }
      const size_t previous_count = pieces.size();
      if (status) status = cell.AppendPieces({spans(index, 1), spans(index, 2)}, pieces);
      if (!status) return status;
      counts.push_back(pieces.size() - previous_count);
    }
    return {};
  });
  return nb::make_tuple(ConvertToBytes(pieces), ConvertToBytes(counts));
}

// Fills `output` with the ranges [0, length) of all `lengths`.
void FillPositions(const nb::ndarray<const uint32_t, nb::ndim<1>, nb::c_contig>& lengths,
                   const nb::ndarray<int64_t, nb::ndim<1>, nb::c_contig>& output) {
  std::span positions(output.data(), output.size());
  for (const uint32_t length : std::span(lengths.data(), lengths.size())) {
    if (length > positions.size()) throw nb::value_error("output is smaller than the lengths");
    std::ranges::iota(positions.first(length), 0);
    positions = positions.subspan(length);
  }
}

}  // namespace

void BindFormats(nb::module_& module) {
  nb::class_<TarScanner>(module, "TarScanner").def(nb::init()).def("scan_bytes", ScanTarBytes);
  module.def("parse_tar_sample", ParseTarSample);
  module.def("pack_documents", PackDocuments, "records"_a, "cells"_a, "spans"_a, "seed"_a.none());
  module.def("fill_positions", FillPositions, "lengths"_a, "output"_a.noconvert());
}

}  // namespace tidepool
