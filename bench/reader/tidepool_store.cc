#include <algorithm>
#include <format>
#include <ranges>

#include "base/result.h"
#include "reader/tidepool_snapshots.h"
#include "reader/tidepool_version.h"

namespace tidepool::bench {
namespace {

constexpr uint64_t kAppendSize = 1 << 20;

std::string FormatWriterName(uint64_t rank) { return std::format("rank-{}", rank); }

class TidepoolWriter final : public VersionWriter {
 public:
  TidepoolWriter(const Dataset& dataset, Draft draft)
      : dataset_(dataset), draft_(std::move(draft)) {}

  Status WriteObject(uint64_t object_index, const ContentGenerator& generate) override {
    Result<ObjectWriter> object = draft_.CreateObject(FormatObjectKey(object_index));
    if (!object) return std::unexpected(object.error());
    const uint64_t size = dataset_.object_sizes[object_index];
    std::vector<std::byte> buffer;
    for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
      buffer.resize(std::min(kAppendSize, size - offset));
      generate(offset, buffer);
      if (Status status = object->Append(buffer); !status) return status;
    }
    return object->Close();
  }

  Status FinishWrites() override { return draft_.Finish(); }

  Status CommitVersion(const std::vector<uint64_t>& writer_ranks) override {
    auto writers = std::views::transform(writer_ranks, FormatWriterName);
    return draft_.Commit(std::ranges::to<std::vector>(writers)).transform([](const auto&) {});
  }

 private:
  const Dataset& dataset_;
  Draft draft_;
};

// A version's label is the name of the draft that published it.
class TidepoolStore final : public Store {
 public:
  TidepoolStore(Client client, std::vector<std::string> snapshot_datasets)
      : client_(std::move(client)), snapshot_datasets_(std::move(snapshot_datasets)) {}

  Result<VersionLabel> GetLatestLabel(const Dataset& dataset) override {
    const auto versions = client_.ListVersions(dataset.name);
    if (!versions) return std::unexpected(versions.error());
    if (versions->empty()) {
      return MakeError(ErrorCode::kNotFound, "dataset '{}' has no version", dataset.name);
    }
    return ParseVersionLabel(versions->back().draft);
  }

  Result<std::unique_ptr<PinnedVersion>> PinLatestVersion(const Dataset& dataset) override {
    Result<Version> version = client_.Open(dataset.name);
    if (!version) return std::unexpected(version.error());
    return ParseVersionLabel(version->GetInfo().draft).transform([&](VersionLabel label) {
      return std::make_unique<TidepoolVersion>(dataset, label, *std::move(version));
    });
  }

  Result<std::unique_ptr<VersionWriter>> CreateWriter(const Dataset& dataset,
                                                      const VersionLabel& label,
                                                      const std::string& attempt,
                                                      uint64_t rank) override {
    PublishOptions options{.draft = FormatVersionLabel(label),
                           .attempt_token = attempt,
                           .writer = FormatWriterName(rank),
                           .is_checkpoint = dataset.is_checkpoint};
    if (label.generation > 0 && dataset.changed_fraction < 1) options.base_version = kLatestVersion;
    return client_.Publish(dataset.name, options).transform([&](Draft draft) {
      return std::make_unique<TidepoolWriter>(dataset, std::move(draft));
    });
  }

  Status DeleteOldVersions(const Dataset& dataset, uint64_t retain_count) override {
    const auto versions = client_.ListVersions(dataset.name);
    if (!versions) return std::unexpected(versions.error());
    for (size_t index = 0; index + retain_count < versions->size(); ++index) {
      Status status = client_.DeleteVersion(dataset.name, (*versions)[index].number);
      if (!status) return status;
    }
    return {};
  }

  Result<std::unique_ptr<SnapshotClient>> JoinSnapshotJob(const Dataset& dataset,
                                                          const JobSpec& job,
                                                          uint64_t rank) override {
    if (!std::ranges::contains(snapshot_datasets_, dataset.name)) return nullptr;
    return JoinTidepoolSnapshotJob(client_, dataset, job, rank);
  }

  [[nodiscard]] Counters GetCounters() const override {
    const ReadCounters counters = client_.GetReadCounters();
    return {{"memory_bytes", counters.memory_bytes}, {"flash_bytes", counters.flash_bytes},
            {"peer_bytes", counters.peer_bytes},     {"regional_bytes", counters.regional_bytes},
            {"source_bytes", counters.source_bytes}, {"hedged_bytes", counters.hedged_bytes}};
  }

 private:
  Client client_;
  std::vector<std::string> snapshot_datasets_;
};

}  // namespace

Result<std::unique_ptr<Store>> CreateTidepoolStore(const StoreSpec& spec) {
  return Client::Connect({.config_path = spec.config_path}).transform([&](Client client) {
    return std::make_unique<TidepoolStore>(std::move(client), spec.snapshot_datasets);
  });
}

}  // namespace tidepool::bench
