#include <nanobind/ndarray.h>

#include <chrono>

#include "bindings.h"
#include "blocking_call.h"
#include "conversions.h"
#include "tidepool/snapshot.h"

namespace tidepool {
namespace {

// Holds a handle whose destruction can wait for the I/O thread, and so runs without the GIL.
template <typename Handle>
class Owned {
 public:
  explicit Owned(Handle handle) : handle_(std::move(handle)) {}
  Owned(Owned&&) = default;
  ~Owned() {
    const ScopedGilRelease release;
    const Handle last_copy(std::move(handle_));
  }

  Handle* operator->() { return &handle_; }

 private:
  Handle handle_;
};

template <typename Handle>
std::optional<Owned<Handle>> MakeOwned(std::optional<Handle> handle) {
  if (!handle) return std::nullopt;
  return Owned(*std::move(handle));
}

std::optional<std::chrono::nanoseconds> ConvertTimeout(std::optional<double> seconds) {
  constexpr double kMaxSeconds = 1e9;
  return seconds.transform([&](double value) {
    return std::chrono::duration_cast<std::chrono::nanoseconds>(
        std::chrono::duration<double>(value > 0 ? std::min(value, kMaxSeconds) : 0));
  });
}

nb::tuple ConvertStatus(const SnapshotJobStatus& status) {
  return nb::make_tuple(status.snapshot_step, status.durable_step, status.durable_version,
                        status.skipped_count, ByteString{status.skip_reason});
}

Owned<SnapshotJob> JoinJob(const Client& client, const std::string& dataset, uint32_t rank,
                           uint32_t rank_count, const std::string& attempt_token,
                           uint32_t copy_count, std::optional<uint64_t> version,
                           bool should_restore) {
  const SnapshotJobOptions options{.rank = rank,
                                   .rank_count = rank_count,
                                   .attempt_token = attempt_token,
                                   .copy_count = copy_count,
                                   .version = version,
                                   .should_restore = should_restore};
  return Owned(CallBlocking([&] { return SnapshotJob::Join(client, dataset, options); }));
}

std::optional<Owned<StagedSave>> BeginSave(
    Owned<SnapshotJob>& job, uint64_t step,
    const std::vector<std::tuple<ByteString, uint64_t>>& sizes, const std::string& name,
    bool is_durable) {
  std::vector<ObjectSize> objects;
  objects.reserve(sizes.size());
  for (const auto& [key, size] : sizes) objects.push_back({key.bytes, size});
  const SaveOptions options{.step = step, .name = name, .is_durable = is_durable};
  return MakeOwned(CallBlocking([&] { return job->BeginSave(options, std::move(objects)); }));
}

// Returns a memoryview that keeps the mapping alive, and the mapping's address.
nb::tuple GetMemory(Owned<StagedSave>& save) {
  using Mapping = std::shared_ptr<std::span<std::byte>>;
  auto* mapping = new Mapping(save->GetMemory());
  const nb::capsule owner(mapping, [](void* held) noexcept { delete static_cast<Mapping*>(held); });
  const std::span<std::byte> bytes = **mapping;
  return nb::make_tuple(
      nb::ndarray<nb::memview, uint8_t, nb::ndim<1>>(bytes.data(), {bytes.size()}, owner),
      reinterpret_cast<uintptr_t>(bytes.data()));
}

void BindJob(nb::module_& module) {
  using Job = Owned<SnapshotJob>;
  using Timeout = std::optional<double>;
  module.def("join_snapshot_job", JoinJob, nb::arg(), nb::arg(), nb::arg(), nb::arg(), nb::arg(),
             nb::arg(), nb::arg().none(), nb::arg());
  nb::class_<Job>(module, "SnapshotJob")
      .def("get_state",
           [](Job& job) { return MakeOwned(CallBlocking([&] { return job->GetState(); })); })
      .def(
          "vote",
          [](Job& job, bool is_loaded, Timeout timeout) {
            return CallBlocking([&] { return job->Vote(is_loaded, ConvertTimeout(timeout)); });
          },
          nb::arg(), nb::arg().none())
      .def("reserve", [](Job& job, uint64_t size) { job->Reserve(size); })
      .def("begin_save", BeginSave)
      .def(
          "wait_for_version",
          [](Job& job, Timeout timeout) {
            return CallBlocking([&] { return job->WaitForVersion(ConvertTimeout(timeout)); });
          },
          nb::arg().none())
      .def(
          "wait_for_snapshot",
          [](Job& job, Timeout timeout) {
            return ConvertStatus(
                CallBlocking([&] { return job->WaitForSnapshot(ConvertTimeout(timeout)); }));
          },
          nb::arg().none())
      .def("get_status",
           [](Job& job) { return ConvertStatus(CallBlocking([&] { return job->GetStatus(); })); })
      .def("close", [](Job& job) { CallBlocking([&] { return job->Close(); }); });
}

}  // namespace

void BindSnapshots(nb::module_& module) {
  nb::class_<Owned<SavedState>>(module, "SavedState")
      .def("get_info",
           [](Owned<SavedState>& state) {
             const SavedStateInfo& info = state->GetInfo();
             return nb::make_tuple(info.version, info.name, info.step, info.rank_count);
           })
      .def("open_part", [](Owned<SavedState>& state, uint32_t rank, bool is_shared) {
        return OwnedVersion(
            CallBlocking([&] { return state->OpenPart(rank, {.is_shared = is_shared}); }));
      });

  nb::class_<Owned<StagedSave>>(module, "StagedSave")
      .def("get_memory", GetMemory)
      .def("get_offsets", [](Owned<StagedSave>& save) { return save->GetOffsets(); })
      .def("write",
           [](Owned<StagedSave>& save, size_t index, nb::handle data) {
             const BufferView view(data, PyBUF_SIMPLE);
             CallBlocking([&] { return save->Write(index, view.GetBytes()); });
           })
      .def("submit", [](Owned<StagedSave>& save) { GetValueOrRaise(save->Submit()); })
      .def("discard", [](Owned<StagedSave>& save) { save->Discard(); });
  BindJob(module);
}

}  // namespace tidepool
