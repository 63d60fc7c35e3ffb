#include "cli/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <memory>

#include "cli/output_file.h"
#include "io/tls.h"

namespace tidepool {
namespace {

template <typename T, auto kFree>
using OpenSslPointer = std::unique_ptr<T, std::integral_constant<decltype(kFree), kFree>>;

using Bio = OpenSslPointer<BIO, BIO_free>;
using Certificate = OpenSslPointer<X509, X509_free>;
using PrivateKey = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

// Certificates are backdated, so that hosts whose clocks lag accept them.
constexpr std::chrono::seconds kClockSkewAllowance = std::chrono::days(1);

struct Identity {
  Certificate certificate;
  PrivateKey key;
};

bool AddSubjectEntry(X509& certificate, int field, std::string_view value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.data()),
                                    static_cast<int>(value.size()), -1, 0) == 1;
}

bool SetRandomSerialNumber(X509& certificate) {
  const OpenSslPointer<BIGNUM, BN_free> number(BN_new());
  return BN_rand(number.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
         BN_to_ASN1_INTEGER(number.get(), X509_get_serialNumber(&certificate)) != nullptr;
}

bool AddExtensions(X509& certificate, X509& issuer, const Extensions& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  return std::ranges::all_of(extensions, [&](const auto& entry) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, entry.first, entry.second.c_str()));
    return extension && X509_add_ext(&certificate, extension.get(), -1) == 1;
  });
}

bool SignCertificate(const CertificateRequest& request, const Extensions& extensions,
                     const Identity& subject, const Identity& issuer) {
  X509& certificate = *subject.certificate;
  const auto add_role = [&](Role role) {
    return AddSubjectEntry(certificate, NID_organizationalUnitName, GetRoleName(role));
  };
  return X509_set_version(&certificate, X509_VERSION_3) == 1 &&
         SetRandomSerialNumber(certificate) &&
         X509_gmtime_adj(X509_getm_notBefore(&certificate), -kClockSkewAllowance.count()) !=
             nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(&certificate), request.lifetime.count(), 0, nullptr) !=
             nullptr &&
         std::ranges::all_of(request.roles, add_role) &&
         AddSubjectEntry(certificate, NID_commonName, request.common_name) &&
         X509_set_issuer_name(&certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
         X509_set_pubkey(&certificate, subject.key.get()) == 1 &&
         AddExtensions(certificate, *issuer.certificate, extensions) &&
         X509_sign(&certificate, issuer.key.get(), EVP_sha256()) > 0;
}

Status WritePem(const Bio& pem, const std::filesystem::path& path, mode_t mode) {
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(pem.get(), &data));
  return WriteTextFile(path, {data, size}, mode);
}

// The certificate is self-signed if `issuer` is null.
Status CreateIdentity(const CertificateRequest& request, const Extensions& extensions,
                      const Identity* issuer, const CertificateFiles& output) {
  const Identity subject{Certificate(X509_new()),
                         PrivateKey(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"))};
  const Bio key_pem(BIO_new(BIO_s_secmem()));
  const Bio certificate_pem(BIO_new(BIO_s_mem()));
  if (!SignCertificate(request, extensions, subject, issuer != nullptr ? *issuer : subject) ||
      PEM_write_bio_PrivateKey(key_pem.get(), subject.key.get(), nullptr, nullptr, 0, nullptr,
                               nullptr) != 1 ||
      PEM_write_bio_X509(certificate_pem.get(), subject.certificate.get()) != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot create the certificate of {:?}: {}",
                     request.common_name, TakeTlsErrorReason());
  }
  return WritePem(key_pem, output.key, 0600).and_then([&] {
    return WritePem(certificate_pem, output.certificate, 0644);
  });
}

Result<Identity> LoadAuthority(const CertificateFiles& files) {
  const Bio certificate_file(BIO_new_file(files.certificate.c_str(), "r"));
  const Bio key_file(BIO_new_file(files.key.c_str(), "r"));
  if (certificate_file && key_file) {
    Identity authority{
        Certificate(PEM_read_bio_X509(certificate_file.get(), nullptr, nullptr, nullptr)),
        PrivateKey(PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr))};
    if (authority.certificate && authority.key &&
        X509_check_private_key(authority.certificate.get(), authority.key.get()) == 1) {
      return authority;
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "cannot load the certificate authority {} and its key {}: {}",
                   files.certificate.string(), files.key.string(), TakeTlsErrorReason());
}

std::string FormatAlternativeNames(const std::vector<std::string>& names) {
  std::string text;
  for (const std::string& name : names) {
    const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(
        a2i_IPADDRESS(name.c_str()));
    text += std::format("{}{}:{}", text.empty() ? "" : ",", address ? "IP" : "DNS", name);
  }
  return text;
}

}  // namespace

Status CreateAuthority(const CertificateRequest& request, const CertificateFiles& output) {
  const Extensions extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                 {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                 {NID_subject_key_identifier, "hash"}};
  return CreateIdentity(request, extensions, nullptr, output);
}

Status IssueCertificate(const CertificateRequest& request, const CertificateFiles& authority,
                        const CertificateFiles& output) {
  const bool is_server = !request.server_names.empty();
  Extensions extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"},
                           {NID_ext_key_usage, is_server ? "clientAuth,serverAuth" : "clientAuth"},
                           {NID_subject_key_identifier, "hash"},
                           {NID_authority_key_identifier, "keyid"}};
  if (is_server)
    extensions.emplace_back(NID_subject_alt_name, FormatAlternativeNames(request.server_names));
  return LoadAuthority(authority).and_then(
      [&](const Identity& issuer) { return CreateIdentity(request, extensions, &issuer, output); });
}

}  // namespace tidepool
