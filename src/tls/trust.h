#pragma once

#include <set>

#include "tls/certificate.h"

namespace zinnia {

// The authorities that are accepted for one class of peers, and the certificates that they revoked.
class Trust {
 public:
  // `crl_path` need not exist. Like `ca_path` it is local configuration, so its signature and dates
  // are not checked; etcd treats it in the same way.
  static absl::StatusOr<Trust> load_files(const std::filesystem::path& ca_path,
                                          const std::filesystem::path& crl_path);

  const std::vector<OpenSslPointer<X509>>& get_authorities() const { return authorities_; }
  // Whether this has every authority of `other`, and no further revocation.
  bool includes_trust(const Trust& other) const;
  // Writes the loaded CRL to `path`. If there was none, it writes an empty one that `issuer` signs.
  absl::Status write_crl(const std::filesystem::path& path, const KeyPair& issuer) const;

  // Verifies the certificate in `context`, and leaves the cause of a failure there.
  bool verify_certificate(X509_STORE_CTX* context) const;
  // Like verify_certificate(), but ignores the validity periods.
  bool is_trusted(X509* certificate) const;

 private:
  std::vector<OpenSslPointer<X509>> authorities_;
  OpenSslPointer<X509_CRL> crl_;
  std::set<uint64_t> revoked_serials_;
};

}  // namespace zinnia
