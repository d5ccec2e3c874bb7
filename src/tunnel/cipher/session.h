#pragma once

#include <openssl/types.h>

#include "tunnel/cipher/frame_keys.h"

namespace zinnia {

// The keys that only this process and one other have. A session has no identity of its own: each
// slice trusts it after a SessionOffer under that slice's key.
struct Session {
  // Non-zero and unique in this process.
  uint64_t id;
  PublicKey peer_key;
  SendKeys send_keys;
  ReceiveKeys receive_keys;
  // As the first offer stated it.
  Incarnation peer_incarnation{};
  // The peer is known to have the keys too.
  bool is_confirmed = false;
};

// This process's X25519 key pair.
class KeyExchange {
 public:
  explicit KeyExchange(const Secret& private_key);

  const PublicKey& get_public_key() const { return public_key_; }

  // The session rejects frames below `min_nonce`. Returns null if `peer_key` is invalid.
  std::unique_ptr<Session> create_session(const PublicKey& peer_key, uint64_t min_nonce);

 private:
  std::shared_ptr<EVP_PKEY> key_pair_;
  PublicKey public_key_{};
  uint64_t session_count_ = 0;
};

}  // namespace zinnia
