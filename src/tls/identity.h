#pragma once

#include <array>
#include <map>
#include <mutex>

#include "base/time.h"
#include "tls/trust.h"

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

inline constexpr std::string_view kAuthorityRole = "authority";

struct CertificateExpiry {
  std::string_view role;
  std::string name;  // for an authority, its file
  int64_t unix_time_s = 0;
};

// The contents of a TLS directory. Thread-safe. Each handshake uses the files that are in the
// directory at that moment, or the last valid ones. Peers are verified by authority and subject,
// not by address.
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

  // False if the established `session` must be closed: its peer is no longer trusted, or it is a
  // client's and the own certificate was replaced. Call it about once a second, with the same
  // `checked_version`, which starts at zero.
  bool check_session(const SSL* session, uint64_t& checked_version);

  // The authorities, the own certificate, and those of the peers of the last minutes.
  std::vector<CertificateExpiry> list_expiries();
  // An error while the directory's current files are invalid.
  absl::Status get_reload_status();
  // The contents of ca.crt and ca.crl. Each reload of the directory gives another object.
  std::shared_ptr<const Trust> get_controller_trust();
  // Whether `trust` accepts the certificate that this identity presents.
  bool is_trusted_by(const Trust& trust);
  // From now on, each reload also writes the certificate with its key, and ca.crl or an empty list,
  // to these files. They are for a program that does not validate them.
  void set_copy_paths(std::filesystem::path key_pair_path, std::filesystem::path crl_path);

 private:
  struct Contents {
    KeyPair key_pair;
    Trust controller_trust;
    Trust client_trust;  // empty except in a controller
    uint64_t version = 1;
  };
  struct PeerRecord {
    int64_t expiry_unix_time_s = 0;
    Time last_seen_time{};
  };

  TlsIdentity() = default;
  bool install_certificate(SSL* session);
  absl::Status load_contents();
  absl::Status write_copies() const;
  // Reloads the directory if it has changed and was last examined over `max_age` ago.
  std::shared_ptr<const Contents> get_contents(Duration max_age = {});
  template <Trust Contents::* kTrust>
  static int verify_peer(X509_STORE_CTX* context, void* self);

  std::filesystem::path directory_;
  std::filesystem::path key_pair_copy_path_;
  std::filesystem::path crl_copy_path_;
  Principal principal_{};
  std::mutex mutex_;
  std::shared_ptr<const Contents> contents_;
  std::string file_bytes_;  // of all files, before the last load
  Time examination_time_{};
  absl::Status reload_status_;
  // By the result of make_peer_key().
  std::map<std::pair<Principal, int64_t>, PeerRecord> peers_;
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
