#include "reader/curl_request.h"

#include <curl/curl.h>

#include <algorithm>
#include <cstring>
#include <format>
#include <memory>
#include <thread>

#include "base/result.h"

namespace tidepool::bench {
namespace {

constexpr int64_t kTransferBufferSize = 256 << 10;
constexpr std::chrono::milliseconds kMinBackoff{10};
constexpr std::chrono::milliseconds kMaxBackoff{500};

struct Transfer {
  const CurlRequest& request;
  size_t sent_bytes = 0;
  size_t received_bytes = 0;  // May exceed the buffer, for example with an error document.
};

size_t ReceiveBody(char* data, size_t /*unit*/, size_t size, Transfer* transfer) {
  const std::span<std::byte> buffer = transfer->request.response_buffer;
  if (size > 0 && transfer->received_bytes + size <= buffer.size()) {
    std::memcpy(&buffer[transfer->received_bytes], data, size);
  }
  transfer->received_bytes += size;
  return size;
}

size_t SendBody(char* data, size_t /*unit*/, size_t capacity, Transfer* transfer) {
  const size_t size = std::min(capacity, transfer->request.body_size - transfer->sent_bytes);
  transfer->request.generate_body(transfer->sent_bytes,
                                  std::as_writable_bytes(std::span(data, size)));
  transfer->sent_bytes += size;
  return size;
}

void ConfigureTransfer(CURL* handle, Transfer& transfer) {
  const CurlRequest& request = transfer.request;
  curl_easy_reset(handle);
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kTransferBufferSize);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, ReceiveBody);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  if (request.range_offset) {
    const uint64_t last = *request.range_offset + request.response_buffer.size() - 1;
    const std::string range = std::format("{}-{}", *request.range_offset, last);
    curl_easy_setopt(handle, CURLOPT_RANGE, range.c_str());
  }
  if (request.generate_body) {
    curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
    curl_easy_setopt(handle, CURLOPT_EXPECT_100_TIMEOUT_MS, 0L);
    curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferSize);
    curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.body_size));
    curl_easy_setopt(handle, CURLOPT_READFUNCTION, SendBody);
    curl_easy_setopt(handle, CURLOPT_READDATA, &transfer);
  }
}

void ConfigureTls(CURL* handle, const TlsFiles& files) {
  curl_easy_setopt(handle, CURLOPT_CAINFO, files.ca_file.c_str());
  curl_easy_setopt(handle, CURLOPT_SSLCERT, files.certificate_file.c_str());
  curl_easy_setopt(handle, CURLOPT_SSLKEY, files.key_file.c_str());
  // The run's own authority signs the server certificates, which name no server's address.
  curl_easy_setopt(handle, CURLOPT_SSL_VERIFYHOST, 0L);
}

}  // namespace

Result<CurlResponse> SendCurlRequest(const CurlRequest& request, const TlsFiles& tls_files) {
  thread_local std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(),
                                                                          curl_easy_cleanup);
  for (auto backoff = kMinBackoff;; backoff = std::min(2 * backoff, kMaxBackoff)) {
    Transfer transfer{.request = request};
    ConfigureTransfer(handle.get(), transfer);
    if (!tls_files.ca_file.empty()) ConfigureTls(handle.get(), tls_files);
    const CURLcode code = curl_easy_perform(handle.get());
    int64_t status = 0;
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
    if (code != CURLE_OK || status >= 500) {
      std::this_thread::sleep_for(backoff);
      continue;
    }
    if (status >= 300) {
      return MakeError(ErrorCode::kIoError, "{} {} returned status {}", request.method, request.url,
                       status);
    }
    curl_header* tier = nullptr;
    curl_easy_header(handle.get(), "X-Tier", 0, CURLH_HEADER, -1, &tier);
    return CurlResponse{.body_size = transfer.received_bytes,
                        .tier = tier == nullptr ? "source" : tier->value};
  }
}

}  // namespace tidepool::bench
