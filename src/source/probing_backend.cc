#include "source/probing_backend.h"

#include <optional>
#include <utility>

#include "format/blob_name.h"

namespace tidepool {
namespace {

// A publisher may write only below kDatasetsPrefix. No dataset name starts with a dot.
constexpr std::string_view kChecksumProbeName = ".checksum-probe";
constexpr std::string_view kConditionProbeKey = "control/condition-probe";

class ProbingBackend final : public SourceBackend {
 public:
  ProbingBackend(std::unique_ptr<SourceBackend> backend, std::string key_prefix)
      : backend_(std::move(backend)), key_prefix_(std::move(key_prefix)) {}

  Task<Status> Put(std::string key, std::vector<Buffer> parts, SourcePutOptions options) override {
    if (!checksum_) checksum_ = options.verified_checksum;
    if (Status status = co_await RunProbes(options); !status) co_return status;
    options.checksum = *checksum_;
    // A blob never changes, so a policy can require the condition of every publisher.
    if (key.starts_with(std::format("{}{}", key_prefix_, kDatasetsPrefix)))
      options.if_absent = true;
    co_return co_await backend_->Put(std::move(key), std::move(parts), options);
  }

  Task<Result<std::optional<UploadChecksum>>> ProbeUploadChecksum() override {
    co_return (co_await RunProbes({})).transform([this] { return checksum_; });
  }

  Task<Status> Read(BackendRead read) override { return backend_->Read(std::move(read)); }
  Task<Result<SourceObject>> Stat(std::string key) override {
    return backend_->Stat(std::move(key));
  }
  Task<Result<std::vector<SourceObject>>> List(SourceListing& listing) override {
    return backend_->List(listing);
  }
  Task<Result<DeleteOutcome>> Delete(std::string key) override {
    return backend_->Delete(std::move(key));
  }
  Task<Result<DeleteResults>> DeleteObjects(DeleteBatch batch) override {
    return backend_->DeleteObjects(std::move(batch));
  }
  [[nodiscard]] bool IsLinkSlow() const override { return backend_->IsLinkSlow(); }
  [[nodiscard]] bool IsLinkCongested() const override { return backend_->IsLinkCongested(); }

  [[nodiscard]] TimePoint GetLastResponseTime() const override {
    return backend_->GetLastResponseTime();
  }

 private:
  Task<Status> RunProbes(SourcePutOptions options) {
    const auto needs_condition_probe = [&] { return options.if_absent && !honors_condition_; };
    if (checksum_ && !needs_condition_probe()) co_return {};
    const uint64_t failure_count = failure_count_;
    const Permit permit = co_await probe_mutex_.Acquire();
    // The writes that waited for a probe share its failure, instead of each timing out in turn.
    if (failure_count != failure_count_) co_return last_failure_;
    Status status;
    if (!checksum_) status = co_await SelectChecksum(options.scheduling);
    if (status && needs_condition_probe()) status = co_await ProbeCondition(options.scheduling);
    if (!status) {
      ++failure_count_;
      last_failure_ = status;
    }
    co_return status;
  }

  Task<Status> SelectChecksum(SchedulingParameters scheduling) {
    const std::string key = std::format("{}{}", kDatasetsPrefix, kChecksumProbeName);
    for (const UploadChecksum checksum : {UploadChecksum::kCrc64, UploadChecksum::kMd5}) {
      const Status status = co_await PutProbe(
          key, {.scheduling = scheduling, .checksum = checksum, .declares_wrong_checksum = true});
      if (status) continue;
      if (status.error().code == ErrorCode::kChecksumMismatch) {
        checksum_ = checksum;
        co_return {};
      }
      // Some stores refuse a checksum header that they do not implement.
      if (status.error().code != ErrorCode::kInvalidArgument || checksum == UploadChecksum::kMd5) {
        co_return status;
      }
    }
    co_return MakeError(
        ErrorCode::kInvalidArgument,
        "the store accepted an upload with a wrong Content-MD5, and does not verify "
        "x-amz-checksum-crc64nvme, so it could acknowledge corrupt data");
  }

  Task<Status> ProbeCondition(SchedulingParameters scheduling) {
    // The first write of the first process creates the object.
    for (int attempt = 0; attempt < 2; ++attempt) {
      const Status status =
          co_await PutProbe(std::string(kConditionProbeKey),
                            {.if_absent = true, .scheduling = scheduling, .checksum = *checksum_});
      if (status) continue;
      honors_condition_ = status.error().code == ErrorCode::kAlreadyExists;
      co_return honors_condition_ ? Status() : status;
    }
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the store overwrote an object despite `If-None-Match: *`, so it could "
                        "replace commit records");
  }

  Task<Status> PutProbe(const std::string& key, SourcePutOptions options) {
    return backend_->Put(key_prefix_ + key, {Buffer::FromString("probe\n")}, options);
  }

  std::unique_ptr<SourceBackend> backend_;
  std::string key_prefix_;
  std::optional<UploadChecksum> checksum_;
  bool honors_condition_ = false;
  Semaphore probe_mutex_{1};
  uint64_t failure_count_ = 0;
  Status last_failure_;
};

}  // namespace

std::unique_ptr<SourceBackend> AddWriteProbes(std::unique_ptr<SourceBackend> backend,
                                              std::string key_prefix) {
  return std::make_unique<ProbingBackend>(std::move(backend), std::move(key_prefix));
}

}  // namespace tidepool
