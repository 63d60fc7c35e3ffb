#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <format>
#include <memory>

#include "batch_read.h"
#include "bindings.h"
#include "blocking_call.h"
#include "conversions.h"
#include "records.h"
#include "tidepool/version.h"

namespace tidepool {
namespace {

using nb::literals::operator""_a;

// A read of at most this length allocates its result without looking up the object's size.
constexpr uint64_t kMaxUncheckedLength = 1 << 20;
constexpr size_t kHugePageSize = 2 << 20;

uint64_t ConvertToUnsigned(int64_t value, std::string_view name) {
  if (value < 0) {
    RaiseError({.code = ErrorCode::kInvalidArgument,
                .message = std::format("{} must not be negative, got {}", name, value)});
  }
  return static_cast<uint64_t>(value);
}

uint64_t ConvertLength(std::optional<int64_t> length) {
  return length ? ConvertToUnsigned(*length, "length") : kToEnd;
}

void SubtractElapsedTime(ReadOptions& options, std::chrono::steady_clock::time_point start) {
  if (options.timeout) *options.timeout -= std::chrono::steady_clock::now() - start;
}

// Page faults on 4 KiB pages cost several times more than copying and verifying their content.
void RequestHugePages(std::span<std::byte> buffer) {
  void* start = buffer.data();
  size_t size = buffer.size();
  if (std::align(kHugePageSize, kHugePageSize, start, size) != nullptr) {
    madvise(start, size - (size % kHugePageSize), MADV_HUGEPAGE);
  }
}

uint64_t ClampToObject(uint64_t length, uint64_t offset, const ObjectInfo& object) {
  return std::min(length, object.size - std::min(offset, object.size));
}

// A bytes object that a read fills before Python code sees it.
class NewBytes {
 public:
  explicit NewBytes(size_t size)
      : object_(nb::steal(PyBytes_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(size)))) {
    if (!object_.is_valid()) throw nb::python_error();
    buffer_ = std::as_writable_bytes(std::span(PyBytes_AsString(object_.ptr()), size));
    RequestHugePages(buffer_);
  }

  [[nodiscard]] std::span<std::byte> buffer() const { return buffer_; }
  [[nodiscard]] nb::object GetPrefix(size_t byte_count) const {
    if (byte_count == buffer_.size()) return object_;
    return nb::bytes(buffer_.data(), byte_count);
  }

 private:
  nb::object object_;
  std::span<std::byte> buffer_;
};

// One read, with the Python object that it fills. Not thread-safe.
class ReadOperation {
 public:
  ReadOperation(Version version, ByteString key, int64_t offset, std::optional<double> timeout)
      : version_(std::move(version)),
        key_(std::move(key.bytes)),
        offset_(ConvertToUnsigned(offset, "offset")),
        options_(MakeReadOptions(timeout)) {}

  // The result is a new bytes object of at most `length` bytes.
  void SetDestination(std::optional<int64_t> length) {
    uint64_t size = ConvertLength(length);
    if (size > kMaxUncheckedLength) {
      const auto start = std::chrono::steady_clock::now();
      const ObjectInfo object = CallBlocking([&] { return version_.Stat(key_, options_); });
      SubtractElapsedTime(options_, start);
      size = ClampToObject(size, offset_, object);
    }
    destination_ = new_bytes_.emplace(size).buffer();
  }

  // The result is the number of bytes written to `buffer`.
  void SetDestination(nb::handle buffer) {
    destination_ = caller_buffer_.emplace(buffer, PyBUF_WRITABLE).GetBytes();
  }

  nb::object Run() {
    return MakeResult(
        CallBlocking([&] { return version_.ReadInto(key_, offset_, destination_, options_); }));
  }

  void Start() {
    const ScopedGilRelease release;
    pending_ = version_.ReadAsync(key_, offset_, destination_, options_);
  }

