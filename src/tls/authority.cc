#include "tls/authority.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/pkcs12.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "tls/pki_file.h"

namespace zinnia {
namespace {

namespace fs = std::filesystem;

constexpr char kControllerCaKeyFile[] = "ca.key";
constexpr char kClientCaKeyFile[] = "client-ca.key";
// Subdirectories of a CA directory, with one file per certificate.
constexpr char kIssuedDirectory[] = "issued";
constexpr char kRevokedDirectory[] = "revoked";

using Certificates = std::vector<OpenSslPointer<X509>>;

std::string format_serial(const X509* certificate) {
  return fmt::format("{:016x}", decode_serial(X509_get0_serialNumber(certificate)));
}

absl::Status record_certificate(const X509* certificate, const fs::path& directory) {
  return write_certificates({certificate}, directory / (format_serial(certificate) + ".crt"));
}

// This file has the directory of the other authority that renewed `certificate`, relative to
// `ca_directory`.
fs::path get_successor_file(const X509* certificate, const fs::path& ca_directory) {
  return ca_directory / kIssuedDirectory / (format_serial(certificate) + ".successor");
}

absl::Status record_successor(const X509* certificate, const fs::path& ca_directory,
                              const fs::path& successor_directory) {
  const std::string line = fs::relative(successor_directory, ca_directory).string() + "\n";
  return write_pki_file(get_successor_file(certificate, ca_directory), FileKind::kPublic,
                        [&](BIO* file) { return BIO_puts(file, line.c_str()) > 0 ? 1 : 0; });
}

// Appends the recorded certificates for which `is_selected` is true.
template <typename Predicate>
absl::Status find_certificates(const fs::path& directory, Predicate is_selected,
                               Certificates& certificates) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().extension() != ".crt") {
      continue;
    }
    auto certificate = read_certificate(entry.path());
    if (!certificate.ok()) {
      return certificate.status();
    }
    if (is_selected(certificate->get())) {
      certificates.push_back(*std::move(certificate));
    }
  }
  return !error || error == std::errc::no_such_file_or_directory
             ? absl::OkStatus()
             : absl::ErrnoToStatus(error.value(), "cannot list " + directory.string());
}

bool has_same_key(const X509* first, const X509* second) {
  return EVP_PKEY_eq(X509_get0_pubkey(first), X509_get0_pubkey(second)) == 1;
}

bool contains_certificate(const fs::path& path, const X509* certificate) {
  const auto certificates = read_certificates(path);
  return certificates.ok() && std::ranges::any_of(*certificates, [&](const auto& other) {
           return X509_cmp(other.get(), certificate) == 0;
         });
}

// Authorities have equal names, so a verifier selects the issuer by this extension.
bool set_authority_key_id(X509* certificate, X509* issuer) {
  const std::unique_ptr<AUTHORITY_KEYID, decltype(&AUTHORITY_KEYID_free)> identifier(
      AUTHORITY_KEYID_new(), AUTHORITY_KEYID_free);
  identifier->keyid = ASN1_OCTET_STRING_dup(X509_get0_subject_key_id(issuer));
  return X509_add1_ext_i2d(certificate, NID_authority_key_identifier, identifier.get(), 0,
                           X509V3_ADD_REPLACE) == 1;
}

absl::Status write_key_pair(const KeyPair& pair, const fs::path& certificate_path,
                            const fs::path& key_path) {
  const absl::Status status = write_pki_file(key_path, FileKind::kSecret, [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, pair.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return status.ok() ? write_certificates({pair.certificate.get()}, certificate_path) : status;
}

absl::Status sign_certificate(X509* certificate, const KeyPair& issuer, ValidityPeriod period) {
  uint64_t serial = 0;
  const bool is_signed =
      RAND_bytes(reinterpret_cast<uint8_t*>(&serial), sizeof(serial)) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial | 1) == 1 &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -period.backdated_days, 0, nullptr) !=
          nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), period.days, 0, nullptr) != nullptr &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
      (certificate == issuer.certificate.get() ||
       set_authority_key_id(certificate, issuer.certificate.get())) &&
      X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
  return is_signed ? absl::OkStatus()
                   : absl::InternalError("cannot sign a certificate: " + take_openssl_error());
}

// OpenSSL's numeric ID of a subject field or an extension, and the value.
using Fields = std::vector<std::pair<int, std::string>>;

