#include "tunnel/cipher/frame_keys.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <optional>
#include <utility>

#include "tunnel/cipher/vaes_gcm.h"

namespace zinnia {

struct FrameKey : std::enable_shared_from_this<FrameKey> {
  // The nonce divided by kNoncesPerKey. Apart from the reference count, which several threads
  // write.
  alignas(64) uint64_t phase = 0;
  // Replaces `gcm` on CPUs where it is faster.
  std::optional<VaesGcm> vaes_gcm;
  alignas(64) gcm_key_data gcm{};
};

namespace {

using Tag = std::array<uint8_t, kTagSize>;

// GCM uses only the manager's function table, so threads can share it.
IMB_MGR* get_manager() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    init_mb_mgr_auto(created, nullptr);
    return created;
  }();
  return manager;
}

bool covers_nonce(const std::shared_ptr<const FrameKey>& key, uint64_t nonce) {
  return key != nullptr && key->phase == nonce / kNoncesPerKey;
}

std::shared_ptr<const FrameKey> derive_key(const Secret& secret, uint64_t nonce) {
  auto key = std::make_shared<FrameKey>();
  key->phase = nonce / kNoncesPerKey;
  const auto bytes = load<VaesGcm::Block>(derive_secret(secret, view_object(key->phase)).data());
  if (get_manager()->used_arch != IMB_ARCH_AVX512 && VaesGcm::is_supported()) {
    key->vaes_gcm.emplace(bytes);
  } else {
    IMB_AES128_GCM_PRE(get_manager(), bytes.data(), &key->gcm);
  }
  return key;
}

enum class Direction { kEncrypt, kDecrypt };

// Transforms `text` in place.
Tag run_gcm(Direction direction, const FrameKey& key, Address destination,
            const DatagramHeader& datagram, const FrameHeader& frame, MutableBytes text) {
  const struct {
    Address destination;
    DatagramHeader datagram;
    FrameHeader frame;
  } associated_data{destination, datagram, frame};
  // The 12-byte IV, padded because the library may load 16 bytes.
  std::array<uint8_t, 16> iv{};
  store(iv.data(), frame.nonce);
  const Bytes associated_bytes =
      view_object(associated_data)
          .first(sizeof(associated_data) - sizeof(frame) + frame.get_wire_size());
  static_assert(sizeof(associated_data) <= VaesGcm::kMaxAssociatedSize);
  if (key.vaes_gcm.has_value()) {
    return direction == Direction::kEncrypt
               ? key.vaes_gcm->encrypt_text(iv, associated_bytes, text)
               : key.vaes_gcm->decrypt_text(iv, associated_bytes, text);
  }
  const aes_gcm_enc_dec_t function =
      direction == Direction::kEncrypt ? get_manager()->gcm128_enc : get_manager()->gcm128_dec;
  gcm_context_data context;
  Tag tag{};
  function(&key.gcm, &context, text.data(), text.data(), text.size(), iv.data(),
           associated_bytes.data(), associated_bytes.size(), tag.data(), tag.size());
  return tag;
}

}  // namespace

Secret derive_secret(Bytes secret, Bytes label) {
  Secret digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), label.data(), label.size(),
           digest.data(), nullptr) == nullptr) {
    std::abort();
  }
  return digest;
}

std::shared_ptr<const FrameKey> share_frame_key(const FrameKey& key) {
  return key.shared_from_this();
}

void encrypt_frame(const FrameKey& key, Address destination, const DatagramHeader& datagram,
                   MutableBytes frame) {
  ByteReader reader(frame);
  const FrameHeader header = read_frame_header(reader);
  store(frame.last(kTagSize).data(),
        run_gcm(Direction::kEncrypt, key, destination, datagram, header,
                frame.subspan(header.get_wire_size(), header.size)));
}

const FrameKey& SendKeys::select_key(uint64_t nonce) {
  if (!covers_nonce(key_, nonce)) {
    key_ = derive_key(secret_, nonce);
  }
  return *key_;
}

proto::DropReason ReceiveKeys::decrypt_frame(const ReceivedFrame& frame) {
  const uint64_t nonce = frame.header.nonce;
  std::shared_ptr<const FrameKey> derived =
      covers_nonce(key_, nonce) ? nullptr : derive_key(secret_, nonce);
  const Tag tag =
      run_gcm(Direction::kDecrypt, derived != nullptr ? *derived : *key_, frame.destination,
              frame.datagram, frame.header, frame.body.first(frame.header.size));
  if (CRYPTO_memcmp(tag.data(), frame.body.last(kTagSize).data(), kTagSize) != 0) {
    return proto::DROP_REASON_TUNNEL_UNAUTHENTICATED;
  }
  if (!replay_window_.accept_nonce(nonce)) {
    return proto::DROP_REASON_TUNNEL_REPLAYED;
  }
  if (derived != nullptr) {
    key_ = std::move(derived);
  }
  return proto::DROP_REASON_UNSPECIFIED;
}

}  // namespace zinnia
