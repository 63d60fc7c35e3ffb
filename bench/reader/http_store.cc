#include <algorithm>
#include <format>
#include <mutex>

#include "base/result.h"
#include "reader/curl_request.h"
#include "reader/store.h"
#include "reader/worker_pool.h"

// Object N of a dataset is /bench/S/DATASET/KEY.GENERATION on source server S = N mod server count,
// so versions share their unchanged objects. /bench/0/DATASET/latest holds the newest label.

namespace tidepool::bench {
namespace {

constexpr size_t kMaxConnectionCount = 256;
constexpr size_t kMaxLabelSize = 64;

class HttpStore final : public Store {
 public:
  explicit HttpStore(StoreSpec spec) : spec_(std::move(spec)) {}

  Result<VersionLabel> GetLatestLabel(const Dataset& dataset) override {
    std::string text(kMaxLabelSize, '\0');
    return SendCurlRequest({.url = FormatLabelUrl(dataset),
                            .response_buffer = std::as_writable_bytes(std::span(text))},
                           spec_.tls_files)
        .and_then([&](const CurlResponse& response) {
          return ParseVersionLabel(text.substr(0, response.body_size));
        });
  }

  Result<std::unique_ptr<PinnedVersion>> PinLatestVersion(const Dataset& dataset) override;
  Result<std::unique_ptr<VersionWriter>> CreateWriter(const Dataset& dataset,
                                                      const VersionLabel& label,
                                                      const std::string& attempt,
                                                      uint64_t rank) override;

  // Deletes the objects that only the most recently expired generation uses.
  Status DeleteOldVersions(const Dataset& dataset, uint64_t retain_count) override {
    const Result<VersionLabel> latest = GetLatestLabel(dataset);
    if (!latest) return std::unexpected(latest.error());
    if (latest->generation < retain_count) return {};
    const auto expired = dataset.GetObjectGenerations(latest->generation - retain_count);
    const auto retained = dataset.GetObjectGenerations(latest->generation - retain_count + 1);
    for (uint64_t object = 0; object < expired.size(); ++object) {
      if (expired[object] == retained[object]) continue;
      const std::string url = FormatObjectUrl(dataset, object, expired[object]);
      if (Status status = SendUpdate({.method = "DELETE", .url = url}); !status) return status;
    }
    return {};
  }

  [[nodiscard]] Counters GetCounters() const override {
    const std::scoped_lock lock(mutex_);
    return counters_;
  }

  Status SendUpdate(const CurlRequest& request) const {
    return SendCurlRequest(request, spec_.tls_files).transform([](const auto&) {});
  }

  [[nodiscard]] std::string FormatLabelUrl(const Dataset& dataset) const {
    return std::format("{}/bench/0/{}/latest", spec_.source_urls.front(), dataset.name);
  }

  // An empty `server_url` selects the source server that stores the object.
  [[nodiscard]] std::string FormatObjectUrl(const Dataset& dataset, uint64_t object_index,
                                            uint64_t generation,
                                            const std::string& server_url = {}) const {
    const size_t server = object_index % spec_.source_urls.size();
    return std::format("{}/bench/{}/{}/{}.{}",
                       server_url.empty() ? spec_.source_urls[server] : server_url, server,
                       dataset.name, FormatObjectKey(object_index), generation);
  }

  void StartRead(const PinnedVersion& version, ObjectRange range, std::span<std::byte> buffer,
                 CompletionHandler on_complete) {
    CurlRequest request{
        .url = FormatObjectUrl(version.GetDataset(), range.object_index,
                               version.GetObjectGeneration(range.object_index), spec_.proxy_url),
        .response_buffer = buffer,
        .range_offset = range.offset};
    workers_.SubmitTask(
        [this, request = std::move(request), on_complete = std::move(on_complete)] mutable {
          on_complete(ReadRange(request));
        });
  }

 private:
  Status ReadRange(const CurlRequest& request) {
    if (request.response_buffer.empty()) return {};  // HTTP cannot express an empty range.
    const Result<CurlResponse> response = SendCurlRequest(request, spec_.tls_files);
    if (!response) return std::unexpected(response.error());
    if (response->body_size != request.response_buffer.size()) {
      return MakeError(ErrorCode::kOutOfRange, "read returned {} bytes", response->body_size);
    }
    const std::scoped_lock lock(mutex_);
    counters_[response->tier + "_bytes"] += response->body_size;
    return {};
  }

  const StoreSpec spec_;
  mutable std::mutex mutex_;
  Counters counters_;
  WorkerPool workers_{kMaxConnectionCount};
};

class HttpVersion final : public PinnedVersion {
 public:
  HttpVersion(HttpStore& store, const Dataset& dataset, VersionLabel label)
      : PinnedVersion(dataset, label), store_(store) {}

  void StartRead(ObjectRange range, std::span<std::byte> buffer,
                 CompletionHandler on_complete) override {
    store_.StartRead(*this, range, buffer, std::move(on_complete));
  }

 private:
  HttpStore& store_;
};

class HttpWriter final : public VersionWriter {
 public:
  HttpWriter(const HttpStore& store, const Dataset& dataset, VersionLabel label)
      : store_(store), dataset_(dataset), label_(label) {}

  Status WriteObject(uint64_t object_index, const ContentGenerator& generate) override {
    return store_.SendUpdate(
        {.method = "PUT",
         .url = store_.FormatObjectUrl(dataset_, object_index, label_.generation),
         .body_size = dataset_.object_sizes[object_index],
         .generate_body = generate});
  }

  Status FinishWrites() override { return {}; }

  Status CommitVersion(const std::vector<uint64_t>& /*writer_ranks*/) override {
    const std::string text = FormatVersionLabel(label_);
    const auto copy_text = [&](uint64_t offset, std::span<std::byte> output) {
      std::ranges::copy(std::as_bytes(std::span(text)).subspan(offset, output.size()),
                        output.begin());
    };
    return store_.SendUpdate({.method = "PUT",
                              .url = store_.FormatLabelUrl(dataset_),
                              .body_size = text.size(),
                              .generate_body = copy_text});
  }

 private:
  const HttpStore& store_;
  const Dataset& dataset_;
  VersionLabel label_;
};

Result<std::unique_ptr<PinnedVersion>> HttpStore::PinLatestVersion(const Dataset& dataset) {
  return GetLatestLabel(dataset).transform(
      [&](VersionLabel label) { return std::make_unique<HttpVersion>(*this, dataset, label); });
}

Result<std::unique_ptr<VersionWriter>> HttpStore::CreateWriter(const Dataset& dataset,
                                                               const VersionLabel& label,
                                                               const std::string& /*attempt*/,
                                                               uint64_t /*rank*/) {
  return std::make_unique<HttpWriter>(*this, dataset, label);
}

}  // namespace

std::unique_ptr<Store> CreateHttpStore(const StoreSpec& spec) {
  return std::make_unique<HttpStore>(spec);
}

}  // namespace tidepool::bench
