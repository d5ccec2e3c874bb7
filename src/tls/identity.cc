#include "tls/identity.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

namespace zinnia {
namespace {

constexpr size_t kIncarnationHashSize = 4;

absl::Status add_authority(X509_STORE* store, const std::filesystem::path& path) {
  const auto certificate = read_certificate(path);
  if (certificate.ok()) {
    X509_STORE_add_cert(store, certificate->get());
  }
  return certificate.status();
}

absl::Status check_validity_period(const X509* certificate, const std::filesystem::path& path) {
  if (X509_cmp_current_time(X509_get0_notAfter(certificate)) < 0) {
    return absl::InvalidArgumentError(
        fmt::format("{} has expired; renew it with `zinnia pki renew`", path.string()));
  }
  if (X509_cmp_current_time(X509_get0_notBefore(certificate)) > 0) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not yet valid; check this machine's clock", path.string()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<TlsIdentityPointer> TlsIdentity::load_directory(
    const std::filesystem::path& directory) {
  TlsIdentityPointer identity(new TlsIdentity());
  identity->directory_ = std::filesystem::absolute(directory);
  const std::filesystem::path path = directory / kCertificateFile;
  std::error_code ignored;
  identity->certificate_time_ = std::filesystem::last_write_time(path, ignored);
  auto key_pair = read_key_pair(path, directory / kPrivateKeyFile);
  if (!key_pair.ok()) {
    return key_pair.status();
  }
  const std::optional<Principal> principal = zinnia::get_principal(key_pair->certificate.get());
  if (!principal) {
    return absl::InvalidArgumentError(path.string() + " has no Zinnia role in its subject's OU");
  }
  identity->principal_ = *principal;
  identity->key_pair_ = *std::move(key_pair);
  identity->controller_authority_.reset(X509_STORE_new());
  identity->client_authority_.reset(X509_STORE_new());
  absl::Status status = check_validity_period(identity->key_pair_.certificate.get(), path);
  status.Update(
      add_authority(identity->controller_authority_.get(), directory / kControllerCaFile));
  if (principal->role == Role::kController) {
    status.Update(add_authority(identity->client_authority_.get(), directory / kClientCaFile));
  }
  return status.ok() ? absl::StatusOr<TlsIdentityPointer>(identity) : status;
}

bool TlsIdentity::has_host(const std::string& host) {
  const std::scoped_lock lock(mutex_);
  X509* certificate = key_pair_.certificate.get();
  return X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
         X509_check_host(certificate, host.c_str(), 0, 0, nullptr) == 1;
}

void TlsIdentity::configure_context(SSL_CTX* context, TlsPurpose purpose) {
  SSL_CTX_set_min_proto_version(
      context, purpose == TlsPurpose::kStoreClient ? TLS1_2_VERSION : TLS1_3_VERSION);
  SSL_CTX_set1_cert_store(
      context, (purpose == TlsPurpose::kServer ? client_authority_ : controller_authority_).get());
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  // A resumed session would skip the check of the peer's certificate.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_cert_cb(
      context,
      [](SSL* session, void* self) {
        return static_cast<TlsIdentity*>(self)->install_certificate(session) ? 1 : 0;
      },
      this);
}

OpenSslPointer<SSL> TlsIdentity::create_session(TlsPurpose purpose) {
  const std::scoped_lock lock(mutex_);
  OpenSslPointer<SSL_CTX>& context = contexts_.at(static_cast<size_t>(purpose));
  if (!context) {
    context.reset(SSL_CTX_new(TLS_method()));
    configure_context(context.get(), purpose);
  }
  return OpenSslPointer<SSL>(SSL_new(context.get()));
}

bool TlsIdentity::install_certificate(SSL* session) {
  const std::scoped_lock lock(mutex_);
  std::error_code error;
  const auto time = std::filesystem::last_write_time(directory_ / kCertificateFile, error);
  if (!error && time != certificate_time_) {
    // While a copy into the directory is incomplete, the previous certificate stays in use.
    auto renewed = read_key_pair(directory_ / kCertificateFile, directory_ / kPrivateKeyFile);
    if (renewed.ok() && zinnia::get_principal(renewed->certificate.get()) == principal_) {
      key_pair_ = *std::move(renewed);
      certificate_time_ = time;
    }
  }
  return SSL_use_cert_and_key(session, key_pair_.certificate.get(), key_pair_.key.get(), nullptr,
                              /*override=*/1) == 1;
}

absl::StatusOr<TlsIdentityPointer> load_daemon_identity(const TlsFlags& flags,
                                                        const Principal& expected) {
  if (flags.is_insecure) {
    return TlsIdentityPointer();
  }
  const auto make_error = [&](const std::string& cause) {
    return absl::InvalidArgumentError(fmt::format(
        "--tls-directory: {}. To create certificates, run `zinnia pki init CA_DIRECTORY` once per "
        "fabric, then `zinnia pki issue {} {} DIRECTORY --ca CA_DIRECTORY{}`. For an experiment "
        "without authentication or encryption, pass --insecure",
        cause, get_role_name(expected.role), expected.name,
        expected.role == Role::kController ? " --host ADDRESS" : ""));
  };
  if (flags.directory.empty()) {
    return make_error("the flag is required");
  }
  auto identity = TlsIdentity::load_directory(flags.directory);
  if (!identity.ok()) {
    return make_error(std::string(identity.status().message()));
  }
  if (const Principal& actual = (*identity)->get_principal(); actual != expected) {
    return make_error(fmt::format("the certificate belongs to {} {:?}, not to {} {:?}",
                                  get_role_name(actual.role), actual.name,
                                  get_role_name(expected.role), expected.name));
  }
  return identity;
}

std::optional<Principal> get_peer_principal(const SSL* session) {
  return get_principal(SSL_get0_peer_certificate(session));
}

std::string bind_incarnation(std::string incarnation, std::string_view switch_name) {
  incarnation.resize(incarnation.size() - std::min(incarnation.size(), kIncarnationHashSize));
  const std::string input = incarnation + std::string(switch_name);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(input.data()), input.size(), digest.data());
  return incarnation.append(digest.begin(), digest.begin() + kIncarnationHashSize);
}

}  // namespace zinnia