  nb::object Wait() {
    return MakeResult(CallBlocking([&] { return pending_.Wait(); }));
  }

  [[nodiscard]] bool IsDone() const { return pending_.IsDone(); }

  void Cancel() {
    const ScopedGilRelease release;
    pending_.Cancel();
  }

 private:
  [[nodiscard]] nb::object MakeResult(size_t byte_count) const {
    if (new_bytes_) return new_bytes_->GetPrefix(byte_count);
    return nb::int_(byte_count);
  }

  Version version_;
  std::string key_;
  uint64_t offset_;
  ReadOptions options_;
  std::optional<NewBytes> new_bytes_;
  std::optional<BufferView> caller_buffer_;
  std::span<std::byte> destination_;
  PendingRead pending_;  // Last, so that it is cancelled before the destination is released.
};

template <typename Destination>
nb::object RunRead(const Version& version, ByteString key, int64_t offset, Destination destination,
                   std::optional<double> timeout) {
  ReadOperation operation(version, std::move(key), offset, timeout);
  operation.SetDestination(destination);
  return operation.Run();
}

template <typename Destination>
std::unique_ptr<ReadOperation> StartRead(const Version& version, ByteString key, int64_t offset,
                                         Destination destination, std::optional<double> timeout) {
  auto operation = std::make_unique<ReadOperation>(version, std::move(key), offset, timeout);
  operation->SetDestination(destination);
  operation->Start();
  return operation;
}

// Key, offset and length.
using RangeTuple = std::tuple<ByteString, int64_t, std::optional<int64_t>>;

nb::list ReadRanges(const Version& version, const std::vector<RangeTuple>& ranges,
                    std::optional<double> timeout) {
  ReadOptions options = MakeReadOptions(timeout);
  std::vector<std::string_view> long_range_keys;
  for (const auto& [key, offset, length] : ranges) {
    if (ConvertLength(length) > kMaxUncheckedLength) long_range_keys.push_back(key.bytes);
  }
  std::vector<ObjectInfo> objects;
  if (!long_range_keys.empty()) {
    const auto start = std::chrono::steady_clock::now();
    objects = CallBlocking([&] { return StatMany(version, long_range_keys, options); });
    SubtractElapsedTime(options, start);
  }

  std::vector<NewBytes> outputs;
  std::vector<ReadRequest> requests;
  outputs.reserve(ranges.size());
  requests.reserve(ranges.size());
  auto object = objects.begin();
  for (const auto& [key, signed_offset, length] : ranges) {
    const uint64_t offset = ConvertToUnsigned(signed_offset, "offset");
    uint64_t size = ConvertLength(length);
    if (size > kMaxUncheckedLength) size = ClampToObject(size, offset, *object++);
    requests.push_back(
        {.key = key.bytes, .offset = offset, .buffer = outputs.emplace_back(size).buffer()});
  }
  const std::vector<size_t> lengths =
      CallBlocking([&] { return ReadMany(version, requests, options); });
  nb::list results;
  for (size_t index = 0; index < outputs.size(); ++index) {
    results.append(outputs[index].GetPrefix(lengths[index]));
  }
  return results;
}

// Key, offset, length and the seconds until the range is needed.
using PrefetchTuple = std::tuple<ByteString, int64_t, std::optional<int64_t>, double>;

void PrefetchRanges(const Version& version, const std::vector<PrefetchTuple>& tuples,
                    bool to_this_host) {
  std::vector<PrefetchRange> ranges;
  ranges.reserve(tuples.size());
  for (const auto& [key, offset, length, needed_in] : tuples) {
    ranges.push_back({.key = key.bytes,
                      .offset = ConvertToUnsigned(offset, "offset"),
                      .length = ConvertLength(length),
                      .needed_in = ConvertSeconds(needed_in, "needed_in"),
                      .to_this_host = to_this_host});
  }
  CallBlocking([&] {
    version.Prefetch(std::move(ranges));
    return Status();
  });
}

nb::tuple ConvertObjectInfo(ObjectInfo object) {
  return nb::make_tuple(ByteString{std::move(object.key)}, object.size, object.checksum);
}

nb::tuple StatObject(const Version& version, const ByteString& key) {
  return ConvertObjectInfo(CallBlocking([&] { return version.Stat(key.bytes); }));
}

nb::tuple ListOnePage(const Version& version, const ByteString& prefix,
                      const ByteString& start_after, const ByteString& delimiter, size_t limit) {
  ListPage page = CallBlocking([&] {
    return version.List({.prefix = prefix.bytes,
                         .start_after = start_after.bytes,
                         .delimiter = delimiter.bytes,
                         .limit = limit});
  });
  nb::list objects;
  for (ObjectInfo& object : page.objects) objects.append(ConvertObjectInfo(std::move(object)));
  nb::list prefixes;
  for (std::string& common : page.common_prefixes) prefixes.append(ByteString{std::move(common)});
  return nb::make_tuple(objects, prefixes, ByteString{page.next_start_after.value_or("")});
}

uint64_t CountCachedBytes(const Version& version, const ByteString& prefix) {
  return CallBlocking([&] { return version.CountCachedBytes(prefix.bytes); });
}

void WarmObjects(const Version& version, const ByteString& prefix) {
  CallBlocking([&] { return version.Warm(prefix.bytes); });
}

nb::tuple DiffOnePage(const Version& version, const Version& new_version, const ByteString& prefix,
                      const ByteString& start_after) {
  const DiffPage page = CallBlocking([&] {
    return version.Diff(new_version, {.prefix = prefix.bytes, .start_after = start_after.bytes});
  });
  return nb::make_tuple(ConvertRecords(page.changes),
                        ByteString{page.next_start_after.value_or("")});
}

}  // namespace

