#pragma once

#include <absl/status/statusor.h>
#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace zinnia {

// The files of a TLS directory. Two separate authorities sign the controllers and all others, so
// that any TLS program that trusts only ca.crt, such as etcd or curl, accepts only controllers.
inline constexpr char kControllerCaFile[] = "ca.crt";
inline constexpr char kClientCaFile[] = "client-ca.crt";
// Optional: the revoked certificates of each.
inline constexpr char kControllerCrlFile[] = "ca.crl";
inline constexpr char kClientCrlFile[] = "client-ca.crl";
inline constexpr char kCertificateFile[] = "tls.crt";
inline constexpr char kPrivateKeyFile[] = "tls.key";

enum class Role { kController, kSwitch, kOperator, kReadOnly, kTenant, kMetrics };

std::string_view get_role_name(Role role);
std::optional<Role> parse_role(std::string_view name);

// A certificate's subject: the role is its OU and the name its CN. A tenant's name is its slice.
struct Principal {
  Role role;
  std::string name;

  auto operator<=>(const Principal&) const = default;
};

struct OpenSslDeleter {
  void operator()(BIO* bio) const;
  void operator()(EVP_PKEY* key) const;
  void operator()(SSL* session) const;
  void operator()(SSL_CTX* context) const;
  void operator()(X509* certificate) const;
  void operator()(X509_CRL* list) const;
};
template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter>;

struct KeyPair {
  OpenSslPointer<X509> certificate;
  OpenSslPointer<EVP_PKEY> key;
};

// Returns the reason of this thread's oldest OpenSSL error, and clears all of them.
std::string take_openssl_error();

absl::StatusOr<OpenSslPointer<X509>> read_certificate(const std::filesystem::path& path);
// Fails unless the file holds at least one certificate, and no malformed one.
absl::StatusOr<std::vector<OpenSslPointer<X509>>> read_certificates(
    const std::filesystem::path& path);
// Fails unless the key belongs to the certificate.
absl::StatusOr<KeyPair> read_key_pair(const std::filesystem::path& certificate_path,
                                      const std::filesystem::path& key_path);

// Zero if `serial` exceeds the 64 bits that Zinnia's authorities use.
uint64_t decode_serial(const ASN1_INTEGER* serial);
int64_t get_expiry_unix_time_s(const X509* certificate);

// Absent if `certificate` is null or names no role.
std::optional<Principal> get_principal(const X509* certificate);

}  // namespace zinnia
