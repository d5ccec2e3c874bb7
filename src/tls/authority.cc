#include "tls/authority.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/pkcs12.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace zinnia {
namespace {

namespace fs = std::filesystem;

constexpr char kControllerCaKeyFile[] = "ca.key";
constexpr char kClientCaKeyFile[] = "client-ca.key";

enum class FileKind { kPublic, kSecret };

// Makes the file appear complete or not at all. A secret is private to its owner and never replaces
// an existing file.
template <typename Writer>
absl::Status write_file(const fs::path& path, FileKind kind, Writer write_contents) {
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  const OpenSslPointer<BIO> file(descriptor < 0 ? nullptr : BIO_new_fd(descriptor, BIO_CLOSE));
  const bool is_secret = kind == FileKind::kSecret;
  const bool is_written = file && write_contents(file.get()) == 1 &&
                          fchmod(descriptor, is_secret ? 0600 : 0644) == 0 &&
                          (is_secret ? link : rename)(temporary_path.c_str(), path.c_str()) == 0;
  const std::string cause = std::generic_category().message(errno);
  unlink(temporary_path.c_str());
  return is_written ? absl::OkStatus()
                    : absl::FailedPreconditionError(
                          fmt::format("cannot write {}: {}", path.string(), cause));
}

absl::Status write_certificate(const X509* certificate, const fs::path& path) {
  return write_file(path, FileKind::kPublic,
                    [&](BIO* file) { return PEM_write_bio_X509(file, certificate); });
}

absl::Status write_key_pair(const KeyPair& pair, const fs::path& certificate_path,
                            const fs::path& key_path) {
  const absl::Status status = write_file(key_path, FileKind::kSecret, [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, pair.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return status.ok() ? write_certificate(pair.certificate.get(), certificate_path) : status;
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
  if (issuer != nullptr) {
    extensions.emplace_back(NID_authority_key_identifier, "keyid");
  }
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

}  // namespace

absl::StatusOr<CertificateAuthority> CertificateAuthority::create_authority(
    const fs::path& directory, ValidityPeriod period) {
  for (const auto& [name, certificate_file, key_file] :
       {std::tuple("Zinnia controller CA", kControllerCaFile, kControllerCaKeyFile),
        std::tuple("Zinnia client CA", kClientCaFile, kClientCaKeyFile)}) {
    const auto pair = create_key_pair({{NID_commonName, name}},
                                      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                       {NID_key_usage, "critical,keyCertSign"}},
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
    status = write_certificate(controller_issuer_.certificate.get(), directory / kControllerCaFile);
  }
  if (status.ok() && is_controller) {
    status = write_certificate(client_issuer_.certificate.get(), directory / kClientCaFile);
  }
  return status;
}

absl::Status CertificateAuthority::renew_certificate(const fs::path& directory,
                                                     ValidityPeriod period) const {
  const fs::path path = directory / kCertificateFile;
  const auto certificate = read_certificate(path);
  if (!certificate.ok()) {
    return certificate.status();
  }
  const std::optional<Principal> principal = get_principal(certificate->get());
  if (!principal || X509_verify(certificate->get(), get_issuer(principal->role).key.get()) != 1) {
    return absl::InvalidArgumentError(path.string() + " was not issued by this CA");
  }
  const absl::Status status =
      sign_certificate(certificate->get(), get_issuer(principal->role), period);
  return status.ok() ? write_certificate(certificate->get(), path) : status;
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
  return write_file(path, FileKind::kSecret,
                    [&](BIO* file) { return i2d_PKCS12_bio(file, bundle.get()); });
}

}  // namespace zinnia
