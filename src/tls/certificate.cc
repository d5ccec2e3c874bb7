#include "tls/certificate.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

namespace zinnia {
namespace {

constexpr std::array<std::string_view, 6> kRoleNames = {"controller", "switch", "operator",
                                                        "read-only",  "tenant", "metrics"};

template <typename Object, typename Reader>
absl::StatusOr<OpenSslPointer<Object>> read_pem_file(const std::filesystem::path& path,
                                                     const char* description, Reader read_object) {
  const OpenSslPointer<BIO> file(BIO_new_file(path.c_str(), "re"));
  const std::string open_error = std::generic_category().message(errno);
  // The empty passphrase keeps OpenSSL from prompting for one.
  char passphrase[] = "";
  OpenSslPointer<Object> object(file ? read_object(file.get(), nullptr, nullptr, passphrase)
                                     : nullptr);
  ERR_clear_error();
  if (!object) {
    return absl::InvalidArgumentError(
        fmt::format("cannot read {}: {}", path.string(),
                    file ? fmt::format("expected {} in PEM format", description) : open_error));
  }
  return object;
}

std::string get_subject_field(const X509* certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(
      X509_NAME_get_entry(subject, X509_NAME_get_index_by_NID(subject, field_id, -1)));
  return value == nullptr ? ""
                          : std::string(reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
                                        ASN1_STRING_length(value));
}

}  // namespace

void OpenSslDeleter::operator()(BIO* bio) const { BIO_free(bio); }
void OpenSslDeleter::operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
void OpenSslDeleter::operator()(SSL* session) const { SSL_free(session); }
void OpenSslDeleter::operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
void OpenSslDeleter::operator()(X509* certificate) const { X509_free(certificate); }
void OpenSslDeleter::operator()(X509_CRL* list) const { X509_CRL_free(list); }

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

std::optional<Role> parse_role(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  return found == kRoleNames.end() ? std::nullopt
                                   : std::optional(static_cast<Role>(found - kRoleNames.begin()));
}

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason == nullptr ? "no reason given" : reason;
}

absl::StatusOr<OpenSslPointer<X509>> read_certificate(const std::filesystem::path& path) {
  return read_pem_file<X509>(path, "a certificate", PEM_read_bio_X509);
}

absl::StatusOr<std::vector<OpenSslPointer<X509>>> read_certificates(
    const std::filesystem::path& path) {
  if (const auto first = read_certificate(path); !first.ok()) {
    return first.status();
  }
  const OpenSslPointer<BIO> file(BIO_new_file(path.c_str(), "re"));
  std::vector<OpenSslPointer<X509>> certificates;
  while (X509* certificate = PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate);
  }
  if (certificates.empty() || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return absl::InvalidArgumentError(fmt::format("cannot read certificate {} of {}: {}",
                                                  certificates.size() + 1, path.string(),
                                                  take_openssl_error()));
  }
  ERR_clear_error();
  return certificates;
}

uint64_t decode_serial(const ASN1_INTEGER* serial) {
  uint64_t value = 0;
  ERR_set_mark();
  ASN1_INTEGER_get_uint64(&value, serial);
  ERR_pop_to_mark();
  return value;
}

int64_t get_expiry_unix_time_s(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return timegm(&time);
}

absl::StatusOr<KeyPair> read_key_pair(const std::filesystem::path& certificate_path,
                                      const std::filesystem::path& key_path) {
  auto certificate = read_certificate(certificate_path);
  auto key =
      read_pem_file<EVP_PKEY>(key_path, "an unencrypted private key", PEM_read_bio_PrivateKey);
  if (!certificate.ok() || !key.ok()) {
    return certificate.ok() ? key.status() : certificate.status();
  }
  if (X509_check_private_key(certificate->get(), key->get()) != 1) {
    return absl::InvalidArgumentError(fmt::format("{} is not the key of {}: {}", key_path.string(),
                                                  certificate_path.string(), take_openssl_error()));
  }
  return KeyPair{*std::move(certificate), *std::move(key)};
}

std::optional<Principal> get_principal(const X509* certificate) {
  const std::optional<Role> role =
      certificate == nullptr
          ? std::nullopt
          : parse_role(get_subject_field(certificate, NID_organizationalUnitName));
  if (!role) {
    return std::nullopt;
  }
  return Principal{*role, get_subject_field(certificate, NID_commonName)};
}

}  // namespace zinnia
