// What a SourceStore and `tidepool source` add to the S3 protocol.
#pragma once

#include <string_view>

#include "http/message.h"
#include "source/urgency.h"

namespace tidepool {

// The bucket of `tidepool source` that holds a cluster's data.
inline constexpr std::string_view kSourceBucket = "tidepool";

// Carries ListingCursor::id with each page request of a listing.
inline constexpr const char* kListingHeader = "x-tidepool-listing";

void AddUrgencyHeaders(HttpHeaders& headers, const Urgency& urgency, TimePoint now);

// Absent or malformed headers give a request of job 0 with `default_priority` that is due `now`.
Urgency ParseUrgencyHeaders(const HttpHeaders& headers, Priority default_priority, TimePoint now);

}  // namespace tidepool
