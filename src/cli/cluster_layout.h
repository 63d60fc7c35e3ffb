#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "cli/daemon.h"
#include "io/address.h"

namespace tidepool {

// What `tidepool up` remembers about a local cluster.
struct ClusterSettings {
  // Each cluster has a loopback address of its own, so its ports are fixed across restarts and
  // never collide with those of another cluster.
  std::string address;
  uint32_t host_count = 3;
  bool is_secure = false;
  std::string source;  // An s3:// URL or a directory. If empty, the cluster runs a source server.
  std::vector<std::string> import_roots;
  std::string memory_size = "256 MiB";
  std::string flash_size = "1 GiB";
  std::vector<std::string> overrides;  // "ROLE.KEY=VALUE", applied in order.

  bool operator==(const ClusterSettings&) const = default;
};

// In the order in which they start.
enum class ProcessRole : uint8_t { kEtcd, kSource, kMeta, kRegional, kHost };

std::string_view GetProcessRoleName(ProcessRole role);

struct ClusterProcess {
  std::string name;
  ProcessRole role = ProcessRole::kHost;
  std::filesystem::path directory;
  std::filesystem::path config_file;
  Address address;
  Address peer_address;  // Only etcd uses it.
  Address metrics_address;
  Daemon daemon;

  [[nodiscard]] bool IsNode() const { return role >= ProcessRole::kRegional; }
};

// The processes and files of a cluster on one machine.
class ClusterLayout {
 public:
  // `directory` is absolute.
  ClusterLayout(std::filesystem::path directory, ClusterSettings settings);

  // Reads the cluster.json of `directory`, or fails with kNotFound. It fails with kConflict for a
  // copied or moved directory, whose configuration files name the original's disks and addresses.
  static Result<ClusterSettings> LoadSettings(const std::filesystem::path& directory);

  // Writes cluster.json: the settings, and a description of each process for other tools.
  Status SaveDescription() const;
  [[nodiscard]] std::string FormatDescription() const;

  [[nodiscard]] std::vector<ClusterProcess> GetProcesses(ProcessRole role) const;

  [[nodiscard]] const ClusterSettings& settings() const { return settings_; }
  [[nodiscard]] const std::vector<ClusterProcess>& processes() const { return processes_; }
  [[nodiscard]] const std::filesystem::path& directory() const { return directory_; }
  [[nodiscard]] std::filesystem::path client_config() const { return directory_ / "client.toml"; }
  [[nodiscard]] std::filesystem::path credentials_directory() const {
    return directory_ / "credentials";
  }

 private:
  void AddProcess(ProcessRole role, std::string name);

  std::filesystem::path directory_;
  ClusterSettings settings_;
  std::vector<ClusterProcess> processes_;
};

}  // namespace tidepool
