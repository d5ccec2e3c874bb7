#pragma once

#include <array>
#include <mutex>

#include "tls/certificate.h"

namespace zinnia {

enum class TlsPurpose {
  // Connects to a controller.
  kClient,
  // Like kClient, but also allows TLS 1.2, the highest version of etcd 3.4.
  kStoreClient,
  // Accepts switches and API clients.
  kServer,
  // Accepts controllers.
  kStoreServer,
};

// The contents of a TLS directory. Thread-safe. Each handshake uses the certificate that is in the
// directory at that moment. Peers are verified by authority and subject, not by address.
class TlsIdentity {
 public:
  // Fails unless the certificate is within its validity period.
  static absl::StatusOr<std::shared_ptr<TlsIdentity>> load_directory(
      const std::filesystem::path& directory);

  const Principal& get_principal() const { return principal_; }
  const std::filesystem::path& get_directory() const { return directory_; }
  // Whether the certificate lists `host`, an IP address or a DNS name.
  bool has_host(const std::string& host);

  // For a library that creates its own context, which must not outlive this object.
  void configure_context(SSL_CTX* context, TlsPurpose purpose);
  // The session must not outlive this object.
  OpenSslPointer<SSL> create_session(TlsPurpose purpose);

 private:
  TlsIdentity() = default;
  bool install_certificate(SSL* session);

  std::filesystem::path directory_;
  Principal principal_{};
  OpenSslPointer<X509_STORE> controller_authority_;
  // Empty except in a controller.
  OpenSslPointer<X509_STORE> client_authority_;
  std::mutex mutex_;
  KeyPair key_pair_;
  std::filesystem::file_time_type certificate_time_;
  // By TlsPurpose.
  std::array<OpenSslPointer<SSL_CTX>, 4> contexts_;
};

// Null selects plain connections without authentication.
using TlsIdentityPointer = std::shared_ptr<TlsIdentity>;

// The flags --tls-directory and --insecure of a program.
struct TlsFlags {
  std::string directory;
  bool is_insecure = false;
};

template <typename App>
void add_tls_flags(App& app, TlsFlags& flags) {
  auto* directory =
      app.add_option("--tls-directory", flags.directory, "Directory that `zinnia pki issue` wrote")
          ->type_name("PATH");
  app.add_flag("--insecure", flags.is_insecure,
               "Use plain connections without authentication; for experiments only")
      ->excludes(directory);
}

// Fails unless the certificate belongs to `expected`.
absl::StatusOr<TlsIdentityPointer> load_daemon_identity(const TlsFlags& flags,
                                                        const Principal& expected);

// The verified peer of an established session.
std::optional<Principal> get_peer_principal(const SSL* session);

// The last 4 bytes of a switch's incarnation are a hash of the others and of its name, so that a
// switch cannot present the incarnation of another. Returns `incarnation` with those bytes set.
std::string bind_incarnation(std::string incarnation, std::string_view switch_name);

}  // namespace zinnia
