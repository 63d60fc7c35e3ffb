#include "reader/tidepool_snapshots.h"

#include <format>
#include <mutex>

#include "reader/read_issuer.h"
#include "reader/tidepool_version.h"
#include "tidepool/snapshot.h"

namespace tidepool::bench {
namespace {

// More readers of the same bytes use the relay trees.
constexpr uint64_t kMaxDirectReaderCount = 8;

// Opens the part of an object's writer at the first read of it.
class TidepoolSnapshot final : public PinnedVersion {
 public:
  TidepoolSnapshot(const Dataset& dataset, VersionLabel label, SavedState state,
                   PartOptions options)
      : PinnedVersion(dataset, label),
        state_(std::move(state)),
        options_(options),
        parts_(state_.GetInfo().rank_count) {}

  [[nodiscard]] bool IsSnapshot() const override { return true; }

  void StartRead(ObjectRange range, std::span<std::byte> buffer,
                 CompletionHandler on_complete) override {
    openers_.SubmitTask([=, this, on_complete = std::move(on_complete)] mutable {
      // The job that saved it may have had another host count. See GetWriterRank.
      const auto& version = OpenPart(range.object_index % parts_.size());
      if (version) {
        (*version)->StartRead(range, buffer, std::move(on_complete));
      } else {
        on_complete(std::unexpected(version.error()));
      }
    });
  }

  void DeclareReaderGroup(const std::vector<std::string>& host_names) override {
    if (options_.is_shared) reader_group_ = host_names;
  }

 private:
  struct Part {
    std::once_flag opened;
    Result<std::unique_ptr<TidepoolVersion>> version;
  };

  const Result<std::unique_ptr<TidepoolVersion>>& OpenPart(uint32_t rank) {
    Part& part = parts_[rank];
    std::call_once(part.opened, [&] {
      part.version = state_.OpenPart(rank, options_).transform([&](Version version) {
        return std::make_unique<TidepoolVersion>(GetDataset(), GetLabel(), std::move(version));
      });
      if (part.version && !reader_group_.empty())
        (*part.version)->DeclareReaderGroup(reader_group_);
    });
    return part.version;
  }

  SavedState state_;
  PartOptions options_;
  std::vector<std::string> reader_group_;
  std::vector<Part> parts_;  // By rank.
  WorkerPool openers_{ReadIssuer::kBulkReadsInFlight};
};

class TidepoolSnapshotClient final : public SnapshotClient {
 public:
  TidepoolSnapshotClient(const Dataset& dataset, SnapshotJob job)
      : dataset_(dataset), job_(std::move(job)) {}

  Result<std::unique_ptr<PinnedVersion>> OpenOfferedState(uint64_t reader_count) override {
    Result<std::optional<SavedState>> offered = job_.GetState();
    if (!offered) return std::unexpected(offered.error());
    std::optional<SavedState>& state = *offered;
    if (!state) return MakeError(ErrorCode::kNotFound, "dataset '{}' has no state", dataset_.name);
    const Result<VersionLabel> label = ParseVersionLabel(state->GetInfo().name);
    if (!label) return std::unexpected(label.error());
    if (state->GetInfo().version == 0) {
      const PartOptions options{.is_shared = reader_count > kMaxDirectReaderCount};
      return std::make_unique<TidepoolSnapshot>(dataset_, *label, *std::move(state), options);
    }
    return state->OpenPart(0).transform([&](Version version) {
      return std::make_unique<TidepoolVersion>(dataset_, *label, std::move(version));
    });
  }

  Result<bool> Vote(bool is_loaded) override { return job_.Vote(is_loaded); }

  void ReserveMemory(uint64_t size) override { job_.Reserve(size); }

  Result<bool> SaveState(const VersionLabel& label, bool is_durable,
                         const std::vector<uint64_t>& object_indexes,
                         const ObjectGetter& get_object) override {
    std::vector<ObjectSize> objects;
    objects.reserve(object_indexes.size());
    for (const uint64_t object : object_indexes)
      objects.push_back({FormatObjectKey(object), dataset_.object_sizes[object]});
    Result<std::optional<StagedSave>> begun = job_.BeginSave(
        {.step = label.step, .name = FormatVersionLabel(label), .is_durable = is_durable},
        std::move(objects));
    if (!begun) return std::unexpected(begun.error());
    std::optional<StagedSave>& save = *begun;
    if (!save) return false;
    for (size_t index = 0; index < object_indexes.size(); ++index) {
      if (const Status status = save->Write(index, get_object(object_indexes[index])); !status)
        return std::unexpected(status.error());
    }
    return save->Submit().transform([] { return true; });
  }

  Status WaitForVersion() override { return DiscardValue(job_.WaitForVersion()); }

  Result<uint64_t> WaitForSnapshot(std::chrono::nanoseconds timeout) override {
    return job_.WaitForSnapshot(timeout).transform(
        [](const SnapshotJobStatus& status) { return status.snapshot_step.value_or(0); });
  }

  Status Close() override { return job_.Close(); }

 private:
  const Dataset& dataset_;
  SnapshotJob job_;
};

}  // namespace

Result<std::unique_ptr<SnapshotClient>> JoinTidepoolSnapshotJob(const Client& client,
                                                                const Dataset& dataset,
                                                                const JobSpec& job, uint64_t rank) {
  const SnapshotJobOptions options{
      .rank = static_cast<uint32_t>(rank),
      .rank_count = static_cast<uint32_t>(job.host_count),
      .attempt_token = std::format("start-{}", job.earlier_incarnations.size())};
  return SnapshotJob::Join(client, dataset.name, options).transform([&](SnapshotJob joined) {
    return std::make_unique<TidepoolSnapshotClient>(dataset, std::move(joined));
  });
}

}  // namespace tidepool::bench
