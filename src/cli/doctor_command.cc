#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>
#include <utility>

#include "base/config.h"
#include "cli/cluster_checks.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/host_checks.h"
#include "cli/json.h"
#include "cli/output.h"
#include "control/cluster_identity.h"
#include "control/meta_channel.h"
#include "io/event_loop.h"
#include "node/node_config.h"
#include "rpc/server_roles.h"

namespace tidepool {
namespace {

constexpr Duration kNodeConnectTimeout = 5s;
constexpr Duration kProbeReadTimeout = 30s;
// Indexed by Severity.
constexpr std::array<std::string_view, 4> kSeverityNames = {"ok", "skipped", "warning", "failure"};

struct DoctorArguments {
  std::filesystem::path config_path;
  std::filesystem::path node_config_path;
  std::vector<std::string> read_paths;
  std::vector<std::string> published_datasets;
  uint64_t host_count = 0;
  bool is_strict = false;
  bool is_json = false;
};

// The name and the result of each check.
using Findings = std::vector<std::pair<std::string, Finding>>;

// Runs the checks that `config` permits. A check is omitted if one that it depends on has failed.
class Examination {
 public:
  Examination(Runtime& runtime, const DoctorArguments& arguments, ClientConfig config,
              Security security, Findings& findings)
      : runtime_(runtime),
        arguments_(arguments),
        config_(std::move(config)),
        security_(std::move(security)),
        findings_(findings),
        node_name_(config_.node_name.empty() ? GetHostName() : config_.node_name),
        rpc_(runtime, security_, {.check_server = MakeMetadataServerCheck(config_.metadata)}) {}

  // Whether Run() found a joined node that is not known to be in this process's mount namespace.
  [[nodiscard]] bool may_node_have_other_mounts() const { return may_node_have_other_mounts_; }

  // Returns whether the metadata service and the source are usable.
  Task<bool> Run() {
    const MetadataFindings metadata =
        co_await CheckMetadata(runtime_, rpc_, config_.metadata, node_name_);
    findings_.emplace_back("metadata", metadata.service);
    findings_.emplace_back("clock", metadata.clock);
    if (!metadata.cluster) co_return false;
    const wire::ClusterDescriptionT& cluster = *metadata.cluster;
    findings_.emplace_back("etcd", CheckEtcdVersion(cluster, config_.metadata));
    const bool is_source_usable = co_await ExamineSource(cluster.source);

    const uint64_t host_count = std::max(cluster.node_count, arguments_.host_count);
    // A process needs one connection for all threads of a peer, and at times a second.
    const uint64_t address_count =
        cluster.address_count > cluster.node_count ? 2 * host_count : host_count;
    // With a node, a client connects to peers only while it bypasses that node.
    const uint64_t client_address_count =
        config_.node_socket.empty() ? std::min(address_count, config_.read.max_connections) : 0;
    findings_.emplace_back("descriptors", CheckDescriptorLimit(getpid(), client_address_count));
    findings_.emplace_back("neighbor_table", CheckNeighborTable(host_count));
    co_await ExamineNode(cluster, address_count);
    co_return is_source_usable;
  }

 private:
  Task<bool> ExamineSource(std::string location) {
    const Result<SourceConfig> source = ApplySourceLocation(config_.source, location);
    Finding finding{Severity::kFailure, source ? "" : source.error().message};
    if (source) {
      findings_.emplace_back("s3_credentials",
                             CheckS3Credentials(*source, runtime_.clock().GetWallTime()));
      finding = co_await CheckSource(runtime_, *source, security_);
    }
    findings_.emplace_back("source", finding);
    co_return finding.severity != Severity::kFailure;
  }

  // Fails if the node is in another cluster. Without `node_name` in the configuration, `cluster`
  // then describes the node under the name that it reports. CheckNode reports a node that has not
  // joined, so a retryable error is ignored.
  Task<Status> IdentifyNode(wire::ClusterDescriptionT& cluster) {
    MetaChannel channel(runtime_, rpc_, {config_.GetNodeAddress()}, 0s,
                        /*resolves_cluster_id=*/false);
    const Result<wire::ClusterIdentityT> identity = co_await WithTimeout(
        runtime_.clock(), kNodeConnectTimeout, channel.Call(kIdentifyCluster, {}));
    if (!identity && identity.error().IsRetryable()) co_return {};
    if (!identity) co_return std::unexpected(identity.error());
    if (config_.node_name.empty() && identity->node_name != node_name_) {
      node_name_ = identity->node_name;
      const MetadataFindings metadata =
          co_await CheckMetadata(runtime_, rpc_, config_.metadata, node_name_);
      if (metadata.cluster) cluster = *metadata.cluster;
    }
    co_return CheckNodeCluster(config_.GetNodeAddress(), identity->cluster_id, cluster.cluster_id);
  }

