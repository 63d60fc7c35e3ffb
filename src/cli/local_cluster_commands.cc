#include <optional>
#include <ranges>

#include "base/units.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/local_cluster.h"
#include "cli/output.h"

namespace tidepool {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMaxHostCount = 512;

struct ClusterArguments {
  std::string data_directory;
  std::vector<std::string> only;
  bool is_json = false;

  [[nodiscard]] fs::path GetDirectory() const {
    const fs::path path =
        data_directory.empty() ? GetDefaultDataDirectory() : fs::path(data_directory);
    return (fs::weakly_canonical(fs::absolute(path)) / "").parent_path();
  }
};

// An absent option keeps the cluster's stored setting.
struct UpArguments {
  ClusterArguments cluster;
  std::optional<uint32_t> host_count;
  std::optional<std::string> source;
  std::optional<std::string> memory_size;
  std::optional<std::string> flash_size;
  std::vector<std::string> import_roots;
  std::vector<std::string> overrides;
  bool is_secure = false;
  std::string timeout = "60s";
};

std::string ResolveLocation(const std::string& location) {
  return location.contains("://") ? location : fs::absolute(location).lexically_normal().string();
}

void UpdateSettings(const UpArguments& arguments, ClusterSettings& settings) {
  settings.host_count = arguments.host_count.value_or(settings.host_count);
  settings.source = arguments.source.transform(ResolveLocation).value_or(settings.source);
  settings.memory_size = arguments.memory_size.value_or(settings.memory_size);
  settings.flash_size = arguments.flash_size.value_or(settings.flash_size);
  settings.is_secure = settings.is_secure || arguments.is_secure;
  if (!arguments.import_roots.empty()) {
    settings.import_roots.assign_range(arguments.import_roots |
                                       std::views::transform(ResolveLocation));
  }
  if (!arguments.overrides.empty()) settings.overrides = arguments.overrides;
}

void PrintCluster(const ClusterLayout& layout, const std::vector<ClusterProcess>& processes,
                  bool is_default) {
  Table table = {{"PROCESS", "PID", "ADDRESS", "METRICS"}};
  for (const ClusterProcess& process : processes) {
    const std::optional<pid_t> pid = FindDaemon(process.daemon);
    table.push_back(
        {process.name, pid ? std::to_string(*pid) : "", process.address, process.metrics_address});
  }
  PrintTable(table);
  PrintLine("\nConfiguration, logs and data are in {}", EscapeText(layout.directory().string()));
  if (!is_default)
    PrintLine("To use this cluster: export TIDEPOOL_CONFIG={:?}", layout.client_config().string());
}

Status RunUp(const UpArguments& arguments) {
  const fs::path directory = arguments.cluster.GetDirectory();
  if (fs::create_directories(directory)) fs::permissions(directory, fs::perms::owner_all);
  const Result<FileDescriptor> lock = LockCluster(directory);
  if (!lock) return std::unexpected(lock.error());
  const auto layout = ConfigureCluster(directory, std::bind_front(UpdateSettings, arguments));
  if (!layout) return std::unexpected(layout.error());
  const auto processes = SelectProcesses(*layout, arguments.cluster.only);
  if (!processes) return std::unexpected(processes.error());
  return StartProcesses(*layout, *processes, *ParseDuration(arguments.timeout)).transform([&] {
    if (arguments.cluster.is_json) return PrintLine("{}", layout->FormatDescription());
    PrintCluster(*layout, *processes, arguments.cluster.data_directory.empty());
  });
}

Status RunDown(const ClusterArguments& arguments) {
  const fs::path directory = arguments.GetDirectory();
  if (!fs::exists(directory)) {
    return MakeError(ErrorCode::kNotFound, "no cluster was created at {}", directory.string());
  }
  const Result<FileDescriptor> lock = LockCluster(directory);
  if (!lock) return std::unexpected(lock.error());
  return ClusterLayout::LoadSettings(directory)
      .and_then([&](const ClusterSettings& settings) {
        return SelectProcesses({directory, settings}, arguments.only);
      })
      .and_then(StopProcesses)
      .transform([&](size_t count) {
        PrintResult(arguments.is_json, {{"stopped_count", count}},
                    std::format("Stopped {} of the cluster's processes. Its data remains in {}",
                                count, directory.string()));
      });
}

void AddClusterArguments(CLI::App& command, ClusterArguments& arguments) {
  command
      .add_option("--data-dir", arguments.data_directory,
                  "The cluster's directory (default: ~/.local/state/tidepool)")
      ->type_name("DIR");
  AddListOption(command, "--only", arguments.only,
                "Only these processes or roles, such as host-1 or meta")
      ->type_name("NAME,...");
  AddJsonFlag(command, arguments.is_json);
  command.group(kClusterGroup);
}

void AddUpCommand(CLI::App& app) {
  auto arguments = std::make_shared<UpArguments>();
  const ClusterSettings defaults;
  CLI::App& command = *app.add_subcommand("up", "Start a whole cluster on this machine");
  command.add_option("--hosts", arguments->host_count, "The number of host nodes")
      ->type_name("N")
      ->default_str(std::to_string(defaults.host_count))
      ->check(CLI::Range(0U, kMaxHostCount).description(""));
  AddClusterArguments(command, arguments->cluster);
  command.add_option("--memory", arguments->memory_size, "Each node's memory cache")
      ->type_name("SIZE")
      ->default_str(defaults.memory_size)
      ->check(MakeValidator(ParseSize));
  command.add_option("--flash", arguments->flash_size, "Each node's flash cache")
      ->type_name("SIZE")
      ->default_str(defaults.flash_size)
      ->check(MakeValidator(ParseSize));
  command
      .add_option("--source", arguments->source,
                  "Use s3://BUCKET/PREFIX or a directory instead of a source server")
      ->type_name("LOCATION");
  command
      .add_option("--import-root", arguments->import_roots,
                  "Allow imports from below this location; repeatable")
      ->type_name("LOCATION");
  command.add_flag("--secure", arguments->is_secure,
                   "Create credentials and use mutual TLS on every link");
  command
      .add_option("--set", arguments->overrides,
                  "Set a configuration key of the role client, host, regional, meta or source; "
                  "'all' means all but source. Repeatable")
      ->type_name("ROLE.KEY=VALUE");
  command
      .add_option("--timeout", arguments->timeout,
                  "The wait for each role's readiness; 0 does not wait")
      ->type_name("DURATION")
      ->capture_default_str()
      ->check(MakeValidator(ParseDuration));
  command.footer(
      "Starts three etcd members, a source server, two metadata nodes, a regional node and the\n"
      "hosts. Settings are remembered, and processes that already run are left alone.\n\n"
      "Examples:\n"
      "  tidepool up\n"
      "  tidepool up --hosts 8 --data-dir /tmp/pool --set source.limits.read_rate=100MiB/s");
  SetAction(command, [arguments] { return RunUp(*arguments); });
}

}  // namespace

void AddLocalClusterCommands(CLI::App& app) {
  AddUpCommand(app);
  auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& down = *app.add_subcommand("down", "Stop the cluster of 'up' and keep its data");
  AddClusterArguments(down, *arguments);
  SetAction(down, [arguments] { return RunDown(*arguments); });
}

}  // namespace tidepool
