#include "io/security.h"

#include <algorithm>
#include <array>

#include "base/config.h"
#include "base/openssl_guard.h"
#include "io/tls.h"

namespace tidepool {
namespace {

// Indexed by Role.
constexpr std::array<std::string_view, 4> kRoleNames = {"reader", "publisher", "admin", "node"};

std::unexpected<Error> MakeLoadError(std::string_view key, const std::string& path) {
  return MakeError(ErrorCode::kInvalidArgument, "cannot load {} '{}': {}", key, path,
                   TakeTlsErrorReason());
}

Status RequirePeerCertificate(const TlsContext& context, const std::string& ca_file) {
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  const int result = ca_file.empty() ? SSL_CTX_set_default_verify_paths(context.get())
                                     : SSL_CTX_load_verify_file(context.get(), ca_file.c_str());
  if (result != 1) return MakeLoadError("ca_file", ca_file);
  return {};
}

}  // namespace

std::string_view GetRoleName(Role role) { return kRoleNames.at(std::to_underlying(role)); }

std::optional<Role> ParseRole(std::string_view name) {
  const auto* const position = std::ranges::find(kRoleNames, name);
  if (position == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(position - kRoleNames.begin());
}

std::string RoleSet::ToString() const {
  std::string text;
  for (size_t index = 0; index < kRoleNames.size(); ++index) {
    if (!Contains(static_cast<Role>(index))) continue;
    if (!text.empty()) text += ", ";
    text += kRoleNames[index];
  }
  return text;
}

SecurityConfig ParseSecurityConfig(ConfigTable& table) {
  return {.ca_file = table.GetPath("ca_file"),
          .certificate_file = table.GetPath("certificate_file"),
          .key_file = table.GetPath("key_file"),
          .insecure = table.GetBool("insecure"),
          .encrypt_payloads = table.GetBool("encrypt_payloads", true)};
}

Result<Security> LoadSecurity(const SecurityConfig& config) {
  const OpenSslGuard guard;
  const std::array files = {config.ca_file, config.certificate_file, config.key_file};
  if (std::ranges::all_of(files, &std::string::empty)) return Security{.insecure = config.insecure};
  if (std::ranges::any_of(files, &std::string::empty)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "[security] needs all of ca_file, certificate_file and key_file");
  }
  auto security = LoadServerTls(config.certificate_file, config.key_file);
  if (!security) return security;
  security->encrypt_payloads = config.encrypt_payloads;
  SSL_CTX_set_min_proto_version(security->tls->get(), TLS1_3_VERSION);
  return RequirePeerCertificate(*security->tls, config.ca_file).transform([&] {
    return *security;
  });
}

Result<Security> LoadPublicTls(const std::string& ca_file) {
  const OpenSslGuard guard;
  auto context = std::make_shared<TlsContext>(/*checks_host_name=*/true);
  return RequirePeerCertificate(*context, ca_file).transform([&] { return Security{context}; });
}

Result<Security> LoadServerTls(const std::string& certificate_file, const std::string& key_file) {
  const OpenSslGuard guard;
  auto context = std::make_shared<TlsContext>(/*checks_host_name=*/false);
  if (SSL_CTX_use_certificate_chain_file(context->get(), certificate_file.c_str()) != 1) {
    return MakeLoadError("certificate_file", certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context->get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    return MakeLoadError("key_file", key_file);
  }
  return Security{.tls = std::move(context)};
}

}  // namespace tidepool
