#include "tls/pki_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace zinnia {

namespace fs = std::filesystem;

absl::Status write_pki_file(const fs::path& path, FileKind kind,
                            const std::function<int(BIO*)>& write_contents) {
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  const OpenSslPointer<BIO> file(descriptor < 0 ? nullptr : BIO_new_fd(descriptor, BIO_CLOSE));
  const bool is_secret = kind == FileKind::kSecret;
  const bool is_written = file && write_contents(file.get()) == 1 &&
                          fchmod(descriptor, kind == FileKind::kPublic ? 0644 : 0600) == 0 &&
                          fsync(descriptor) == 0 &&
                          (is_secret ? link : rename)(temporary_path.c_str(), path.c_str()) == 0;
  const std::string cause = std::generic_category().message(errno);
  unlink(temporary_path.c_str());
  return is_written ? absl::OkStatus()
                    : absl::FailedPreconditionError(
                          fmt::format("cannot write {}: {}", path.string(), cause));
}

absl::Status write_certificates(const std::vector<const X509*>& certificates,
                                const fs::path& path) {
  return write_pki_file(path, FileKind::kPublic, [&](BIO* file) {
    return std::ranges::all_of(certificates, [&](const X509* certificate) {
      return PEM_write_bio_X509(file, certificate) == 1;
    });
  });
}

absl::Status write_revocation_list(const std::vector<OpenSslPointer<X509>>& certificates,
                                   const KeyPair& issuer, const fs::path& path) {
  const OpenSslPointer<X509_CRL> list(X509_CRL_new());
  const std::unique_ptr<ASN1_TIME, decltype(&ASN1_TIME_free)> now(X509_gmtime_adj(nullptr, 0),
                                                                  ASN1_TIME_free);
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer.certificate.get()));
  X509_CRL_set1_lastUpdate(list.get(), now.get());
  for (const auto& certificate : certificates) {
    X509_REVOKED* entry = X509_REVOKED_new();
    X509_REVOKED_set_serialNumber(entry, X509_get_serialNumber(certificate.get()));
    X509_REVOKED_set_revocationDate(entry, now.get());
    X509_CRL_add0_revoked(list.get(), entry);
  }
  if (X509_CRL_sign(list.get(), issuer.key.get(), EVP_sha256()) <= 0) {
    return absl::InternalError("cannot sign a revocation list: " + take_openssl_error());
  }
  return write_pki_file(path, FileKind::kPublic,
                        [&](BIO* file) { return i2d_X509_CRL_bio(file, list.get()); });
}

}  // namespace zinnia