  Task<> ExamineNode(wire::ClusterDescriptionT cluster, uint64_t address_count) {
    if (config_.node_socket.empty()) {
      findings_.emplace_back("node", Finding{Severity::kSkipped, "node_socket is not set"});
      co_return;
    }
    const Result<PeerIdentity> node = co_await WithTimeout(runtime_.clock(), kNodeConnectTimeout,
                                                           rpc_.Connect(config_.GetNodeAddress()));
    Status comparison;
    if (node) comparison = co_await IdentifyNode(cluster);
    if (!comparison) {
      findings_.emplace_back("node", Finding{Severity::kFailure, comparison.error().message});
      co_return;
    }
    const Status connection =
        node ? Status() : AddContext(node.error(), "reads would bypass the host's node");
    findings_.emplace_back("node", CheckNode(cluster, node_name_, connection));
    if (!node) co_return;
    if (const auto& process = node->process)
      findings_.emplace_back("node_descriptors", CheckDescriptorLimit(process->pid, address_count));
    if (cluster.nodes.empty()) co_return;
    std::error_code error;
    may_node_have_other_mounts_ =
        !node->process ||
        !std::filesystem::equivalent("/proc/self/ns/mnt",
                                     std::format("/proc/{}/ns/mnt", node->process->pid), error);
    Finding flash_errors =
        co_await CheckFlashErrors(runtime_, cluster.nodes.front().metrics_address, security_);
    findings_.emplace_back("flash_errors", std::move(flash_errors));
  }