void BindVersion(nb::module_& module) {
  nb::class_<ReadOperation>(module, "PendingRead", nb::is_generic())
      .def("wait", &ReadOperation::Wait)
      .def("is_done", &ReadOperation::IsDone)
      .def("cancel", &ReadOperation::Cancel);

  using Length = std::optional<int64_t>;
  nb::class_<Version>(module, "Version")
      .def("get_info", [](const Version& version) { return ConvertRecord(version.GetInfo()); })
      .def("get_handle", &Version::GetHandle)
      .def("stat", StatObject)
      .def("list_page", ListOnePage)
      .def("diff_page", DiffOnePage)
      .def("read", RunRead<Length>, "key"_a, "offset"_a, "length"_a.none(), "timeout"_a.none())
      .def("read_into", RunRead<nb::handle>, "key"_a, "offset"_a, "buffer"_a, "timeout"_a.none())
      .def("read_many", ReadRanges, "ranges"_a, "timeout"_a.none())
      .def("start_read", StartRead<Length>, "key"_a, "offset"_a, "length"_a.none(),
           "timeout"_a.none(), nb::keep_alive<0, 1>())
      .def("start_read_into", StartRead<nb::handle>, "key"_a, "offset"_a, "buffer"_a,
           "timeout"_a.none(), nb::keep_alive<0, 1>())
      .def("prefetch", PrefetchRanges, "ranges"_a, "to_this_host"_a = true)
      .def("get_node_name",
           [](const Version& version) {
             return CallBlocking([&] { return version.GetNodeName(); });
           })
      .def("declare_reader_group",
           [](const Version& version, std::vector<std::string> node_names) {
             CallBlocking([&] { return version.DeclareReaderGroup(std::move(node_names)); });
           })
      .def("count_cached_bytes", CountCachedBytes)
      .def("warm", WarmObjects)
      .def("close", [](Version& version) { CallBlocking([&] { return version.Close(); }); });
  const nb::class_<OwnedVersion, Version> owned_version(module, "OwnedVersion");
}

}  // namespace tidepool
