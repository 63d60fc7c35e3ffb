#include <memory>

#include "base/units.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/server_commands.h"
#include "gateway/gateway.h"

namespace tidepool {
namespace {

void AddAccessOptions(CLI::App& command, GatewayConfig& config) {
  command
      .add_option("--access-key-id", config.credentials.access_key_id,
                  "Require SigV4 signatures with this key")
      ->envname("TIDEPOOL_GATEWAY_ACCESS_KEY_ID");
  command
      .add_option("--secret-access-key", config.credentials.secret_access_key,
                  "Its secret. Prefer the variable, since other users can see arguments")
      ->envname("TIDEPOOL_GATEWAY_SECRET_ACCESS_KEY");
  command.add_flag(
      "--insecure", config.insecure,
      "Run without a required key or TLS. Without a key, anyone who connects can read");
  CLI::Option* certificate = command.add_option("--tls-certificate", config.certificate_file,
                                                "Serve HTTPS with this PEM certificate chain");
  CLI::Option* key = command.add_option("--tls-key", config.key_file, "The certificate's PEM key");
  certificate->needs(key)->check(CLI::ExistingFile);
  key->needs(certificate)->check(CLI::ExistingFile);
}

}  // namespace

void AddGatewayCommand(CLI::App& app) {
  auto config = std::make_shared<GatewayConfig>();
  CLI::App& command = *app.add_subcommand("gateway", "Serve datasets as read-only S3 buckets");
  command.add_option("-c,--config", config->client_config_path, "The cluster's client.toml");
  command.add_option("--listen", config->listen, "The S3 endpoint")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command.add_option("--metrics-listen", config->metrics_listen, "Serve /metrics and /healthz")
      ->type_name("HOST:PORT");
  command.add_option("--threads", config->thread_count, "Default: one per core, up to 8")
      ->check(CLI::Range(1, 256));
  command
      .add_option_function<std::string>(
          "--pin-timeout",
          [config](const std::string& text) { config->pin_timeout = *ParseDuration(text); },
          "Release a version after it has been idle for this long")
      ->check(MakeValidator(ParseDuration))
      ->type_name("DURATION")
      ->default_str(FormatDuration(config->pin_timeout));
  AddAccessOptions(command, *config);
  command.group(kServerGroup)
      ->footer(
          "The bucket is the dataset, and a key starts with the version. Example:\n"
          "  aws --endpoint-url http://127.0.0.1:7480 --no-sign-request s3 ls s3://tokens/1/");
  SetAction(command, [config] {
    PrepareServerProcess();
    return RunGateway(*config);
  });
}

}  // namespace tidepool
