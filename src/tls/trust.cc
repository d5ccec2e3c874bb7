#include "tls/trust.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/x509.h>

namespace zinnia {

absl::StatusOr<Trust> Trust::load_files(const std::filesystem::path& ca_path,
                                        const std::filesystem::path& crl_path) {
  auto authorities = read_certificates(ca_path);
  if (!authorities.ok()) {
    return authorities.status();
  }
  Trust trust;
  trust.authorities_ = *std::move(authorities);
  if (std::error_code error; !std::filesystem::exists(crl_path, error) && !error) {
    return trust;
  }
  const OpenSslPointer<BIO> file(BIO_new_file(crl_path.c_str(), "re"));
  const OpenSslPointer<X509_CRL> list(file ? d2i_X509_CRL_bio(file.get(), nullptr) : nullptr);
  if (!list) {
    return absl::InvalidArgumentError(fmt::format("cannot read {} as a CRL in DER format: {}",
                                                  crl_path.string(), take_openssl_error()));
  }
  const auto* entries = X509_CRL_get_REVOKED(list.get());
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    trust.revoked_serials_.insert(
        decode_serial(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
  }
  return trust;
}

std::string Trust::compute_fingerprint() const {
  std::set<uint64_t> serials;
  for (const auto& authority : authorities_) {
    serials.insert(decode_serial(X509_get0_serialNumber(authority.get())));
  }
  return fmt::format("{} without {}", fmt::join(serials, ","), fmt::join(revoked_serials_, ","));
}

bool Trust::verify_certificate(X509_STORE_CTX* context) const {
  auto* stack = sk_X509_new_null();
  for (const auto& authority : authorities_) {
    sk_X509_push(stack, authority.get());
  }
  X509_STORE_CTX_set0_trusted_stack(context, stack);
  const bool is_valid = X509_verify_cert(context) == 1;
  X509_STORE_CTX_set0_trusted_stack(context, nullptr);
  sk_X509_free(stack);
  const X509* certificate = X509_STORE_CTX_get0_cert(context);
  if (is_valid && revoked_serials_.contains(decode_serial(X509_get0_serialNumber(certificate)))) {
    X509_STORE_CTX_set_error(context, X509_V_ERR_CERT_REVOKED);
    return false;
  }
  return is_valid;
}

bool Trust::is_trusted(X509* certificate) const {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> context(
      X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(context.get(), nullptr, certificate, nullptr);
  X509_STORE_CTX_set_flags(context.get(), X509_V_FLAG_NO_CHECK_TIME);
  const bool is_valid = verify_certificate(context.get());
  ERR_clear_error();
  return is_valid;
}

}  // namespace zinnia
