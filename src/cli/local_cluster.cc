#include "cli/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>
#include <random>
#include <ranges>

#include "cli/cluster_config_files.h"
#include "cli/credentials.h"
#include "cli/output_file.h"
#include "cli/readiness.h"

namespace tidepool {
namespace {

namespace fs = std::filesystem;

constexpr Duration kShutdownGracePeriod = 15s;
// An etcd leader spends seconds trying to hand over to members that are stopping too.
constexpr Duration kEtcdShutdownGracePeriod = 300ms;

std::string ChooseLoopbackAddress() {
  std::random_device device;
  std::uniform_int_distribution octet(1, 254);
  return std::format("127.{}.{}.{}", octet(device), octet(device), octet(device));
}

bool IsRunning(const ClusterProcess& process) { return FindDaemon(process.daemon).has_value(); }

// Groups processes into stages, each of which depends only on earlier ones.
auto GetStages(const std::vector<ClusterProcess>& processes) {
  return processes |
         std::views::chunk_by([](const ClusterProcess& left, const ClusterProcess& right) {
           return left.role == right.role || left.role == ProcessRole::kRegional;
         });
}

Status CheckReconfigurable(const ClusterLayout& previous, const ClusterSettings& settings) {
  ClusterSettings grown = previous.settings();
  if (settings.source != grown.source) {
    return MakeError(ErrorCode::kConflict,
                     "the source of the cluster in {} cannot change; use another --data-dir",
                     previous.directory().string());
  }
  if (settings.is_secure != grown.is_secure) {
    return MakeError(ErrorCode::kConflict,
                     "the cluster in {} was created without --secure; use another --data-dir",
                     previous.directory().string());
  }
  grown.host_count = std::max(grown.host_count, settings.host_count);
  if (settings != grown && std::ranges::any_of(previous.processes(), IsRunning)) {
    return MakeError(ErrorCode::kConflict,
                     "the cluster in {} runs with other settings; run 'tidepool down' first",
                     previous.directory().string());
  }
  return {};
}

Status WriteClusterFiles(const ClusterLayout& layout, const ConfigFiles& previous_files) {
  const Result<ConfigFiles> files = GenerateConfigFiles(layout);
  if (!files) return std::unexpected(files.error());
  const ClusterSettings& settings = layout.settings();
  if (settings.is_secure) {
    const auto credentials =
        InitializeCredentials({layout.credentials_directory(), {settings.address}});
    if (!credentials) return std::unexpected(credentials.error());
  }
  for (const auto& [path, text] : *files) {
    if (previous_files.contains(path) && previous_files.at(path) == text && fs::exists(path))
      continue;
    // The files are private because --set may put S3 credentials in them.
    if (Status written = WriteTextFile(path, text, 0600); !written) return written;
  }
  return layout.SaveDescription();
}

Status StartStages(const ClusterLayout& layout, const std::vector<ClusterProcess>& processes,
                   Duration timeout) {
  for (const auto stage : GetStages(processes)) {
    for (const ClusterProcess& process : stage) {
      if (Status started = StartDaemon(process.daemon); !started) return started;
    }
    if (timeout == 0s) continue;
    if (Status ready = WaitUntilReady(layout, stage, timeout); !ready) return ready;
  }
  return timeout == 0s ? Status() : WaitForMemberLists(layout, processes, timeout);
}

}  // namespace

Result<FileDescriptor> LockCluster(const fs::path& directory) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0) {
    return MakeSystemError(errno, "cannot open the data directory " + directory.string());
  }
  return lock;
}

Result<ClusterLayout> ConfigureCluster(const fs::path& directory,
                                       const std::function<void(ClusterSettings&)>& update) {
  const Result<ClusterSettings> stored = ClusterLayout::LoadSettings(directory);
  if (!stored && stored.error().code != ErrorCode::kNotFound)
    return std::unexpected(stored.error());
  ClusterSettings settings = stored.value_or(ClusterSettings{.address = ChooseLoopbackAddress()});
  update(settings);

  Result<ConfigFiles> previous_files;
  if (stored) {
    const ClusterLayout previous(directory, *stored);
    previous_files = CheckReconfigurable(previous, settings).and_then([&] {
      return GenerateConfigFiles(previous);
    });
  } else if (settings.source.starts_with('/')) {
    fs::create_directories(settings.source);
  }
  ClusterLayout layout(directory, settings);
  return previous_files.and_then(std::bind_front(WriteClusterFiles, layout)).transform([&] {
    return layout;
  });
}

Result<std::vector<ClusterProcess>> SelectProcesses(const ClusterLayout& layout,
                                                    const std::vector<std::string>& names) {
  if (names.empty()) return layout.processes();
  const auto matches = [](const ClusterProcess& process, const std::string& name) {
    return name == process.name || name == GetProcessRoleName(process.role);
  };
  for (const std::string& name : names) {
    if (std::ranges::none_of(layout.processes(), std::bind_back(matches, name))) {
      return MakeError(ErrorCode::kNotFound, "the cluster has no process or role {:?}", name);
    }
  }
  std::vector<ClusterProcess> selected = layout.processes();
  std::erase_if(selected, [&](const ClusterProcess& process) {
    return std::ranges::none_of(names, std::bind_front(matches, process));
  });
  return selected;
}

Status StartProcesses(const ClusterLayout& layout, std::vector<ClusterProcess> processes,
                      Duration timeout) {
  std::erase_if(processes, IsRunning);
  Status started = StartStages(layout, processes, timeout);
  if (!started) (void)StopProcesses(processes);
  return started;
}

Result<size_t> StopProcesses(std::vector<ClusterProcess> processes) {
  std::erase_if(processes, std::not_fn(IsRunning));
  for (const auto stage : GetStages(processes) | std::views::reverse) {
    const auto daemons = stage | std::views::transform(&ClusterProcess::daemon);
    const bool is_etcd = stage.front().role == ProcessRole::kEtcd;
    const Status stopped = StopDaemons(std::ranges::to<std::vector>(daemons),
                                       is_etcd ? kEtcdShutdownGracePeriod : kShutdownGracePeriod);
    if (!stopped) return std::unexpected(stopped.error());
  }
  return processes.size();
}

}  // namespace tidepool
