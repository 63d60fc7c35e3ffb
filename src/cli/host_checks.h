// The checks of `tidepool doctor` that need no reply from the cluster.
#pragma once

#include <cstdint>
#include <string>

#include "cache/cache_config.h"
#include "cli/finding.h"
#include "io/certificate_summary.h"
#include "io/runtime.h"
#include "source/source_config.h"

namespace tidepool {

Finding CheckExpiration(const CertificateSummary& certificate, WallTime now);

// Checks the validity period of the first certificate in `security.certificate_file`, and of the
// authorities that it is verified with.
Finding CheckCertificate(const SecurityConfig& security, WallTime now);

// Blocks while it consults the AWS provider chain.
Finding CheckS3Credentials(const SourceConfig& source, WallTime now);

// Checks that the process `pid` can keep a connection open to each of `address_count` addresses.
Finding CheckDescriptorLimit(int pid, uint64_t address_count);

// Checks that the kernel keeps the link-layer addresses of `host_count` hosts.
Finding CheckNeighborTable(uint64_t host_count);

// Checks that the flash directory has space for `cache.flash_size`, and returns what was written.
Task<Finding> CheckFlashDirectory(Runtime& runtime, CacheConfig cache);

}  // namespace tidepool
