#pragma once

#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/unique_ptr.h>
#include <nanobind/stl/vector.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "bindings.h"
#include "tidepool/version.h"

namespace tidepool {

// Bytes that need not be valid UTF-8, such as a key. Python sees a str with surrogate escapes, as
// for file names, and may pass str or bytes.
struct ByteString {
  std::string bytes;
};

// Both raise InvalidArgumentError for a negative value. `name` is that of the parameter.
std::chrono::nanoseconds ConvertSeconds(double seconds, std::string_view name);
ReadOptions MakeReadOptions(std::optional<double> timeout);

// Keeps a C-contiguous Python buffer alive and unresized. Created and destroyed with the GIL.
class BufferView {
 public:
  // `flags` is PyBUF_SIMPLE or PyBUF_WRITABLE.
  BufferView(nb::handle exporter, int flags) {
    if (PyObject_GetBuffer(exporter.ptr(), &view_, flags) != 0) throw nb::python_error();
  }
  BufferView(const BufferView&) = delete;
  BufferView& operator=(const BufferView&) = delete;
  ~BufferView() { PyBuffer_Release(&view_); }

  [[nodiscard]] std::span<std::byte> GetBytes() const {
    return {static_cast<std::byte*>(view_.buf), static_cast<size_t>(view_.len)};
  }

 private:
  Py_buffer view_{};
};

}  // namespace tidepool

// NOLINTBEGIN(readability-identifier-naming): nanobind defines these names.
namespace nanobind::detail {

template <>
struct type_caster<tidepool::ByteString> {
  NB_TYPE_CASTER(tidepool::ByteString, const_name("str"))

  bool from_python(handle source, uint8_t /*flags*/, cleanup_list* /*cleanup*/) noexcept {
    const object encoded =
        PyBytes_Check(source.ptr())
            ? borrow(source)
            : steal(PyUnicode_AsEncodedString(source.ptr(), "utf-8", "surrogateescape"));
    if (!encoded.is_valid()) {
      PyErr_Clear();
      return false;
    }
    const auto content = borrow<bytes>(encoded);
    value.bytes.assign(content.c_str(), content.size());
    return true;
  }

  static handle from_cpp(const tidepool::ByteString& source, rv_policy /*policy*/,
                         cleanup_list* /*cleanup*/) noexcept {
    return PyUnicode_DecodeUTF8(source.bytes.data(), std::ssize(source.bytes), "surrogateescape");
  }
};

}  // namespace nanobind::detail
// NOLINTEND(readability-identifier-naming)
