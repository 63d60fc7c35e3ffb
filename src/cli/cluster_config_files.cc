#include "cli/cluster_config_files.h"

#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/config.h"
#include "cli/credentials.h"
#include "cli/json.h"
#include "client/runtime/client_config.h"
#include "meta/epoch/meta_config.h"
#include "node/node_config.h"
#include "source_server/source_server_config.h"

namespace tidepool {
namespace {

constexpr std::string_view kSocketName = "node.sock";

// One --set argument.
struct Override {
  std::string role;
  toml::table values;

  // "all" stands for the roles that have a [source] table.
  [[nodiscard]] bool AppliesTo(std::string_view name) const {
    return role == name || (role == "all" && name != "source");
  }
};

Result<toml::table> ParseToml(const std::string& text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}", error.description());
  }
}

// VALUE is read as TOML if it is valid TOML, and otherwise as a string.
Result<Override> ParseOverride(const std::string& text) {
  constexpr auto kRoles =
      std::to_array<std::string_view>({"client", "host", "regional", "meta", "source", "all"});
  const size_t dot = text.find('.');
  const size_t equals = text.find('=', dot);
  const std::string role = text.substr(0, dot);
  if (equals != std::string::npos && std::ranges::contains(kRoles, role)) {
    const std::string key = text.substr(dot + 1, equals - dot - 1);
    const std::string value = text.substr(equals + 1);
    if (const Status status = CheckTomlNesting(text); !status)
      return AddContext(status.error(), "--set");
    for (const std::string& literal : {value, std::format("{:?}", value)}) {
      if (auto values = ParseToml(key + '=' + literal)) return Override{role, *std::move(values)};
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "--set {:?}: expected ROLE.KEY=VALUE with a ROLE of {}", text, kRoles);
}

void MergeTables(toml::table& target, const toml::table& values) {
  for (const auto& [key, value] : values) {
    if (value.is_table() && target[key].is_table()) {
      MergeTables(*target[key].as_table(), *value.as_table());
    } else {
      target.insert_or_assign(key, value);
    }
  }
}

toml::array MakeAddressArray(const ClusterLayout& layout, ProcessRole role) {
  toml::array addresses;
  for (const ClusterProcess& process : layout.GetProcesses(role))
    addresses.push_back(process.address);
  return addresses;
}

toml::table MakeCredentialTable(const ClusterLayout& layout, std::string_view profile) {
  if (!layout.settings().is_secure) return {};
  const SecurityConfig files = GetCredentialFiles(layout.credentials_directory(), profile);
  return toml::table{{"ca_file", files.ca_file},
                     {"certificate_file", files.certificate_file},
                     {"key_file", files.key_file}};
}

toml::table MakeSourceTable(const ClusterLayout& layout) {
  const ClusterSettings& settings = layout.settings();
  toml::array import_roots;
  import_roots.insert(import_roots.end(), settings.import_roots.begin(),
                      settings.import_roots.end());
  toml::table table{{"import_roots", import_roots}};
  if (settings.source.empty()) {
    table.insert("endpoints", MakeAddressArray(layout, ProcessRole::kSource));
  } else {
    table.insert(settings.source.contains("://") ? "url" : "directory", settings.source);
  }
  return table;
}

toml::table MakeServerTable(const ClusterLayout& layout, const ClusterProcess& process,
                            std::string_view profile, toml::table table) {
  table.insert("listen", process.address);
  table.insert("metrics_listen", process.metrics_address);
  table.insert("security", MakeCredentialTable(layout, profile));
  return table;
}

toml::table MakeSourceServerTable(const ClusterLayout& layout, const ClusterProcess& process) {
  return MakeServerTable(layout, process, "source",
                         toml::table{{"directory", (process.directory / "data").string()}});
}

toml::table MakeMetaTable(const ClusterLayout& layout, const ClusterProcess& process) {
  toml::table etcd = MakeCredentialTable(layout, "etcd-client");
  etcd.insert("endpoints", MakeAddressArray(layout, ProcessRole::kEtcd));
  return MakeServerTable(layout, process, "meta",
                         toml::table{{"etcd", etcd}, {"source", MakeSourceTable(layout)}});
}

toml::table MakeNodeTable(const ClusterLayout& layout, const ClusterProcess& process) {
  const toml::table cache{{"memory_size", layout.settings().memory_size},
                          {"flash_size", layout.settings().flash_size},
                          {"flash_directory", (process.directory / "flash").string()}};
  toml::table table{{"name", process.name},
                    {"role", GetProcessRoleName(process.role)},
                    {"metadata", MakeAddressArray(layout, ProcessRole::kMeta)},
                    {"state_directory", (process.directory / "state").string()},
                    {"cache", cache},
                    {"source", MakeSourceTable(layout)}};
  if (process.role == ProcessRole::kHost)
    table.insert("socket", (process.directory / kSocketName).string());
  return MakeServerTable(layout, process, "node", std::move(table));
}

// `host` is null for a client without a node.
toml::table MakeClientTable(const ClusterLayout& layout, const ClusterProcess* host) {
  toml::table table{{"metadata", MakeAddressArray(layout, ProcessRole::kMeta)},
                    {"security", MakeCredentialTable(layout, "admin")}};
  if (host != nullptr) {
    table.insert("node_name", host->name);
    table.insert("node_socket", (host->directory / kSocketName).string());
  }
  return table;
}

// etcd reads YAML, of which JSON is a subset.
std::string FormatEtcdConfig(const ClusterLayout& layout, const ClusterProcess& process) {
  const std::string scheme = layout.settings().is_secure ? "https://" : "http://";
  std::string members;
  for (const ClusterProcess& member : layout.GetProcesses(ProcessRole::kEtcd)) {
    members += std::format("{}{}={}{}", members.empty() ? "" : ",", member.name, scheme,
                           member.peer_address);
  }
  OutputJson config = {{"name", process.name},
                       {"data-dir", process.directory / "data"},
                       {"listen-client-urls", scheme + process.address},
                       {"advertise-client-urls", scheme + process.address},
                       {"listen-peer-urls", scheme + process.peer_address},
                       {"initial-advertise-peer-urls", scheme + process.peer_address},
                       {"initial-cluster", members},
                       {"initial-cluster-state", "new"},
                       {"enable-grpc-gateway", true},
                       {"pre-vote", true},
                       {"heartbeat-interval", 50},
                       {"election-timeout", 500},
                       {"quota-backend-bytes", 8 * kGiB},
                       {"logger", "zap"}};
  if (layout.settings().is_secure) {
    const SecurityConfig files = GetCredentialFiles(layout.credentials_directory(), "etcd");
    config["client-transport-security"] = {{"trusted-ca-file", files.ca_file},
                                           {"cert-file", files.certificate_file},
                                           {"key-file", files.key_file},
                                           {"client-cert-auth", true}};
    config["peer-transport-security"] = OutputJson(config["client-transport-security"]);
  }
  return config.dump(2, ' ', false, OutputJson::error_handler_t::replace) + '\n';
}

// Collects validated TOML files, or the first error.
class ConfigFileBuilder {
 public:
  explicit ConfigFileBuilder(std::vector<Override> overrides) : overrides_(std::move(overrides)) {}

  template <typename Parser>
  void AddToml(const std::filesystem::path& path, std::string_view role, toml::table table,
               Parser parse) {
    for (const Override& override : overrides_) {
      if (override.AppliesTo(role)) MergeTables(table, override.values);
    }
    std::ostringstream text;
    text << table << '\n';
    const auto config = ParseConfig(ConfigTable::ParseText(text.view(), path), parse);
    if (files_ && !config) files_ = std::unexpected(config.error());
    AddText(path, text.str());
  }

  void AddText(const std::filesystem::path& path, std::string text) {
    if (files_) files_->emplace(path, std::move(text));
  }

  [[nodiscard]] const Result<ConfigFiles>& files() const { return files_; }

 private:
  std::vector<Override> overrides_;
  Result<ConfigFiles> files_;
};

void AddProcessFiles(ConfigFileBuilder& builder, const ClusterLayout& layout,
                     const ClusterProcess& process) {
  const std::string_view role = GetProcessRoleName(process.role);
  switch (process.role) {
    case ProcessRole::kEtcd:
      return builder.AddText(process.config_file, FormatEtcdConfig(layout, process));
    case ProcessRole::kSource:
      return builder.AddToml(process.config_file, role, MakeSourceServerTable(layout, process),
                             ParseSourceServerConfig);
    case ProcessRole::kMeta:
      return builder.AddToml(process.config_file, role, MakeMetaTable(layout, process),
                             ParseMetaConfig);
    case ProcessRole::kHost:
      builder.AddToml(process.directory / "client.toml", "client",
                      MakeClientTable(layout, &process), ParseClientConfig);
      [[fallthrough]];
    case ProcessRole::kRegional:
      return builder.AddToml(process.config_file, role, MakeNodeTable(layout, process),
                             ParseNodeConfig);
  }
}

}  // namespace

Result<ConfigFiles> GenerateConfigFiles(const ClusterLayout& layout) {
  std::vector<Override> overrides;
  for (const std::string& text : layout.settings().overrides) {
    Result<Override> override = ParseOverride(text);
    if (!override) return std::unexpected(override.error());
    overrides.push_back(*std::move(override));
  }
  ConfigFileBuilder builder(std::move(overrides));
  for (const ClusterProcess& process : layout.processes())
    AddProcessFiles(builder, layout, process);
  const std::vector<ClusterProcess> hosts = layout.GetProcesses(ProcessRole::kHost);
  builder.AddToml(layout.client_config(), "client",
                  MakeClientTable(layout, hosts.empty() ? nullptr : &hosts.front()),
                  ParseClientConfig);
  return builder.files();
}

}  // namespace tidepool
