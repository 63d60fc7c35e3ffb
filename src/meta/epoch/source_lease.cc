#include "meta/epoch/source_lease.h"

#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <format>
#include <set>
#include <utility>

#include "base/units.h"
#include "control/process_identity.h"
#include "io/loopback.h"

namespace tidepool {
namespace {

// Below the timeout of a call's last attempt, so that the caller learns the cause.
constexpr Duration kRenewalTimeout = 500ms;
// A recovery waits longer by this fraction of the lease, for clocks that run at different rates.
constexpr int kSlackDivisor = 10;

Duration GetRecordedLease(const wire::PinSessionTableT& session_table) {
  return std::chrono::milliseconds(session_table.lease_ms);
}

// Returns a name that no other set of sockets has at the same time, or "" if there is none. Only a
// loopback address has one: any other address may denote another machine in another network.
std::string IdentifySockets(const std::vector<Address>& addresses) {
  const auto is_loopback = [](const Address& address) {
    return IsLoopbackHost(ParseHostPort(address).value_or(HostPort{}).host);
  };
  if (addresses.empty() || !std::ranges::all_of(addresses, is_loopback)) return {};
  const std::string boot_id = GetSystemProcessTable().GetOwnIdentity().boot_id;
  struct stat network_namespace{};
  if (boot_id.empty() || stat("/proc/self/ns/net", &network_namespace) != 0) return {};
  return std::format("{}/{}/{}", boot_id, network_namespace.st_ino,
                     std::set(std::from_range, addresses));
}

}  // namespace

Duration ReadSystemBootClock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

SourceLease::SourceLease(Clock& clock, BootClock boot_clock, const MetaConfig& config,
                         EpochCatalog& catalog, PinSessionTableStore& session_table,
                         const SourceWatermarks& watermarks)
    : clock_(clock),
      boot_clock_(std::move(boot_clock)),
      config_(config),
      catalog_(catalog),
      session_table_(session_table),
      watermarks_(watermarks),
      renewals_({}, [this](const auto&, const auto&) { return ReadPinSessionTable(); }) {
  if (!boot_clock_) boot_clock_ = [&clock] { return clock.Now().time_since_epoch(); };
}

Task<Status> SourceLease::ReadPinSessionTable() {
  const Duration start_time = boot_clock_();
  const Status status = co_await catalog_.VerifyEpochIsCurrent();
  if (status) {
    end_time_ = start_time +
                std::min(config_.source_lease, GetRecordedLease(session_table_.current().header));
  }
  co_return status;
}

Task<Status> SourceLease::Require() {
  if (watermarks_.has_earlier_epoch()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the source's first endpoint is an old disk from before the last recovery, "
                        "and may have changes that the catalog lacks, so `latest` and listings are "
                        "refused: attach the recovered disk, or run `tidepool recover` to use this "
                        "one instead");
  }
  if (boot_clock_() < end_time_) co_return {};
  // That read starts after this call, so it suffices however short the lease is.
  const Status status = co_await WithTimeout(clock_, kRenewalTimeout, Renew());
  if (status) co_return {};
  co_return MakeError(ErrorCode::kUnavailable,
                      "`latest` and listings need a read of the source within source_lease ({}), "
                      "since another cluster may have taken it over: restore the metadata nodes' "
                      "access to the source, or open a version by number or pin ({})",
                      FormatDuration(config_.source_lease), status.error().message);
}

Task<Status> SourceLease::RecordDuration() {
  const auto needs_record = [this](const wire::PinSessionTableT& session_table) {
    return session_table.round_epoch_id == catalog_.epoch().id &&
           GetRecordedLease(session_table) < config_.source_lease;
  };
  if (!needs_record(session_table_.current().header)) co_return {};
  co_return co_await session_table_.Update([&](PinSessionTable& next) {
    if (!needs_record(next.header)) return false;
    DescribeLease(config_, next.header);
    return true;
  });
}

void DescribeLease(const MetaConfig& config, wire::PinSessionTableT& session_table) {
  // Another node of the epoch may hold a longer lease.
  session_table.lease_ms =
      std::max<uint64_t>(session_table.lease_ms,
                         std::chrono::ceil<std::chrono::milliseconds>(config.source_lease).count());
  session_table.etcd_sockets = IdentifySockets(config.etcd.endpoints);
}

Task<Duration> ComputeLeaseWait(const MetaConfig& config, CatalogClient& catalog,
                                wire::PinSessionTableT session_table) {
  Duration lease = GetRecordedLease(session_table);
  // The corrupt pin session table may have had a longer lease than its replacement.
  if (session_table.repair_number != 0) lease = std::max(lease, config.source_lease);
  // The earlier etcd has stopped if the present one listens on its sockets.
  if (lease == 0s || (!session_table.etcd_sockets.empty() &&
                      session_table.etcd_sockets == IdentifySockets(config.etcd.endpoints)))
    co_return 0s;
  // A process is a member of one etcd cluster.
  const ServerProcesses processes = co_await catalog.ListServerProcesses();
  if (std::ranges::find_first_of(processes.ids, session_table.etcd_processes) !=
      processes.ids.end())
    co_return 0s;
  co_return lease + lease / kSlackDivisor;
}

}  // namespace tidepool
