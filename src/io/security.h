#pragma once

#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace tidepool {

class ConfigTable;
class TlsContext;

// A certificate grants each role that is named by an organizational unit (OU) of its subject.
enum class Role : uint8_t { kReader, kPublisher, kAdmin, kNode };

// Role names are "reader", "publisher", "admin" and "node".
std::string_view GetRoleName(Role role);
std::optional<Role> ParseRole(std::string_view name);

class RoleSet {
 public:
  constexpr RoleSet() = default;
  constexpr RoleSet(std::initializer_list<Role> roles) {
    for (const Role role : roles) Add(role);
  }

  constexpr void Add(Role role) { bits_ |= 1U << std::to_underlying(role); }
  [[nodiscard]] constexpr bool Intersects(RoleSet other) const {
    return (bits_ & other.bits_) != 0;
  }
  [[nodiscard]] constexpr bool Contains(Role role) const { return Intersects({role}); }
  // Returns the role names separated by ", ".
  [[nodiscard]] std::string ToString() const;

 private:
  unsigned bits_ = 0;
};

inline constexpr RoleSet kAllRoles = {Role::kReader, Role::kPublisher, Role::kAdmin, Role::kNode};

// The [security] table. The three PEM files are either all set or all empty.
struct SecurityConfig {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  // Permits listeners without credentials on addresses other than loopback.
  bool insecure = false;
  // If both ends of a connection set it to false, large payloads travel outside TLS. That nearly
  // halves the CPU time of bulk reads. It is on because anyone on the path can then read the data,
  // and forge it, since block checksums are not cryptographic. Turn it off only on a trusted
  // network, or one whose interfaces encrypt. See journal/design/payloads-outside-tls.md.
  bool encrypt_payloads = true;
};

// `table` is the [security] table itself.
SecurityConfig ParseSecurityConfig(ConfigTable& table);

// Loaded credentials, which threads may share. The default value is plaintext on loopback.
struct Security {
  std::shared_ptr<const TlsContext> tls;
  bool insecure = false;
  bool encrypt_payloads = true;
};

// Loads mutual TLS credentials. Both peers need a certificate from `config.ca_file`. Host names
// are not checked: a server is authenticated by the serverAuth extended key usage, which reader
// and publisher certificates lack.
Result<Security> LoadSecurity(const SecurityConfig& config);

// Loads client-side TLS for public endpoints, which checks the host name against `ca_file` or, if
// that is empty, OpenSSL's default trust store.
Result<Security> LoadPublicTls(const std::string& ca_file = {});

// Loads server-side TLS that asks clients for no certificate, and so grants them no role.
Result<Security> LoadServerTls(const std::string& certificate_file, const std::string& key_file);

}  // namespace tidepool
