#include "cli/host_checks.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/random.h"
#include "base/units.h"
#include "cli/output.h"
#include "source/credentials.h"

namespace tidepool {
namespace {

constexpr std::chrono::days kMinCertificateValidity{30};
// Connections may use this share of RLIMIT_NOFILE before idle ones are closed.
constexpr double kIdleConnectionShare = kMaxIdleConnectionLoad / 2;
constexpr uint64_t kSourceAndMetadataConnectionCount = 160;
constexpr size_t kFlashProbeSize = kMiB;

// Returns the bytes that the regular files in `directory` occupy. The cache's files are sparse.
uint64_t SumAllocatedBytes(const std::string& directory) {
  constexpr uint64_t kStatBlockSize = 512;
  uint64_t byte_count = 0;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    struct stat status = {};
    if (stat(entry.path().c_str(), &status) == 0 && S_ISREG(status.st_mode))
      byte_count += status.st_blocks * kStatBlockSize;
  }
  return byte_count;
}

Task<Status> ProbeDirectIo(Runtime& runtime, std::string directory) {
  const std::string path = std::format("{}/probe-{}", directory, GenerateId(runtime.random()));
  const auto file =
      co_await runtime.disk().Open(path, {.create = true, .exclusive = true, .direct = true});
  std::ignore = co_await runtime.disk().Remove(path);
  if (!file) co_return std::unexpected(file.error());
  const Buffer written = Buffer::AllocateAligned(kFlashProbeSize);
  std::ranges::generate(written.span(), [&] { return static_cast<std::byte>(runtime.random()()); });
  if (Status status = co_await (*file)->WriteAt(0, written); !status) co_return status;
  const Buffer read = Buffer::AllocateAligned(kFlashProbeSize);
  const Result<size_t> size = co_await (*file)->ReadAt(0, read);
  if (!size || std::ranges::equal(read.span().first(*size), written.span()))
    co_return DiscardValue(size);
  co_return MakeError(ErrorCode::kIoError, "{}: a read returned other bytes than were written",
                      path);
}

}  // namespace

Finding CheckExpiration(const CertificateSummary& certificate, WallTime now) {
  const bool expires_soon = certificate.expiration_time < now + kMinCertificateValidity;
  return MakeFinding(expires_soon ? Severity::kWarning : Severity::kOk, "{} {} {}",
                     certificate.subject,
                     expires_soon ? "must be renewed before" : "is valid until",
                     FormatTimestamp(certificate.expiration_time));
}

Finding CheckCertificate(const SecurityConfig& security, WallTime now) {
  if (security.certificate_file.empty())
    return MakeFinding(Severity::kSkipped, "the configuration has no [security] credentials");
  const Result<CertificateSummary> summary = LoadSecurity(security).and_then(VerifyOwnCertificate);
  if (summary) return CheckExpiration(*summary, now);
  return MakeFinding(Severity::kFailure, "cannot verify {} with {}: {}", security.certificate_file,
                     security.ca_file, summary.error().message);
}

Finding CheckS3Credentials(const SourceConfig& source, WallTime now) {
  const auto is_s3_url = [](const std::string& url) { return url.starts_with("s3://"); };
  if (source.url.empty() && std::ranges::none_of(source.import_roots, is_s3_url))
    return MakeFinding(Severity::kSkipped, "the cluster uses no S3 bucket");
  if (!source.s3.access_key_id.empty())
    return MakeFinding(Severity::kOk, "key {} from [source.s3]", source.s3.access_key_id);
  const Result<ExpiringCredentials> loaded = LoadDefaultCredentials();
  // Without them, only the objects that were imported in place may be unreadable.
  if (!loaded)
    return {source.url.empty() ? Severity::kWarning : Severity::kFailure, loaded.error().message};
  const S3Credentials& credentials = loaded->credentials;
  if (loaded->expiration_time < now + std::chrono::years(100)) {
    return MakeFinding(loaded->expiration_time < now ? Severity::kFailure : Severity::kOk,
                       "key {} is valid until {}, and is reloaded from its provider",
                       credentials.access_key_id, FormatTimestamp(loaded->expiration_time));
  }
  if (!credentials.session_token.empty()) {
    return MakeFinding(Severity::kWarning,
                       "key {} is temporary and has no known expiry: a job's reads fail after it "
                       "unless the credentials file is renewed",
                       credentials.access_key_id);
  }
  return MakeFinding(Severity::kOk, "key {} does not expire", credentials.access_key_id);
}

