#pragma once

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
  // Atomically replaces the certificate in `directory`. The private key is neither read nor
  // changed.
  absl::Status renew_certificate(const std::filesystem::path& directory,
                                 ValidityPeriod period) const;

 private:
  const KeyPair& get_issuer(Role role) const {
    return role == Role::kController ? controller_issuer_ : client_issuer_;
  }

  KeyPair controller_issuer_;
  KeyPair client_issuer_;
};

// Writes the certificate and key of a TLS directory as a PKCS#12 file, which browsers import.
absl::Status export_pkcs12(const std::filesystem::path& directory,
                           const std::filesystem::path& path, const std::string& password);

}  // namespace zinnia
