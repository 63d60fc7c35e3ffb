#include "cli/cluster_layout.h"

#include <array>
#include <fstream>
#include <ranges>

#include "cli/json.h"
#include "cli/output_file.h"

namespace tidepool {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterSettings, address, host_count, is_secure, source,
                                   import_roots, memory_size, flash_size, overrides)

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDescriptionFile = "cluster.json";
// A single member can lose acknowledged writes before etcd 3.4.21 (etcd issue 14370).
constexpr uint32_t kEtcdMemberCount = 3;
constexpr uint32_t kMetadataNodeCount = 2;
// Below the ephemeral ports. A node's shards listen on consecutive ports.
constexpr uint16_t kFirstPort = 17000;
constexpr uint16_t kPortsPerProcess = 20;

// Prefers the etcd that is packaged beside `tidepool` to the one on PATH.
std::string FindEtcd(const fs::path& executable) {
  const fs::path packaged = executable.parent_path() / "etcd";
  return fs::exists(packaged) ? packaged.string() : "etcd";
}

}  // namespace

std::string_view GetProcessRoleName(ProcessRole role) {
  constexpr std::array kNames = {"etcd", "source", "meta", "regional", "host"};
  return kNames.at(std::to_underlying(role));
}

ClusterLayout::ClusterLayout(fs::path directory, ClusterSettings settings)
    : directory_(std::move(directory)), settings_(std::move(settings)) {
  const auto add_numbered = [&](ProcessRole role, uint32_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      AddProcess(role, std::format("{}-{}", GetProcessRoleName(role), index));
    }
  };
  add_numbered(ProcessRole::kEtcd, kEtcdMemberCount);
  if (settings_.source.empty()) AddProcess(ProcessRole::kSource, "source");
  add_numbered(ProcessRole::kMeta, kMetadataNodeCount);
  AddProcess(ProcessRole::kRegional, "regional");
  add_numbered(ProcessRole::kHost, settings_.host_count);
}

void ClusterLayout::AddProcess(ProcessRole role, std::string name) {
  const auto get_address = [&](size_t offset) {
    return FormatHostPort(settings_.address,
                          kFirstPort + processes_.size() * kPortsPerProcess + offset);
  };
  const fs::path directory = directory_ / name;
  ClusterProcess process{.name = std::move(name),
                         .role = role,
                         .directory = directory,
                         .config_file = directory / "config.toml",
                         .address = get_address(0),
                         .metrics_address = get_address(kPortsPerProcess - 1),
                         .daemon = {.log_file = directory / "log", .pid_file = directory / "pid"}};
  const fs::path executable = fs::read_symlink("/proc/self/exe");
  if (role == ProcessRole::kEtcd) {
    process.config_file.replace_extension("json");
    process.peer_address = get_address(1);
    process.metrics_address = process.address;
    process.daemon.command = {FindEtcd(executable), "--config-file", process.config_file};
  } else {
    const std::string subcommand(process.IsNode() ? "node" : GetProcessRoleName(role));
    process.daemon.command = {executable, subcommand, "--config", process.config_file};
  }
  processes_.push_back(std::move(process));
}

Result<ClusterSettings> ClusterLayout::LoadSettings(const fs::path& directory) {
  const fs::path path = directory / kDescriptionFile;
  std::ifstream stream(path);
  if (!stream) return MakeSystemError(errno, "no cluster was created at " + path.string());
  try {
    const OutputJson description = OutputJson::parse(stream);
    const fs::path original = description.at("client_config").get<fs::path>().parent_path();
    if (std::error_code error_code; !fs::equivalent(original, directory, error_code)) {
      return MakeError(ErrorCode::kConflict,
                       "{} is a copy of the cluster in {}, or was moved from there; a cluster runs "
                       "only in the directory in which it was created",
                       directory.string(), original.string());
    }
    return description.at("settings").get<ClusterSettings>();
  } catch (const OutputJson::exception& error) {
    return MakeError(ErrorCode::kMalformedData, "{}: {}", path.string(), error.what());
  }
}

Status ClusterLayout::SaveDescription() const {
  return WriteTextFile(directory_ / kDescriptionFile, FormatDescription() + '\n', 0600);
}

std::string ClusterLayout::FormatDescription() const {
  OutputJson description = {{"client_config", client_config()}, {"settings", settings_}};
  for (const ClusterProcess& process : processes_) {
    description["processes"].push_back({{"name", process.name},
                                        {"role", GetProcessRoleName(process.role)},
                                        {"address", process.address},
                                        {"metrics_address", process.metrics_address},
                                        {"directory", process.directory},
                                        {"config_file", process.config_file},
                                        {"log_file", process.daemon.log_file},
                                        {"pid_file", process.daemon.pid_file},
                                        {"command", process.daemon.command}});
  }
  return description.dump(2, ' ', false, OutputJson::error_handler_t::replace);
}

std::vector<ClusterProcess> ClusterLayout::GetProcesses(ProcessRole role) const {
  const auto has_role = [role](const ClusterProcess& process) { return process.role == role; };
  return processes_ | std::views::filter(has_role) | std::ranges::to<std::vector>();
}

}  // namespace tidepool
