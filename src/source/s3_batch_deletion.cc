#include "source/s3_batch_deletion.h"

#include <ranges>
#include <utility>

#include "s3/checksum_header.h"
#include "s3/delete_objects.h"

namespace tidepool {
namespace {

// A store may send nothing until it has deleted every key.
constexpr Duration kMinIdleTimeout = 20s;

}  // namespace

Task<Result<DeleteResults>> SendDeleteObjects(S3Client& client, HttpTarget bucket,
                                              std::vector<std::string> keys) {
  DeleteResults results(keys.size(),
                        MakeError(ErrorCode::kInvalidArgument, "no DeleteResult names the key"));
  const std::vector sent_keys(std::from_range, keys | std::views::filter(CanDeleteInBatch));
  if (sent_keys.empty()) co_return results;
  S3Operation operation{.method = "POST", .target = std::move(bucket)};
  operation.target.query["delete"] = "";
  operation.body.push_back(Buffer::FromString(FormatDeleteRequest(sent_keys)));
  // S3 requires it, so that a corrupted key deletes no other object.
  operation.headers.Add(kMd5Header, FormatMd5Header(operation.body));
  operation.send_options.min_idle_timeout = kMinIdleTimeout;
  const Result<HttpResponse> response = co_await client.Send(std::move(operation));
  if (!response) {
    Error error = response.error();
    if (error.code == ErrorCode::kChecksumMismatch) error.code = ErrorCode::kUnavailable;
    co_return std::unexpected(std::move(error));
  }
  const auto markers = ParseDeleteResponse(response->body);
  if (!markers) co_return ConvertTransportError(markers.error());
  for (const auto& [key, result] : std::views::zip(keys, results)) {
    if (const auto marker = markers->find(key); marker != markers->end()) {
      result = marker->second.transform([](bool has_marker) {
        return has_marker ? DeleteOutcome::kKeptAsVersion : DeleteOutcome::kFreed;
      });
    }
  }
  co_return results;
}

}  // namespace tidepool
