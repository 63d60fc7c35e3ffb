#include "reader/raw_tcp.h"
#include "reader/store.h"
#include "reader/worker_pool.h"

namespace tidepool::bench {
namespace {

constexpr size_t kMaxTransferCount = 256;

using TransferFunction = std::function<void(std::span<std::byte>, CompletionHandler)>;

class ReferenceVersion final : public PinnedVersion {
 public:
  ReferenceVersion(const Dataset& dataset, TransferFunction start_transfer)
      : PinnedVersion(dataset, {}), start_transfer_(std::move(start_transfer)) {}

  void StartRead(ObjectRange /*range*/, std::span<std::byte> buffer,
                 CompletionHandler on_complete) override {
    start_transfer_(buffer, std::move(on_complete));
  }

 private:
  TransferFunction start_transfer_;
};

class NullWriter final : public VersionWriter {
 public:
  Status WriteObject(uint64_t /*object_index*/, const ContentGenerator& /*generate*/) override {
    return {};
  }
  Status FinishWrites() override { return {}; }
  Status CommitVersion(const std::vector<uint64_t>& /*writer_ranks*/) override { return {}; }
};

class ReferenceStore final : public Store {
 public:
  explicit ReferenceStore(const StoreSpec& spec)
      : has_peers_(!spec.peer_addresses.empty()), client_(spec.peer_addresses) {}

  [[nodiscard]] bool HasContent() const override { return false; }
  [[nodiscard]] Counters GetCounters() const override { return {}; }

  Result<VersionLabel> GetLatestLabel(const Dataset& /*dataset*/) override { return {}; }

  Result<std::unique_ptr<PinnedVersion>> PinLatestVersion(const Dataset& dataset) override {
    return std::make_unique<ReferenceVersion>(
        dataset, std::bind_front(&ReferenceStore::StartTransfer, this));
  }

  Result<std::unique_ptr<VersionWriter>> CreateWriter(const Dataset& /*dataset*/,
                                                      const VersionLabel& /*label*/,
                                                      const std::string& /*attempt*/,
                                                      uint64_t /*rank*/) override {
    return std::make_unique<NullWriter>();
  }

  Status DeleteOldVersions(const Dataset& /*dataset*/, uint64_t /*retain_count*/) override {
    return {};
  }

 private:
  void StartTransfer(std::span<std::byte> buffer, CompletionHandler on_complete) {
    if (!has_peers_) {
      on_complete({});
      return;
    }
    workers_.SubmitTask([this, buffer, on_complete = std::move(on_complete)] mutable {
      on_complete(client_.FetchBytes(buffer));
    });
  }

  const bool has_peers_;
  ByteClient client_;
  WorkerPool workers_{kMaxTransferCount};
};

}  // namespace

std::unique_ptr<Store> CreateReferenceStore(const StoreSpec& spec) {
  return std::make_unique<ReferenceStore>(spec);
}

}  // namespace tidepool::bench
