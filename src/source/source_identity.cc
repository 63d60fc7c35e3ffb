#include "source/source_identity.h"

#include <format>
#include <utility>

#include "base/checksum.h"
#include "base/task_group.h"
#include "http/syntax.h"

namespace tidepool {
namespace {

constexpr std::string_view kIdentityName = "identity";

std::string DescribeEndpoint(const SourceConfig& config, size_t endpoint_index) {
  if (config.endpoints.empty()) return std::format("the source {:?}", DescribeSource(config));
  return std::format("source endpoint {} ({})", endpoint_index, config.endpoints[endpoint_index]);
}

std::unexpected<Error> MakeCountError(const SourceConfig& config, size_t expected_count) {
  return MakeError(ErrorCode::kConflict,
                   "the [source] table has {} endpoints, and the cluster's source has {}",
                   config.CountEndpoints(), expected_count);
}

}  // namespace

Task<Status> FindWatermarkOrSuccessor(SourceStore& source, size_t endpoint_index,
                                      const std::string& watermark) {
  const auto found = co_await source.Stat({.key = GetEndpointKey(endpoint_index, watermark)});
  if (found || found.error().IsRetryable()) co_return DiscardValue(found);
  const Result<Buffer> successor = co_await source.Get(
      GetEndpointKey(endpoint_index, GetSuccessorName(ParseWatermark(watermark))));
  if (!successor) co_return std::unexpected(successor.error());
  co_return DiscardValue(
      co_await source.Stat({.key = GetEndpointKey(endpoint_index, AsString(successor->span()))}));
}

WatermarkPosition ParseWatermark(std::string_view watermark) {
  const size_t separator = watermark.find('/');
  if (separator == std::string_view::npos) return {};
  const std::string_view name = watermark.substr(separator + 1);
  return {std::string(watermark.substr(0, separator)),
          ParseDecimal(name.substr(0, name.find('-'))).value_or(0)};
}

bool IsEarlierWatermark(std::string_view watermark, std::string_view other) {
  const WatermarkPosition position = ParseWatermark(watermark);
  const WatermarkPosition other_position = ParseWatermark(other);
  return position.epoch_id == other_position.epoch_id &&
         position.sequence < other_position.sequence;
}

std::string GetSuccessorName(const WatermarkPosition& position) {
  return std::format("successors/{}/{}", position.epoch_id,
                     position.sequence / kWatermarksPerInterval);
}

Task<Status> CheckEndpointIdentity(SourceStore& source, const SourceConfig& config,
                                   SourceIdentity expected, size_t endpoint_index) {
  if (config.CountEndpoints() != expected.endpoint_count) {
    co_return MakeCountError(config, expected.endpoint_count);
  }
  if (!expected.stamp.empty()) {
    const Status found = co_await FindWatermarkOrSuccessor(source, endpoint_index, expected.stamp);
    // A refused HEAD request has no body, so the GET request below obtains the store's reason.
    if (found || found.error().IsRetryable()) co_return found;
  }
  const auto identity = co_await ReadEndpointIdentity(source, endpoint_index);
  if (!identity) co_return std::unexpected(identity.error());
  const std::string endpoint = DescribeEndpoint(config, endpoint_index);
  if (!*identity) {
    co_return MakeError(ErrorCode::kConflict,
                        "{} lacks the identity record of cluster {}: its disk is empty or not "
                        "mounted, or the [source] table is wrong",
                        endpoint, expected.cluster_id);
  }
  if ((*identity)->cluster_id != expected.cluster_id) {
    co_return MakeError(ErrorCode::kConflict, "{} belongs to cluster {}, not to cluster {}",
                        endpoint, (*identity)->cluster_id, expected.cluster_id);
  }
  if ((*identity)->endpoint_count != config.CountEndpoints()) {
    co_return MakeCountError(config, (*identity)->endpoint_count);
  }
  if (expected.stamp.empty()) co_return {};
  co_return MakeError(ErrorCode::kConflict,
                      "{} lacks changes that the cluster has acknowledged: it is an old disk or a "
                      "copy of the source",
                      endpoint);
}

std::string GetEndpointKey(size_t endpoint_index, std::string_view name) {
  return std::format("{}{}/{}", kEndpointsPrefix, endpoint_index, name);
}

std::optional<size_t> FindFixedEndpointIndex(std::string_view prefix) {
  if (!prefix.starts_with(kControlPrefix) || kEndpointsPrefix.starts_with(prefix))
    return std::nullopt;
  if (!prefix.starts_with(kEndpointsPrefix)) return kControlEndpointIndex;
  prefix.remove_prefix(kEndpointsPrefix.size());
  return prefix.contains('/') ? ParseDecimal(prefix.substr(0, prefix.find('/'))) : std::nullopt;
}

size_t GetEndpointIndex(std::string_view key, size_t endpoint_count) {
  return FindFixedEndpointIndex(key).value_or(ComputeHash64(AsBytes(key))) % endpoint_count;
}

Task<Result<std::optional<SourceIdentity>>> ReadEndpointIdentity(SourceStore& source,
                                                                 size_t endpoint_index) {
  const Result<Buffer> bytes = co_await source.Get(GetEndpointKey(endpoint_index, kIdentityName));
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) co_return std::nullopt;
  co_return bytes.and_then(
      [](const Buffer& record) { return ParseSourceIdentity(AsString(record.span())); });
}

Task<Status> CreateEndpointIdentity(SourceStore& source, size_t endpoint_index,
                                    SourceIdentity identity) {
  identity.stamp.clear();
  const Status status =
      co_await source.Put(GetEndpointKey(endpoint_index, kIdentityName),
                          std::vector(1, Buffer::FromString(SerializeSourceIdentity(identity))),
                          {.if_absent = true, .scheduling = {.priority = Priority::kDemand}});
  co_return GetErrorCode(status) == ErrorCode::kAlreadyExists ? Status() : status;
}

Task<Status> CheckSourceIdentity(SourceStore& source, const SourceConfig& config,
                                 SourceIdentity expected) {
  const size_t endpoint_count = config.CountEndpoints();
  co_return co_await ForEachConcurrently(endpoint_count, endpoint_count, [&](size_t index) {
    return CheckEndpointIdentity(source, config, expected, index);
  });
}

Status MakeMismatchRetryable(Status check) {
  if (GetErrorCode(check) == ErrorCode::kConflict) check.error().code = ErrorCode::kUnavailable;
  return check;
}

}  // namespace tidepool
