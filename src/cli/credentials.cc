#include "cli/credentials.h"

#include <algorithm>
#include <ranges>

#include "cli/certificate.h"

namespace tidepool {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kClusterAuthority = "ca";
// etcd grants full access to any certificate that it trusts, so it has an authority of its own.
constexpr std::string_view kEtcdAuthority = "etcd-ca";
constexpr std::chrono::days kAuthorityLifetime{3650};

struct Profile {
  std::string name;
  std::string_view authority;
  std::vector<Role> roles;
  bool is_server = false;
};

const std::vector<Profile> kProfiles = {
    {"reader", kClusterAuthority, {Role::kReader}},
    {"publisher", kClusterAuthority, {Role::kReader, Role::kPublisher}},
    {"admin", kClusterAuthority, {Role::kReader, Role::kPublisher, Role::kAdmin}},
    {"node", kClusterAuthority, {Role::kReader, Role::kNode}, true},
    {"meta", kClusterAuthority, {Role::kReader, Role::kPublisher, Role::kAdmin}, true},
    {"source", kClusterAuthority, {}, true},
    {"etcd", kEtcdAuthority, {}, true},
    {"etcd-client", kEtcdAuthority, {}},
};

const Profile& GetProfile(std::string_view name) {
  return *std::ranges::find(kProfiles, name, &Profile::name);
}

CertificateFiles GetFiles(const fs::path& directory, std::string_view name) {
  return {directory / std::format("{}.crt", name), directory / std::format("{}.key", name)};
}

Status EnsureAuthority(const fs::path& directory, std::string_view name) {
  const CertificateFiles files = GetFiles(directory, name);
  if (fs::exists(files.certificate)) return {};
  const bool has_issued = std::ranges::any_of(kProfiles, [&](const Profile& profile) {
    return profile.authority == name && fs::exists(GetFiles(directory, profile.name).certificate);
  });
  if (has_issued) {
    return MakeError(ErrorCode::kConflict,
                     "{} is missing, but certificates that it signed exist; restore it or use an "
                     "empty directory",
                     files.certificate.string());
  }
  return CreateAuthority(
      {.common_name = std::format("tidepool-{}", name), .lifetime = kAuthorityLifetime}, files);
}

}  // namespace

std::vector<std::string> GetCredentialProfiles() {
  return kProfiles | std::views::transform(&Profile::name) | std::ranges::to<std::vector>();
}

SecurityConfig GetCredentialFiles(const fs::path& directory, std::string_view profile,
                                  std::string_view name) {
  const CertificateFiles files = GetFiles(directory, name.empty() ? profile : name);
  return {.ca_file = GetFiles(directory, GetProfile(profile).authority).certificate,
          .certificate_file = files.certificate,
          .key_file = files.key};
}

Result<std::vector<Credential>> InitializeCredentials(const CredentialOptions& options) {
  if (fs::create_directories(options.directory))
    fs::permissions(options.directory, fs::perms::owner_all);
  std::vector<Credential> credentials;
  for (const Profile& profile : kProfiles) {
    const auto credential =
        EnsureAuthority(options.directory, profile.authority).and_then([&]() -> Result<Credential> {
          const SecurityConfig files = GetCredentialFiles(options.directory, profile.name);
          if (fs::exists(files.certificate_file)) return Credential{profile.name, files};
          return IssueCredential(options, profile.name, profile.name);
        });
    if (!credential) return std::unexpected(credential.error());
    credentials.push_back(*credential);
  }
  return credentials;
}

Result<Credential> IssueCredential(const CredentialOptions& options, const std::string& profile,
                                   const std::string& name) {
  const Profile& settings = GetProfile(profile);
  const CertificateFiles output = GetFiles(options.directory, name);
  if (fs::exists(output.certificate)) {
    return MakeError(ErrorCode::kAlreadyExists, "{} exists; remove it to issue a new certificate",
                     output.certificate.string());
  }
  CertificateRequest request{
      .common_name = name, .roles = settings.roles, .lifetime = options.lifetime};
  if (settings.is_server) {
    request.server_names = {"tidepool", "localhost", "127.0.0.1", "::1"};
    request.server_names.append_range(options.server_names);
  }
  return IssueCertificate(request, GetFiles(options.directory, settings.authority), output)
      .transform([&] {
        return Credential{profile, GetCredentialFiles(options.directory, profile, name), true};
      });
}

}  // namespace tidepool
