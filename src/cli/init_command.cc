#include "cli/command.h"
#include "cli/commands.h"
#include "cli/credentials.h"
#include "cli/output.h"

namespace tidepool {
namespace {

struct InitArguments {
  std::string directory = "credentials";
  std::vector<std::string> server_names;
  int64_t lifetime_days = CredentialOptions().lifetime.count();
  std::string profile;
  std::string name;
};

// Accepts letters, digits and the characters of `punctuation`.
CLI::Validator MakeNameValidator(std::string_view punctuation) {
  return MakeValidator([punctuation](const std::string& name) -> Status {
    const auto is_allowed = [&](unsigned char character) {
      return std::isalnum(character) != 0 || punctuation.contains(character);
    };
    if (!name.empty() && std::ranges::all_of(name, is_allowed)) return {};
    return MakeError(ErrorCode::kInvalidArgument, "{:?} must consist of letters, digits and {:?}",
                     name, punctuation);
  });
}

Result<std::vector<Credential>> CreateCredentials(const InitArguments& arguments) {
  const CredentialOptions options{arguments.directory, arguments.server_names,
                                  std::chrono::days(arguments.lifetime_days)};
  if (arguments.name.empty()) return InitializeCredentials(options);
  return IssueCredential(options, arguments.profile, arguments.name)
      .transform([](const Credential& credential) { return std::vector{credential}; });
}

void PrintCredentials(const std::vector<Credential>& credentials) {
  Table table = {{"ROLE", "CA_FILE", "CERTIFICATE_FILE", "KEY_FILE", "STATE"}};
  for (const auto& [profile, files, is_new] : credentials) {
    table.push_back({profile, files.ca_file, files.certificate_file, files.key_file,
                     is_new ? "created" : "kept"});
  }
  PrintTable(table);
}

}  // namespace

void AddInitCommand(CLI::App& app) {
  auto arguments = std::make_shared<InitArguments>();
  CLI::App& command =
      *app.add_subcommand("init", "Create certificate authorities and role certificates");
  command.add_option("DIRECTORY", arguments->directory, "Where the credentials are kept")
      ->capture_default_str();
  AddListOption(command, "--host", arguments->server_names,
                "A DNS name or IP address for the server certificates; list every etcd member")
      ->allow_extra_args(false)
      ->type_name("HOST,...")
      ->check(MakeNameValidator(".-:*,"));
  command.add_option("--days", arguments->lifetime_days, "The lifetime of new certificates")
      ->capture_default_str()
      ->check(CLI::Range(1, 3650));
  CLI::Option* name =
      command.add_option("--name", arguments->name, "Issue only this further identity")
          ->check(MakeNameValidator("._-@"));
  CLI::Option* role = command.add_option("--role", arguments->profile, "The role of --name")
                          ->check(CLI::IsMember(GetCredentialProfiles()))
                          ->needs(name);
  name->needs(role);
  command.group(kClusterGroup)
      ->footer(
          "Existing certificates are never replaced. docs/security.md says where each file "
          "goes.\n\n"
          "Examples:\n"
          "  tidepool init credentials --host 10.0.0.1,10.0.0.2,10.0.0.3\n"
          "  tidepool init credentials --name alice --role reader");
  SetAction(command,
            [arguments] { return CreateCredentials(*arguments).transform(PrintCredentials); });
}

}  // namespace tidepool
