#include "tls/trust.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/x509.h>

#include <algorithm>

#include "tls/pki_file.h"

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
  trust.crl_.reset(file ? d2i_X509_CRL_bio(file.get(), nullptr) : nullptr);
  if (!trust.crl_) {
    return absl::InvalidArgumentError(fmt::format("cannot read {} as a CRL in DER format: {}",
                                                  crl_path.string(), take_openssl_error()));
  }
  const auto* entries = X509_CRL_get_REVOKED(trust.crl_.get());
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    trust.revoked_serials_.insert(
        decode_serial(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
  }
  return trust;
}

bool Trust::includes_trust(const Trust& other) const {
  const auto has_authority = [&](const auto& expected) {
    return std::ranges::any_of(authorities_, [&](const auto& authority) {
      return X509_cmp(authority.get(), expected.get()) == 0;
    });
  };
  return std::ranges::all_of(other.authorities_, has_authority) &&
         std::ranges::includes(other.revoked_serials_, revoked_serials_);
}

absl::Status Trust::write_crl(const std::filesystem::path& path, const KeyPair& issuer) const {
  return crl_ ? write_pki_file(path, FileKind::kPublic,
                               [&](BIO* file) { return i2d_X509_CRL_bio(file, crl_.get()); })
              : write_revocation_list({}, issuer, path);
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
