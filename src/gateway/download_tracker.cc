#include "gateway/download_tracker.h"

#include <format>
#include <string_view>

#include "base/checksum.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// Exceeds the time between a GET of less than 8 MiB and its retry, whose read timeout is 60 s.
constexpr Duration kRetryWindow = 10min;
// A HEAD has no GET if its download was cancelled or was a dry run.
constexpr Duration kFirstGetTimeout = 30s;

// The AWS SDKs list the features of a request as "m/ID,ID", where "G" is the transfer manager.
bool IsFromTransferManager(const HttpHeaders& headers) {
  std::string_view features = headers.Get("user-agent");
  const size_t offset = features.find(" m/");
  if (offset == std::string_view::npos || !features.contains(" lang/python")) return false;
  features.remove_prefix(offset + 3);
  return std::format(",{},", features.substr(0, features.find(' '))).contains(",G,");
}

// Omits the feature list, whose order can differ between the requests of one download.
uint64_t ComputeClientId(const HttpExchange& exchange) {
  std::string user_agent(exchange.request().headers.Get("user-agent"));
  const size_t offset = user_agent.find(" m/");
  user_agent.erase(offset, user_agent.find(' ', offset + 1) - offset);
  const Address& address = exchange.peer().address;
  return ComputeHash64(AsBytes(user_agent + address.substr(0, address.rfind(':'))));
}

}  // namespace

S3Status DownloadTracker::AdmitRequest(const HttpExchange& exchange, const S3Request& request,
                                       const S3ObjectInfo& object, const Clock& clock) {
  const HttpRequest& http_request = exchange.request();
  if (!IsFromTransferManager(http_request.headers) ||
      ParseVersionNumber(request.key.substr(0, request.key.find('/'))) != kLatestVersion)
    return {};
  const TimePoint now = clock.Now();
  const std::scoped_lock lock(mutex_);
  if (now >= next_cleanup_time_) {
    std::erase_if(entries_,
                  [&](const auto& element) { return element.second.expiration_time < now; });
    next_cleanup_time_ = now + 1min;
  }
  Entry& entry = entries_[ComputeHash64(AsBytes(request.target.path))];
  entry.expiration_time = now + kRetryWindow;
  std::erase_if(entry.heads, [&](const PendingHead& head) { return head.expiration_time < now; });
  const uint64_t client_id = ComputeClientId(exchange);
  if (http_request.method == "HEAD") {
    entry.heads.push_back({client_id, now + kFirstGetTimeout});
    return {};
  }
  const auto range = http_request.headers.Find("range");
  const auto head = std::ranges::find(entry.heads, client_id, &PendingHead::client_id);
  const bool is_first_get = head != entry.heads.end() && (!range || range->starts_with("bytes=0-"));
  if (is_first_get) entry.heads.erase(head);
  if (range || http_request.headers.Find("if-match")) return {};

  const bool has_same_content =
      entry.etag == object.etag && entry.last_other_get_time < now - kRetryWindow;
  const bool is_long_unmodified = object.unmodified_since < clock.GetWallTime() - kRetryWindow;
  if (!is_first_get && !has_same_content && !is_long_unmodified) {
    return MakeS3Error(409, "OperationAborted",
                       "this GET of {:?} may retry a download of another version: start the "
                       "download again, or use a version number",
                       request.key);
  }
  if (entry.etag != object.etag) entry.last_other_get_time = entry.last_get_time;
  entry.etag = object.etag;
  entry.last_get_time = now;
  return {};
}

}  // namespace tidepool