  Runtime& runtime_;
  const DoctorArguments& arguments_;
  ClientConfig config_;
  Security security_;
  Findings& findings_;
  std::string node_name_;
  RpcClient rpc_;
  bool may_node_have_other_mounts_ = false;
};

Finding CheckFlash(EventLoop& loop, std::filesystem::path node_config_path,
                   const std::filesystem::path& client_config_path,
                   bool may_node_have_other_mounts) {
  const bool may_be_hidden = may_node_have_other_mounts && node_config_path.empty();
  if (node_config_path.empty()) {
    node_config_path = client_config_path.parent_path() / "node.toml";
    if (access(node_config_path.c_str(), R_OK) != 0)
      return MakeFinding(Severity::kSkipped, "pass the node's configuration as --node-config");
  }
  const auto config = ParseConfig(ConfigTable::LoadFile(node_config_path), ParseNodeConfig);
  if (!config) return {Severity::kFailure, config.error().message};
  // A job's container can have the node's configuration without its volume.
  const std::string& directory = config->cache.flash_directory;
  if (may_be_hidden && config->cache.flash_size != 0 && access(directory.c_str(), F_OK) != 0)
    return MakeFinding(Severity::kSkipped, "the node runs, but this process cannot see {}",
                       directory);
  return loop.Run(CheckFlashDirectory(loop, config->cache));
}

Finding CheckPayloadEncryption(const SecurityConfig& security,
                               const std::filesystem::path& client_config_path,
                               std::filesystem::path node_config_path) {
  if (security.certificate_file.empty())
    return MakeFinding(Severity::kSkipped, "the configuration has no [security] credentials");
  if (node_config_path.empty()) node_config_path = client_config_path.parent_path() / "node.toml";
  const auto node = ParseConfig(ConfigTable::LoadFile(node_config_path), ParseNodeConfig);
  std::vector<std::string> paths;
  if (!security.encrypt_payloads) paths.push_back(client_config_path);
  if (node && !node->security.encrypt_payloads) paths.push_back(node_config_path);
  if (paths.empty()) {
    return MakeFinding(Severity::kOk, "the {} all data inside TLS",
                       node ? "client and the node send" : "client sends");
  }
  return MakeFinding(Severity::kWarning,
                     "security.encrypt_payloads is false in {:n:}: anyone on the network can read "
                     "and forge data",
                     paths);
}

// Reads the first byte of the first non-empty object with the key prefix of `path`.
Status ProbeRead(const Client& client, const std::string& path) {
  return RunWithVersion({client}, path, {}, [](const VersionContext& context) -> Status {
    for (std::optional<std::string> start_after = ""; start_after;) {
      const Result<ListPage> page =
          context.version.List({.prefix = context.key, .start_after = *start_after});
      if (!page) return std::unexpected(page.error());
      for (const ObjectInfo& object : page->objects) {
        if (object.size == 0) continue;
        return DiscardValue(context.version.Read(object.key, 0, 1, {.timeout = kProbeReadTimeout}));
      }
      start_after = page->next_start_after;
    }
    return MakeError(ErrorCode::kNotFound, "no key of a non-empty object starts with {:?}",
                     context.key);
  });
}

// Uploads one object to a new draft, and aborts the draft.
Status ProbePublish(const Client& client, const std::string& dataset) {
  Result<Draft> draft = client.Publish(dataset);
  if (!draft) return std::unexpected(draft.error());
  const Status uploaded =
      draft->Write("probe", AsBytes(dataset)).and_then([&] { return draft->Finish(); });
  const Status aborted = draft->Abort();
  return uploaded ? aborted : uploaded;
}

void ProbeDatasets(const DoctorArguments& arguments, Findings& findings) {
  const Result<Client> client =
      Client::Connect({.config_path = arguments.config_path, .bypasses_caches = true});
  const auto run_probe = [&](std::string name, const std::string& argument, auto probe) {
    const Status status = client.and_then(std::bind_back(probe, argument));
    findings.emplace_back(std::move(name), status ? Finding{Severity::kOk, argument}
                                                  : MakeFinding(Severity::kFailure, "{}: {}",
                                                                argument, status.error().message));
  };
  for (const std::string& path : arguments.read_paths) run_probe("read", path, ProbeRead);
  for (const std::string& name : arguments.published_datasets)
    run_probe("publish", name, ProbePublish);
}

Result<Findings> RunChecks(const DoctorArguments& arguments) {
  const Result<std::filesystem::path> path = FindClientConfig(arguments.config_path);
  const auto config = ParseConfig(path.and_then(ConfigTable::LoadFile), ParseClientConfig);
  if (!config) return std::unexpected(config.error());
  std::vector<CertificateSummary> server_certificates;
  CertificateObserver observer = [&](CertificateSummary certificate) {
    server_certificates.push_back(std::move(certificate));
  };
  const std::unique_ptr<EventLoop> loop = EventLoop::Create();
  const Result<Security> security = LoadSecurity(config->security);
  if (security) ObservePeerCertificates(*security, observer);
  Findings findings = {
      {"certificate", security ? CheckCertificate(config->security, loop->clock().GetWallTime())
                               : Finding{Severity::kFailure, security.error().message}}};
  bool may_node_have_other_mounts = false;
  const auto examine_cluster = [&]() -> Task<bool> {
    Examination examination(*loop, arguments, *config, *security, findings);
    const bool has_usable_services = co_await examination.Run();
    may_node_have_other_mounts = examination.may_node_have_other_mounts();
    co_return has_usable_services;
  };
  const bool is_usable = security && loop->Run(examine_cluster());
  if (!server_certificates.empty()) {
    const auto first_to_expire =
        std::ranges::min(server_certificates, {}, &CertificateSummary::expiration_time);
    findings.emplace_back("server_certificates",
                          CheckExpiration(first_to_expire, loop->clock().GetWallTime()));
  }
  findings.emplace_back(
      "encryption", CheckPayloadEncryption(config->security, *path, arguments.node_config_path));
  findings.emplace_back(
      "flash", CheckFlash(*loop, arguments.node_config_path, *path, may_node_have_other_mounts));
  if (is_usable) ProbeDatasets(arguments, findings);
  return findings;
}

Status RunDoctor(const DoctorArguments& arguments) {
  const Result<Findings> findings = RunChecks(arguments);
  if (!findings) return std::unexpected(findings.error());
  Table table = {{"CHECK", "RESULT", "DETAIL"}};
  OutputJson json = OutputJson::array();
  std::vector<std::string> failed_checks;
  for (const auto& [name, finding] : *findings) {
    const std::string result(kSeverityNames.at(std::to_underlying(finding.severity)));
    table.push_back({name, result, finding.message});
    json.push_back({{"check", name}, {"result", result}, {"detail", finding.message}});
    if (finding.severity >= (arguments.is_strict ? Severity::kWarning : Severity::kFailure))
      failed_checks.push_back(name);
  }
  if (arguments.is_json) {
    PrintJson(json);
  } else {
    PrintTable(table);
  }
  if (Status flushed = FlushOutput(); !flushed || failed_checks.empty()) return flushed;
  return MakeError(ErrorCode::kConflict, "this host failed the checks: {:n:}", failed_checks);
}

}  // namespace

void AddDoctorCommand(CLI::App& app) {
  const auto arguments = std::make_shared<DoctorArguments>();
  CLI::App& command = *app.add_subcommand("doctor", "Check this host before a job");
  AddClientConfigOption(command, arguments->config_path);
  command
      .add_option("--node-config", arguments->node_config_path,
                  "The file of the host's node (default: node.toml beside the client.toml)")
      ->type_name("FILE");
  command.add_option("--read", arguments->read_paths, "Also read one byte of it from the source")
      ->type_name("DATASET[@VERSION][/KEY]");
  command
      .add_option("--publish", arguments->published_datasets,
                  "Also upload one object to a draft of it, and abort the draft")
      ->type_name("DATASET");
  command
      .add_option("--hosts", arguments->host_count,
                  "Check the limits for this many hosts, if fewer have joined")
      ->check(CLI::Range(1, 1'000'000));
  command.add_flag("--strict", arguments->is_strict, "Also fail after a warning");
  AddJsonFlag(command, arguments->is_json);
  command.group(kClusterGroup)
      ->footer(
          "Run it with the job's user, environment and limits.\n\nExample:\n"
          "  tidepool doctor --read tokens --publish checkpoints");
  SetAction(command, [arguments] { return RunDoctor(*arguments); });
}

}  // namespace tidepool
