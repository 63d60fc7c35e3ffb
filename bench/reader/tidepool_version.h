#pragma once

#include <utility>

#include "base/result.h"
#include "reader/store.h"
#include "tidepool/client.h"

namespace tidepool::bench {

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

}  // namespace tidepool::bench