// A null `issuer` selects a self-signed certificate.
absl::StatusOr<KeyPair> create_key_pair(const Fields& subject, Fields extensions,
                                        const KeyPair* issuer, ValidityPeriod period) {
  KeyPair pair{OpenSslPointer<X509>(X509_new()), OpenSslPointer<EVP_PKEY>(EVP_EC_gen("P-256"))};
  X509* certificate = pair.certificate.get();
  const KeyPair& signer = issuer != nullptr ? *issuer : pair;
  bool is_valid = X509_set_version(certificate, X509_VERSION_3) == 1 &&
                  X509_set_pubkey(certificate, pair.key.get()) == 1;
  for (const auto& [id, value] : subject) {
    is_valid &=
        X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), id, MBSTRING_UTF8,
                                   reinterpret_cast<const uint8_t*>(value.c_str()), -1, -1, 0) == 1;
  }
  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  for (const auto& [id, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_nconf_nid(nullptr, &context, id, value.c_str());
    is_valid &= extension != nullptr && X509_add_ext(certificate, extension, -1) == 1;
    X509_EXTENSION_free(extension);
  }
  const absl::Status status =
      is_valid ? sign_certificate(certificate, signer, period)
               : absl::InvalidArgumentError("cannot build a certificate: " + take_openssl_error());
  return status.ok() ? absl::StatusOr<KeyPair>(std::move(pair)) : status;
}

absl::StatusOr<std::string> format_alternative_names(const std::vector<std::string>& hosts) {
  // A controller reaches its own etcd member on loopback.
  std::string names = "DNS:localhost,IP:127.0.0.1";
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-';
  };
  for (const std::string& host : hosts) {
    in6_addr address{};
    const bool is_ip = inet_pton(AF_INET, host.c_str(), &address) == 1 ||
                       inet_pton(AF_INET6, host.c_str(), &address) == 1;
    if (!is_ip && (host.empty() || !std::ranges::all_of(host, is_name_character))) {
      return absl::InvalidArgumentError(
          fmt::format("host {:?} is not an IP address or a DNS name; omit the port", host));
    }
    names += (is_ip ? ",IP:" : ",DNS:") + host;
  }
  return names;
}

// Whether `certificate` is not in `revoked`, but has the key of one that is.
bool shares_revoked_key(const Certificates& revoked, const X509* certificate) {
  return std::ranges::none_of(
             revoked, [&](const auto& other) { return X509_cmp(other.get(), certificate) == 0; }) &&
         std::ranges::any_of(revoked, [&](const auto& other) {
           return EVP_PKEY_eq(X509_get0_pubkey(other.get()), X509_get0_pubkey(certificate)) == 1;
         });
}

// Revokes `certificate`, and its key in the authorities that have succeeded `ca_directory`.
// NOLINTNEXTLINE(misc-no-recursion): `visited_serials` ends each cycle.
absl::Status revoke_with_renewals(const X509* certificate, const fs::path& ca_directory,
                                  std::set<std::string>& visited_serials) {
  if (!visited_serials.insert(format_serial(certificate)).second) {
    return absl::OkStatus();
  }
  absl::Status status = record_certificate(certificate, ca_directory / kRevokedDirectory);
  std::string relative_path;
  if (!std::getline(std::ifstream(get_successor_file(certificate, ca_directory)), relative_path)) {
    return status;
  }
  const fs::path successor_directory = ca_directory / relative_path;
  Certificates renewals;
  status.Update(find_certificates(successor_directory / kIssuedDirectory,
                                  std::bind_front(has_same_key, certificate), renewals));
  if (renewals.empty()) {
    status.Update(absl::FailedPreconditionError(fmt::format(
        "certificate {} is revoked, but its renewal is not, because the CA that renewed it is no "
        "longer in {}; also run `zinnia pki revoke` with that CA as --ca",
        format_serial(certificate), successor_directory.string())));
  }
  for (const auto& renewal : renewals) {
    status.Update(revoke_with_renewals(renewal.get(), successor_directory, visited_serials));
  }
  return status;
}

}  // namespace

absl::StatusOr<CertificateAuthority> CertificateAuthority::create_authority(
    const fs::path& directory, ValidityPeriod period) {
  for (const auto& [name, certificate_file, key_file] :
       {std::tuple("Zinnia controller CA", kControllerCaFile, kControllerCaKeyFile),
        std::tuple("Zinnia client CA", kClientCaFile, kClientCaKeyFile)}) {
    const auto pair = create_key_pair({{NID_commonName, name}},
                                      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                       {NID_key_usage, "critical,keyCertSign,cRLSign"}},
                                      nullptr, period);
    absl::Status status =
        pair.ok() ? write_key_pair(*pair, directory / certificate_file, directory / key_file)
                  : pair.status();
    if (!status.ok()) {
      return status;
    }
  }
  return load_authority(directory);
}

