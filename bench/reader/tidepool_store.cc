#include <algorithm>
#include <format>
#include <ranges>

#include "base/result.h"
#include "reader/store.h"
#include "tidepool/client.h"

namespace tidepool::bench {
namespace {

constexpr uint64_t kAppendSize = 1 << 20;

std::string FormatWriterName(uint64_t rank) { return std::format("rank-{}", rank); }

class TidepoolVersion final : public PinnedVersion {
 public:
  TidepoolVersion(const Dataset& dataset, VersionLabel label, Version version)
      : PinnedVersion(dataset, label), version_(std::move(version)) {}

  void StartRead(ObjectRange range, std::span<std::byte> buffer,
                 CompletionHandler on_complete) override {
    auto callback = [range, on_complete = std::move(on_complete)](Result<size_t> result) mutable {
      on_complete(result.and_then([&](size_t length) -> Status {
        if (length == range.length) return {};
        return MakeError(ErrorCode::kOutOfRange, "read returned {} bytes", length);
      }));
    };
    version_
        .ReadAsync(FormatObjectKey(range.object_index), range.offset, buffer, {},
                   std::move(callback))
        .Detach();
  }

  void AnnounceRead(ObjectRange range, Duration delay) override {
    version_.Prefetch({{.key = FormatObjectKey(range.object_index),
                        .offset = range.offset,
                        .length = range.length,
                        .needed_in = delay}});
  }

  void DeclareReaderGroup(const std::vector<std::string>& host_names) override {
    std::ignore = version_.DeclareReaderGroup(host_names);  // The reads report a closed version.
  }

 private:
  Version version_;
};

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
  explicit TidepoolStore(Client client) : client_(std::move(client)) {}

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

  [[nodiscard]] Counters GetCounters() const override {
    const ReadCounters counters = client_.GetReadCounters();
    return {{"memory_bytes", counters.memory_bytes}, {"flash_bytes", counters.flash_bytes},
            {"peer_bytes", counters.peer_bytes},     {"regional_bytes", counters.regional_bytes},
            {"source_bytes", counters.source_bytes}, {"hedged_bytes", counters.hedged_bytes}};
  }

 private:
  Client client_;
};

}  // namespace

Result<std::unique_ptr<Store>> CreateTidepoolStore(const StoreSpec& spec) {
  return Client::Connect({.config_path = spec.config_path}).transform([](Client client) {
    return std::make_unique<TidepoolStore>(std::move(client));
  });
}

}  // namespace tidepool::bench
