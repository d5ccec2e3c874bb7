#include "tunnel/cipher/session.h"

#include <openssl/err.h>
#include <openssl/evp.h>

namespace zinnia {

KeyExchange::KeyExchange(const Secret& private_key)
    : key_pair_(EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, private_key.data(),
                                             private_key.size()),
                EVP_PKEY_free) {
  size_t size = public_key_.size();
  if (key_pair_ == nullptr ||
      EVP_PKEY_get_raw_public_key(key_pair_.get(), public_key_.data(), &size) != 1) {
    std::abort();
  }
  // The first use of each library takes milliseconds, which must not delay a packet.
  create_session(public_key_, 0)->send_keys.select_key(0);
}

std::unique_ptr<Session> KeyExchange::create_session(const PublicKey& peer_key,
                                                     uint64_t min_nonce) {
  const std::shared_ptr<EVP_PKEY> peer(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, peer_key.data(), peer_key.size()),
      EVP_PKEY_free);
  const std::shared_ptr<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new(key_pair_.get(), nullptr),
                                              EVP_PKEY_CTX_free);
  Secret secret{};
  size_t size = secret.size();
  if (EVP_PKEY_derive_init(context.get()) != 1 ||
      EVP_PKEY_derive_set_peer(context.get(), peer.get()) != 1 ||
      EVP_PKEY_derive(context.get(), secret.data(), &size) != 1) {
    ERR_clear_error();
    return nullptr;
  }
  const auto derive_direction = [&](const PublicKey& sender, const PublicKey& receiver) {
    return derive_secret(secret, view_object(std::array{sender, receiver}));
  };
  return std::make_unique<Session>(
      Session{++session_count_, peer_key, SendKeys(derive_direction(public_key_, peer_key)),
              ReceiveKeys(derive_direction(peer_key, public_key_), min_nonce)});
}

}  // namespace zinnia