// Unlike prlimit(), the file is readable for the process of another user.
Finding CheckDescriptorLimit(int pid, uint64_t address_count) {
  constexpr std::string_view kLabel = "Max open files";
  const std::string path = std::format("/proc/{}/limits", pid);
  std::ifstream limits(path);
  std::string line;
  while (std::getline(limits, line) && !line.starts_with(kLabel)) {
  }
  if (!limits) return MakeFinding(Severity::kSkipped, "cannot read {}", path);
  const uint64_t limit = std::stoull(line.substr(kLabel.size()));
  const auto required =
      static_cast<uint64_t>(static_cast<double>(address_count + kSourceAndMetadataConnectionCount) /
                            kIdleConnectionShare);
  if (limit >= required)
    return MakeFinding(Severity::kOk, "RLIMIT_NOFILE is {}, and {} suffice", limit, required);
  return MakeFinding(Severity::kWarning,
                     "RLIMIT_NOFILE is {}: raise it to {}, or reads reconnect to their peers",
                     limit, required);
}

Finding CheckNeighborTable(uint64_t host_count) {
  // Entries above gc_thresh2 are evicted after 5 s. Above gc_thresh3, new ones are refused.
  std::vector<std::string> low_settings;
  uint64_t min_limit = UINT64_MAX;
  for (const std::string_view name : {"gc_thresh2", "gc_thresh3"}) {
    uint64_t limit = 0;
    if (!(std::ifstream(std::format("/proc/sys/net/ipv4/neigh/default/{}", name)) >> limit)) {
      return MakeFinding(Severity::kSkipped,
                         "net.ipv4.neigh.default.{} is not visible in this network namespace",
                         name);
    }
    min_limit = std::min(min_limit, limit);
    if (limit < host_count) low_settings.push_back(std::format("{} is {}", name, limit));
  }
  if (low_settings.empty())
    return MakeFinding(Severity::kOk, "it keeps {} entries, and {} suffice", min_limit, host_count);
  return MakeFinding(Severity::kWarning,
                     "in net.ipv4.neigh.default, {:n:}: set at least {} if the {} hosts share a "
                     "subnet",
                     low_settings, 2 * host_count, host_count);
}

Task<Finding> CheckFlashDirectory(Runtime& runtime, CacheConfig cache) {
  if (cache.flash_size == 0) co_return MakeFinding(Severity::kSkipped, "flash_size is 0");
  const std::string& directory = cache.flash_directory;
  const Result<uint64_t> free_bytes = co_await runtime.disk().GetFreeSpace(directory);
  Status probe = DiscardValue(free_bytes);
  if (probe) probe = co_await ProbeDirectIo(runtime, directory);
  if (GetErrorCode(probe) == ErrorCode::kPermissionDenied)
    co_return MakeFinding(Severity::kSkipped, "{}; run as the node's user", probe.error().message);
  if (!probe) co_return Finding{Severity::kFailure, probe.error().message};
  const uint64_t available_bytes = *free_bytes + SumAllocatedBytes(directory);
  co_return MakeFinding(available_bytes < cache.flash_size ? Severity::kFailure : Severity::kOk,
                        "{} has space for {}, and flash_size is {}", directory,
                        FormatSize(available_bytes), FormatSize(cache.flash_size));
}

}  // namespace tidepool
