#include "tls/identity.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

#include "base/clock.h"
#include "tls/pki_file.h"

namespace zinnia {
namespace {

constexpr size_t kIncarnationHashSize = 4;
// Limits the file reads of a controller with thousands of sessions.
constexpr Duration kMaxContentsAge = 250ms;
// Longer than the interval between two scrapes.
constexpr Duration kPeerRetention = 300s;

// Modification times do not reveal every change: copy programs can preserve them.
std::string read_file_bytes(const std::filesystem::path& directory) {
  std::string bytes;
  for (const char* name : {kCertificateFile, kPrivateKeyFile, kControllerCaFile, kClientCaFile,
                           kControllerCrlFile, kClientCrlFile}) {
    std::ostringstream contents;
    std::error_code ignored;
    contents << std::filesystem::exists(directory / name, ignored)
             << std::ifstream(directory / name).rdbuf();
    bytes += contents.view();
  }
  return bytes;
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

// A daemon's new certificate replaces its former one. A client's copies are renewed separately, so
// each expiry time has its own record.
std::pair<Principal, int64_t> make_peer_key(const Principal& peer, const X509* certificate) {
  const bool is_daemon = peer.role == Role::kController || peer.role == Role::kSwitch;
  return {peer, is_daemon ? 0 : get_expiry_unix_time_s(certificate)};
}

}  // namespace

absl::StatusOr<TlsIdentityPointer> TlsIdentity::load_directory(
    const std::filesystem::path& directory) {
  TlsIdentityPointer identity(new TlsIdentity());
  identity->directory_ = std::filesystem::absolute(directory);
  const std::filesystem::path path = directory / kCertificateFile;
  const auto certificate = read_certificate(path);
  if (!certificate.ok()) {
    return certificate.status();
  }
  const std::optional<Principal> principal = zinnia::get_principal(certificate->get());
  if (!principal) {
    return absl::InvalidArgumentError(path.string() + " has no Zinnia role in its subject's OU");
  }
  identity->principal_ = *principal;
  identity->file_bytes_ = read_file_bytes(directory);
  const absl::Status status = identity->load_contents();
  return status.ok() ? absl::StatusOr<TlsIdentityPointer>(identity) : status;
}

absl::Status TlsIdentity::load_contents() {
  auto key_pair = read_key_pair(directory_ / kCertificateFile, directory_ / kPrivateKeyFile);
  auto controller_trust =
      Trust::load_files(directory_ / kControllerCaFile, directory_ / kControllerCrlFile);
  auto client_trust =
      principal_.role == Role::kController
          ? Trust::load_files(directory_ / kClientCaFile, directory_ / kClientCrlFile)
          : Trust();
  absl::Status status = key_pair.status();
  status.Update(controller_trust.status());
  status.Update(client_trust.status());
  if (!status.ok()) {
    return status;
  }
  if (zinnia::get_principal(key_pair->certificate.get()) != principal_) {
    return absl::InvalidArgumentError(fmt::format("{} no longer belongs to {} {}",
                                                  (directory_ / kCertificateFile).string(),
                                                  get_role_name(principal_.role), principal_.name));
  }
  // A certificate that has expired in use does not prevent the loading of revocations.
  if (!contents_ ||
      X509_cmp(key_pair->certificate.get(), contents_->key_pair.certificate.get()) != 0) {
    status = check_validity_period(key_pair->certificate.get(), directory_ / kCertificateFile);
  }
  if (!status.ok()) {
    return status;
  }
  contents_ = std::make_shared<Contents>(
      Contents{*std::move(key_pair), *std::move(controller_trust), *std::move(client_trust),
               contents_ ? contents_->version + 1 : 1});
  return write_copies();
}

std::shared_ptr<const TlsIdentity::Contents> TlsIdentity::get_contents(Duration max_age) {
  const std::scoped_lock lock(mutex_);
  if (const Time now = read_clock(); now >= examination_time_ + max_age) {
    examination_time_ = now;
    std::string bytes = read_file_bytes(directory_);
    if (bytes != file_bytes_ || !reload_status_.ok()) {
      file_bytes_ = std::move(bytes);
      const absl::Status previous_status = std::exchange(reload_status_, load_contents());
      if (reload_status_.ok()) {
        spdlog::debug("reloaded the TLS directory {}", directory_.string());
      } else if (reload_status_ != previous_status) {
        spdlog::warn("keeping the former contents of the TLS directory: {}",
                     std::string(reload_status_.message()));
      }
    }
  }
  return contents_;
}

absl::Status TlsIdentity::get_reload_status() {
  get_contents();
  const std::scoped_lock lock(mutex_);
  return reload_status_;
}

std::shared_ptr<const Trust> TlsIdentity::get_controller_trust() {
  const auto contents = get_contents();
  return {contents, &contents->controller_trust};
}

bool TlsIdentity::is_trusted_by(const Trust& trust) {
  return trust.is_trusted(get_contents()->key_pair.certificate.get());
}

void TlsIdentity::set_copy_paths(std::filesystem::path key_pair_path,
                                 std::filesystem::path crl_path) {
  const std::scoped_lock lock(mutex_);
  key_pair_copy_path_ = std::move(key_pair_path);
  crl_copy_path_ = std::move(crl_path);
  reload_status_.Update(write_copies());
}

absl::Status TlsIdentity::write_copies() const {
  if (key_pair_copy_path_.empty()) {
    return absl::OkStatus();
  }
  const KeyPair& pair = contents_->key_pair;
  absl::Status status = contents_->controller_trust.write_crl(crl_copy_path_, pair);
  status.Update(write_pki_file(key_pair_copy_path_, FileKind::kSecretCopy, [&](BIO* file) {
    return PEM_write_bio_X509(file, pair.certificate.get()) == 1 &&
           PEM_write_bio_PrivateKey(file, pair.key.get(), nullptr, nullptr, 0, nullptr, nullptr) ==
               1;
  }));
  return status;
}

template <Trust TlsIdentity::Contents::* kTrust>
int TlsIdentity::verify_peer(X509_STORE_CTX* context, void* self) {
  TlsIdentity& identity = *static_cast<TlsIdentity*>(self);
  if (!(*identity.get_contents().*kTrust).verify_certificate(context)) {
    return 0;
  }
  const X509* certificate = X509_STORE_CTX_get0_cert(context);
  if (const std::optional<Principal> peer = zinnia::get_principal(certificate)) {
    const std::scoped_lock lock(identity.mutex_);
    identity.peers_[make_peer_key(*peer, certificate)] = {get_expiry_unix_time_s(certificate),
                                                          read_clock()};
  }
  return 1;
}

bool TlsIdentity::check_session(const SSL* session, uint64_t& checked_version) {
  const auto contents = get_contents(kMaxContentsAge);
  X509* certificate = SSL_get0_peer_certificate(session);
  const PeerRecord record{get_expiry_unix_time_s(certificate)};
  if (record.expiry_unix_time_s <= read_unix_time() / 1s) {
    return false;
  }
  if (const std::optional<Principal> peer = zinnia::get_principal(certificate)) {
    const std::scoped_lock lock(mutex_);
    peers_.try_emplace(make_peer_key(*peer, certificate), record).first->second.last_seen_time =
        read_clock();
  }
  if (std::exchange(checked_version, contents->version) == contents->version) {
    return true;
  }
  const X509* presented = SSL_get_certificate(session);
  const bool is_replaced = SSL_is_server(session) == 0 && presented != nullptr &&
                           X509_cmp(presented, contents->key_pair.certificate.get()) != 0;
  // The handshake has verified the peer against the first version.
  return !is_replaced &&
         (contents->version == 1 || contents->client_trust.is_trusted(certificate) ||
          contents->controller_trust.is_trusted(certificate));
}

std::vector<CertificateExpiry> TlsIdentity::list_expiries() {
  const auto contents = get_contents();
  std::vector<CertificateExpiry> expiries;
  for (const auto& [file, trust] : {std::pair(kControllerCaFile, &contents->controller_trust),
                                    std::pair(kClientCaFile, &contents->client_trust)}) {
    CertificateExpiry earliest{kAuthorityRole, file, INT64_MAX};
    for (const auto& authority : trust->get_authorities()) {
      earliest.unix_time_s =
          std::min(earliest.unix_time_s, get_expiry_unix_time_s(authority.get()));
    }
    expiries.push_back(earliest);
  }
  const Time now = read_clock();
  const std::scoped_lock lock(mutex_);
  const X509* certificate = contents->key_pair.certificate.get();
  peers_[make_peer_key(principal_, certificate)] = {get_expiry_unix_time_s(certificate), now};
  std::erase_if(peers_,
                [&](auto& item) { return item.second.last_seen_time + kPeerRetention < now; });
  for (const auto& [key, record] : peers_) {
    const Principal& peer = key.first;
    // A peer's first record has its earliest expiry time.
    if (expiries.back().role != get_role_name(peer.role) || expiries.back().name != peer.name) {
      expiries.push_back({get_role_name(peer.role), peer.name, record.expiry_unix_time_s});
    }
  }
  return expiries;
}

bool TlsIdentity::has_host(const std::string& host) {
  const auto contents = get_contents();
  X509* certificate = contents->key_pair.certificate.get();
  return X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
         X509_check_host(certificate, host.c_str(), 0, 0, nullptr) == 1;
}

void TlsIdentity::configure_context(SSL_CTX* context, TlsPurpose purpose) {
  SSL_CTX_set_min_proto_version(
      context, purpose == TlsPurpose::kStoreClient ? TLS1_2_VERSION : TLS1_3_VERSION);
  SSL_CTX_set_cert_verify_callback(context,
                                   purpose == TlsPurpose::kServer
                                       ? &verify_peer<&Contents::client_trust>
                                       : &verify_peer<&Contents::controller_trust>,
                                   this);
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
  const auto contents = get_contents();
  const KeyPair& pair = contents->key_pair;
  return SSL_use_cert_and_key(session, pair.certificate.get(), pair.key.get(), nullptr,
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
