#include "meta/epoch/meta_config.h"

#include "base/config.h"
#include "base/units.h"
#include "control/protocol.h"
#include "io/address_config.h"

namespace tidepool {
namespace {

// Also accepts the URL form that etcd's own flags use.
Address NormalizeEndpoint(std::string_view endpoint) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (endpoint.starts_with(scheme)) endpoint.remove_prefix(scheme.size());
  }
  if (endpoint.ends_with('/')) endpoint.remove_suffix(1);
  return Address(endpoint);
}

EtcdConfig ParseEtcdConfig(ConfigTable& table) {
  EtcdConfig config{.endpoints = table.GetStrings("endpoints"),
                    .security = ParseSecurityConfig(table)};
  if (config.endpoints.empty()) table.Reject("endpoints", "must list at least one etcd member");
  for (Address& endpoint : config.endpoints) {
    if (endpoint.starts_with("https://") && config.security.ca_file.empty()) {
      table.Reject("endpoints", "https needs ca_file, certificate_file and key_file");
    }
    endpoint = NormalizeEndpoint(endpoint);
    if (const Result<HostPort> parsed = ParseHostPort(endpoint); !parsed)
      table.Reject("endpoints", parsed.error().message);
  }
  return config;
}

}  // namespace

MetaConfig ParseMetaConfig(ConfigTable& table) {
  MetaConfig config;
  config.listen = GetAddress(table, "listen", config.listen);
  config.metrics_listen = GetAddress(table, "metrics_listen");
  config.security = table.ParseTable("security", ParseSecurityConfig);
  config.source = table.ParseTable("source", ParseSourceConfig);
  config.etcd = table.ParseTable("etcd", ParseEtcdConfig);
  config.absence_timeout = table.GetDuration("absence_timeout", config.absence_timeout);
  config.member_timeout = table.GetDuration("member_timeout", config.member_timeout);
  config.source_lease = table.GetDuration("source_lease", config.source_lease);
  config.gc_interval = table.GetDuration("gc_interval", config.gc_interval);
  config.gc_memory = table.GetSize("gc_memory", config.gc_memory);
  config.draft_timeout = table.GetDuration("draft_timeout", config.draft_timeout);
  config.snapshot_timeout = table.GetDuration("snapshot_timeout", config.snapshot_timeout);
  config.grants = ParseGrants(table);
  if (!config.grants.empty() && config.security.ca_file.empty())
    table.Reject("security", "grants need [security] credentials, which identify the clients");
  if (!config.source.has_location()) table.Reject("source", "must set endpoints, url or directory");
  if (config.absence_timeout < 2 * kHeartbeatInterval)
    table.Reject("absence_timeout", "must be at least 2s");
  if (config.source_lease < 2s || config.source_lease > 1h)
    table.Reject("source_lease", "must be between 2s and 1h");
  if (config.snapshot_timeout < 10s) table.Reject("snapshot_timeout", "must be at least 10s");
  if (config.gc_memory < kMiB) table.Reject("gc_memory", "must be at least 1 MiB");
  return config;
}

}  // namespace tidepool
