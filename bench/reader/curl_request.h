#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>

#include "reader/job_spec.h"
#include "reader/store.h"

namespace tidepool::bench {

struct CurlRequest {
  std::string method = "GET";
  std::string url;
  std::span<std::byte> response_buffer;
  std::optional<uint64_t> range_offset;  // Requests the size of `response_buffer` from here.
  uint64_t body_size = 0;
  ContentGenerator generate_body;
};

struct CurlResponse {
  size_t body_size = 0;
  std::string tier;  // The X-Tier header that a cache sets, or "source".
};

// Sends `request` on the calling thread's keep-alive connection. Transport errors and 5xx replies
// are retried with backoff until they stop, so the scenario's timeout is the only deadline.
Result<CurlResponse> SendCurlRequest(const CurlRequest& request, const TlsFiles& tls_files);

}  // namespace tidepool::bench
