#include "relay_key/relay_key.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>
#include <memory>

#include "base/check.h"

namespace zinnia {
namespace {

// `Digest` has 8 or 16 bytes.
template <typename Digest>
Digest compute_siphash(const RelayKey& key, Bytes message) {
  static EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_SIPHASH, nullptr);
  const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context(
      EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
  std::array<uint8_t, sizeof(Digest)> digest{};
  size_t size = digest.size();
  const std::array parameters = {OSSL_PARAM_construct_size_t(OSSL_MAC_PARAM_SIZE, &size),
                                 OSSL_PARAM_construct_end()};
  ZINNIA_CHECK(EVP_MAC_init(context.get(), key.data(), key.size(), parameters.data()) == 1 &&
               EVP_MAC_update(context.get(), message.data(), message.size()) == 1 &&
               EVP_MAC_final(context.get(), digest.data(), &size, digest.size()) == 1);
  return load<Digest>(digest.data());
}

}  // namespace

RelayKey derive_relay_key(const RelayKey& relay_secret, Address first_end, Address second_end) {
  const std::array ends = {std::min(first_end, second_end), std::max(first_end, second_end)};
  return compute_siphash<RelayKey>(relay_secret, view_object(ends));
}

uint64_t compute_relay_tag(const RelayKey& key, Bytes body) {
  return compute_siphash<uint64_t>(key, body);
}

}  // namespace zinnia