absl::StatusOr<CertificateAuthority> CertificateAuthority::load_authority(
    const fs::path& directory) {
  auto controller = read_key_pair(directory / kControllerCaFile, directory / kControllerCaKeyFile);
  auto client = read_key_pair(directory / kClientCaFile, directory / kClientCaKeyFile);
  if (!controller.ok() || !client.ok()) {
    return controller.ok() ? client.status() : controller.status();
  }
  CertificateAuthority authority;
  authority.directory_ = directory;
  authority.controller_issuer_ = *std::move(controller);
  authority.client_issuer_ = *std::move(client);
  return authority;
}

absl::Status CertificateAuthority::issue_certificate(const Principal& principal,
                                                     const std::vector<std::string>& hosts,
                                                     const fs::path& directory,
                                                     ValidityPeriod period) const {
  const bool is_controller = principal.role == Role::kController;
  Fields extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                       {NID_key_usage, "critical,digitalSignature"},
                       {NID_ext_key_usage, is_controller ? "serverAuth,clientAuth" : "clientAuth"}};
  if (is_controller) {
    const absl::StatusOr<std::string> names = format_alternative_names(hosts);
    if (!names.ok()) {
      return names.status();
    }
    extensions.emplace_back(NID_subject_alt_name, *names);
  } else if (!hosts.empty()) {
    return absl::InvalidArgumentError("only a controller's certificate has hosts");
  }
  const auto pair =
      create_key_pair({{NID_organizationalUnitName, std::string(get_role_name(principal.role))},
                       {NID_commonName, principal.name}},
                      extensions, &get_issuer(principal.role), period);
  absl::Status status =
      pair.ok() ? write_key_pair(*pair, directory / kCertificateFile, directory / kPrivateKeyFile)
                : pair.status();
  if (status.ok()) {
    status = record_certificate(pair->certificate.get(), directory_ / kIssuedDirectory);
  }
  return status.ok() ? write_trust({this, 1}, directory) : status;
}

bool CertificateAuthority::has_issued(X509* certificate) const {
  const std::optional<Principal> principal = get_principal(certificate);
  return principal && X509_verify(certificate, get_issuer(principal->role).key.get()) == 1;
}

absl::Status CertificateAuthority::renew_certificate(const fs::path& directory,
                                                     const CertificateAuthority& previous,
                                                     ValidityPeriod period) const {
  const fs::path path = directory / kCertificateFile;
  const auto owner = read_certificate(path);
  if (!owner.ok()) {
    return owner.status();
  }
  X509* certificate = owner->get();
  const std::optional<Principal> principal = get_principal(certificate);
  if (!principal || !previous.has_issued(certificate)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} was not issued by the CA in {}; to change its CA, name the former with --previous-ca",
        path.string(), previous.directory_.string()));
  }
  if (previous.directory_ != directory_ &&
      !contains_certificate(directory / kControllerCaFile, controller_issuer_.certificate.get())) {
    return absl::FailedPreconditionError(fmt::format(
        "{} does not trust the CA in {} yet; first run `zinnia pki trust` with both CAs on every "
        "TLS directory",
        directory.string(), directory_.string()));
  }
  Certificates revoked;
  absl::Status status = find_certificates(previous.directory_ / kRevokedDirectory,
                                          std::bind_front(has_same_key, certificate), revoked);
  if (!revoked.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "the key of {} is revoked; create a new one with `zinnia pki issue`", path.string()));
  }
  // The former certificate stays valid, and version 0.1.0 did not record it.
  status.Update(record_certificate(certificate, previous.directory_ / kIssuedDirectory));
  if (previous.directory_ != directory_) {
    status.Update(record_successor(certificate, previous.directory_, directory_));
  }
  status.Update(sign_certificate(certificate, get_issuer(principal->role), period));
  if (status.ok()) {
    status = record_certificate(certificate, directory_ / kIssuedDirectory);
  }
  return status.ok() ? write_certificates({certificate}, path) : status;
}

absl::Status CertificateAuthority::import_certificate(const Principal& principal,
                                                      const fs::path& path) const {
  const auto certificate = read_certificate(path);
  if (!certificate.ok()) {
    return certificate.status();
  }
  if (get_principal(certificate->get()) != principal || !has_issued(certificate->get())) {
    return absl::InvalidArgumentError(fmt::format("{} was not issued to {} {} by the CA in {}",
                                                  path.string(), get_role_name(principal.role),
                                                  principal.name, directory_.string()));
  }
  return record_certificate(certificate->get(), directory_ / kIssuedDirectory);
}

