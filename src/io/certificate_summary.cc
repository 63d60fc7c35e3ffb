#include "io/certificate_summary.h"

#include <openssl/x509.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <memory>

#include "io/tls.h"

namespace tidepool {
namespace {

// `context` has verified its certificate.
CertificateSummary SummarizeChain(const X509_STORE_CTX* context) {
  std::array<char, 256> subject{};
  X509_NAME_oneline(X509_get_subject_name(X509_STORE_CTX_get0_cert(context)), subject.data(),
                    subject.size());
  // A certificate may last beyond the range of WallTime.
  std::time_t expiration = std::chrono::system_clock::to_time_t(WallTime::max());
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    std::tm time{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, index)), &time);
    expiration = std::min(expiration, timegm(&time));
  }
  return {subject.data(), std::chrono::system_clock::from_time_t(expiration)};
}

int VerifyAndObserve(X509_STORE_CTX* context, void* observer) {
  const int result = X509_verify_cert(context);
  if (result == 1) (*static_cast<CertificateObserver*>(observer))(SummarizeChain(context));
  return result;
}

int AcceptUnknownAuthority(int is_valid, X509_STORE_CTX* context) {
  constexpr std::array kErrors = {
      X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY, X509_V_ERR_UNABLE_TO_VERIFY_LEAF_SIGNATURE,
      X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT, X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN};
  return std::ranges::contains(kErrors, X509_STORE_CTX_get_error(context)) ? 1 : is_valid;
}

Result<CertificateSummary> VerifyChain(const Security& security, bool needs_authority) {
  SSL_CTX* tls = security.tls->get();
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(tls, static_cast<void*>(&intermediates));
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> context(
      X509_STORE_CTX_new(), X509_STORE_CTX_free);
  const int result = X509_STORE_CTX_init(context.get(), SSL_CTX_get_cert_store(tls),
                                         SSL_CTX_get0_certificate(tls), intermediates);
  if (!needs_authority) X509_STORE_CTX_set_verify_cb(context.get(), AcceptUnknownAuthority);
  if (result != 1 || X509_verify_cert(context.get()) != 1) {
    return MakeError(ErrorCode::kPermissionDenied, "{}",
                     X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
  }
  return SummarizeChain(context.get());
}

}  // namespace

Result<CertificateSummary> VerifyOwnCertificate(const Security& security) {
  return VerifyChain(security, /*needs_authority=*/true);
}

WallTime GetOwnExpirationTime(const Security& security) {
  return VerifyChain(security, /*needs_authority=*/false)
      .value_or(CertificateSummary())
      .expiration_time;
}

void ObservePeerCertificates(const Security& security, CertificateObserver& observer) {
  if (security.tls)
    SSL_CTX_set_cert_verify_callback(security.tls->get(), VerifyAndObserve, &observer);
}

}  // namespace tidepool
