#pragma once

#include <functional>

#include "tls/certificate.h"

namespace zinnia {

enum class FileKind { kPublic, kSecret, kSecretCopy };

// Makes the file appear complete or not at all. A secret is private to its owner and never replaces
// an existing file, unless it is a copy. `write_contents` returns 1 on success.
absl::Status write_pki_file(const std::filesystem::path& path, FileKind kind,
                            const std::function<int(BIO*)>& write_contents);

absl::Status write_certificates(const std::vector<const X509*>& certificates,
                                const std::filesystem::path& path);

// Writes a CRL in DER format, the only one that every version of etcd reads.
absl::Status write_revocation_list(const std::vector<OpenSslPointer<X509>>& certificates,
                                   const KeyPair& issuer, const std::filesystem::path& path);

}  // namespace zinnia