absl::Status CertificateAuthority::revoke_certificates(const Principal& principal) const {
  Certificates certificates;
  absl::Status status = find_certificates(
      directory_ / kIssuedDirectory,
      [&](const X509* certificate) { return get_principal(certificate) == principal; },
      certificates);
  if (status.ok() && certificates.empty()) {
    return absl::NotFoundError(fmt::format(
        "the CA in {} has no record of {} {}; if it issued that certificate, pass a copy with "
        "--certificate",
        directory_.string(), get_role_name(principal.role), principal.name));
  }
  std::set<std::string> visited_serials;
  for (const auto& certificate : certificates) {
    status.Update(revoke_with_renewals(certificate.get(), directory_, visited_serials));
  }
  return status;
}

absl::Status CertificateAuthority::extend_revocations(
    std::span<const CertificateAuthority> authorities) {
  Certificates revoked;
  absl::Status status;
  for (const CertificateAuthority& authority : authorities) {
    status.Update(find_certificates(
        authority.directory_ / kRevokedDirectory, [](const X509*) { return true; }, revoked));
  }
  if (revoked.empty()) {
    return status;
  }
  for (const CertificateAuthority& authority : authorities) {
    Certificates renewals;
    status.Update(find_certificates(authority.directory_ / kIssuedDirectory,
                                    std::bind_front(shares_revoked_key, std::cref(revoked)),
                                    renewals));
    for (const auto& renewal : renewals) {
      status.Update(record_certificate(renewal.get(), authority.directory_ / kRevokedDirectory));
    }
  }
  return status;
}

absl::Status CertificateAuthority::write_trust(std::span<const CertificateAuthority> authorities,
                                               const fs::path& directory) {
  const auto own = read_certificate(directory / kCertificateFile);
  if (!own.ok()) {
    return own.status();
  }
  if (std::ranges::none_of(authorities,
                           [&](auto& other) { return other.has_issued(own->get()); })) {
    return absl::FailedPreconditionError(fmt::format(
        "no --ca issued the certificate in {}; add its CA, or first run `zinnia pki renew`",
        directory.string()));
  }
  const auto is_controller = [](const X509* certificate) {
    const std::optional<Principal> principal = get_principal(certificate);
    return principal && principal->role == Role::kController;
  };
  const auto write_files = [&](Role role, const char* ca_file, const char* crl_file) {
    const auto is_selected = [&](const X509* certificate) {
      return is_controller(certificate) == (role == Role::kController);
    };
    std::vector<const X509*> issuers;
    Certificates revoked;
    absl::Status status;
    for (const CertificateAuthority& authority : authorities) {
      issuers.push_back(authority.get_issuer(role).certificate.get());
      status.Update(
          find_certificates(authority.directory_ / kRevokedDirectory, is_selected, revoked));
    }
    // An existing list is emptied, not deleted: a running etcd refuses all peers without its file.
    if (std::error_code ignored;
        status.ok() && (!revoked.empty() || fs::exists(directory / crl_file, ignored))) {
      status =
          write_revocation_list(revoked, authorities[0].get_issuer(role), directory / crl_file);
    }
    return status.ok() ? write_certificates(issuers, directory / ca_file) : status;
  };
  absl::Status status = write_files(Role::kController, kControllerCaFile, kControllerCrlFile);
  if (is_controller(own->get())) {
    status.Update(write_files(Role::kSwitch, kClientCaFile, kClientCrlFile));
  }
  return status;
}

absl::Status export_pkcs12(const fs::path& directory, const fs::path& path,
                           const std::string& password) {
  const auto pair = read_key_pair(directory / kCertificateFile, directory / kPrivateKeyFile);
  if (!pair.ok()) {
    return pair.status();
  }
  const std::unique_ptr<PKCS12, decltype(&PKCS12_free)> bundle(
      PKCS12_create(password.c_str(), "Zinnia", pair->key.get(), pair->certificate.get(), nullptr,
                    0, 0, 0, 0, 0),
      PKCS12_free);
  if (!bundle) {
    return absl::InternalError("cannot build the PKCS#12 file: " + take_openssl_error());
  }
  return write_pki_file(path, FileKind::kSecret,
                        [&](BIO* file) { return i2d_PKCS12_bio(file, bundle.get()); });
}

}  // namespace zinnia
