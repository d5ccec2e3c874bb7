#pragma once

#include <span>
#include <vector>

#include "tls/certificate.h"

namespace zinnia {

struct ValidityPeriod {
  int days = 365;
  // The tolerance for clocks that are behind the issuer's.
  int backdated_days = 1;
};

// A fabric's two certificate authorities, in one directory. No function overwrites a private key.
class CertificateAuthority {
 public:
  static absl::StatusOr<CertificateAuthority> create_authority(
      const std::filesystem::path& directory, ValidityPeriod period);
  static absl::StatusOr<CertificateAuthority> load_authority(
      const std::filesystem::path& directory);

  // Writes a TLS directory. `hosts` are a controller's IP addresses and DNS names.
  absl::Status issue_certificate(const Principal& principal, const std::vector<std::string>& hosts,
                                 const std::filesystem::path& directory,
                                 ValidityPeriod period) const;
  // Atomically replaces the certificate in `directory`, which `previous` issued, with one from this
  // authority. The private key is neither read nor changed.
  absl::Status renew_certificate(const std::filesystem::path& directory,
                                 const CertificateAuthority& previous, ValidityPeriod period) const;

  // Adds the certificate of `principal` in `path` to this authority's record of issued ones.
  absl::Status import_certificate(const Principal& principal,
                                  const std::filesystem::path& path) const;
  // Revokes every recorded certificate of `principal`, and their renewals by other authorities. It
  // takes effect through write_trust().
  absl::Status revoke_certificates(const Principal& principal) const;
  // Revokes every certificate of `authorities` whose key one of them has revoked.
  static absl::Status extend_revocations(std::span<const CertificateAuthority> authorities);
  // Makes the TLS directory `directory` trust exactly `authorities`, with their revocations. Fails
  // unless one of them issued the directory's own certificate.
  static absl::Status write_trust(std::span<const CertificateAuthority> authorities,
                                  const std::filesystem::path& directory);

 private:
  const KeyPair& get_issuer(Role role) const {
    return role == Role::kController ? controller_issuer_ : client_issuer_;
  }

  bool has_issued(X509* certificate) const;

  std::filesystem::path directory_;
  KeyPair controller_issuer_;
  KeyPair client_issuer_;
};

// Writes the certificate and key of a TLS directory as a PKCS#12 file, which browsers import.
absl::Status export_pkcs12(const std::filesystem::path& directory,
                           const std::filesystem::path& path, const std::string& password);

}  // namespace zinnia
